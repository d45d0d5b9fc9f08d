package dev.fdrepair.cli.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import org.junit.jupiter.api.Test;

class ViolationJsonTest {
  @Test
  void checkWithoutSamplesHasNullForWhatItDidNotCompute() {
    var report =
        ViolationReport.newBuilder().addRules(RuleViolations.newBuilder().setViolatingGroups(2));

    assertThat(convertRule(report)).hasNoNullFieldsOrProperties();
    assertThat(convertRule(report.setOmitsSamples(true)))
        .extracting(
            "violations",
            "applicableRows",
            "minorityCells",
            "whereMatchesNoRow",
            "referenceMatchesNoRow")
        .containsExactly(2L, null, null, null, null);
  }

  private static ViolationJson.RuleJson convertRule(ViolationReport.Builder report) {
    return ((ViolationJson.CheckJson) ViolationJson.toCheckJson(report.build())).rules().getFirst();
  }
}
