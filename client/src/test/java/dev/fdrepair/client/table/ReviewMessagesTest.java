package dev.fdrepair.client.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReviewMessagesTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void truncatedValueKeepsItsSurrogatePairs(String prefix) {
    String text = ReviewMessages.encodeCell(0, Value.of(prefix + "😀".repeat(200))).getValue();

    assertThat(text).endsWith("😀...").hasSizeLessThanOrEqualTo(200);
  }
}
