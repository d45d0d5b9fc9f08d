package dev.fdrepair.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PassLogTest {
  @Test
  void headerPrefixesKeyColumnsThatHaveTheNameOfALogColumn() {
    assertThat(PassLog.createHeader(List.of("id", "rule", "key_rule", "Reason")))
        .startsWith("id", "key_key_rule", "key_rule", "key_Reason", "column")
        .endsWith("rule", "reason", "superseded", "decision_id", "confidence");
  }
}
