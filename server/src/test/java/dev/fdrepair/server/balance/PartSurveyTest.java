package dev.fdrepair.server.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.server.pass.proto.PartReports.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartSurveyTest {
  @ParameterizedTest
  @CsvSource({
    // Under requests, a node that needs twice the time for them has half the speed.
    "0.75, 0.5, true, 0.5",
    "0.75, 0.5, false, 0.667",
    // In an idle cluster, a little work of its own does not make a node slow.
    "0.99, 0.9, true, 0.909",
    "0.75, 0.15, true, 0.2",
    "0.5, 1, true, 2"
  })
  void speedFollowsTheAvailableAndTheUsedShare(
      float usualShare, float share, boolean areAllUpgraded, double expectedSpeed) {
    Report usual =
        Report.newBuilder().setAvailableCpuShare(usualShare).setComparesUsedShares(true).build();
    var survey =
        new PartSurvey(
            List.of(
                usual.toBuilder().setAvailableCpuShare(share).build(),
                usual,
                usual.toBuilder().setComparesUsedShares(areAllUpgraded).build()));

    assertThat(survey.estimateSpeeds())
        .containsExactly(new double[] {expectedSpeed, 1, 1}, within(0.001));
  }

  @ParameterizedTest
  @CsvSource({"2, true, 0.5", "2, false, 1", "3, true, 1"})
  void fewColdNodesHaveHalfTheSpeed(int coldCount, boolean areAllUpgraded, double expectedSpeed) {
    List<Report> reports =
        IntStream.range(0, 16)
            .mapToObj(host ->
                Report.newBuilder()
                    .setIsCold(host < coldCount)
                    .setComparesUsedShares(areAllUpgraded || host < 15)
                    .build())
            .toList();

    assertThat(new PartSurvey(reports).estimateSpeeds()).startsWith(expectedSpeed).endsWith(1);
  }
}
