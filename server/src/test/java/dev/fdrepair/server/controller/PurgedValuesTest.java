package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Abbreviations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PurgedValuesTest {
  private final PurgedValues values = new PurgedValues();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Ann          | is 'Ann', not 'Anna' or 'JoAnn' | is '[purged]', not 'Anna' or 'JoAnn'
          O'Hara       | ignore name = 'O''Hara'         | ignore name = '[purged]'
          12 Elm Rd    | '12 El...' and '12 Oa...'       | '[purged]' and '12 Oa...'
          J. R. Miller | 'J. R...' and 'J....'           | '[purged]' and '[purged]'
          """)
  void redactsWholeAndTruncatedQuotations(String value, String message, String expectedMessage) {
    values.addValue(1, value);

    assertThat(values.redactMessage(message)).isEqualTo(expectedMessage);
  }

  @Test
  void recognizesALongValueByABoundedPrefix() {
    String value = "x😀".repeat(300_000);
    values.addValue(1, value);
    String label = Abbreviations.abbreviateText(value, Abbreviations.MAX_LABEL_LENGTH);

    assertThat(values.getValues(1)).allMatch(prefix -> prefix.text().length() < 1_000);
    assertThat(values.containsValue(1, label)).isTrue();
    assertThat(values.containsValue(2, label)).isFalse();
    assertThat(values.containsValue(1, value + "y")).isFalse();
    assertThat(values.redactMessage("for '" + label + "'")).isEqualTo("for '[purged]");
  }
}
