package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossFunctionTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a false category   | 0 color=blue | color      | 2.2
          a false identifier | 0 plate=#9   | plate      | 40
          a filled NULL      | 0 plate=-    | plate      | 2
          an erased key      | 9 vehicle=V0 | vehicle=-  | 80
          a false key        | 9 vehicle=V0 | vehicle=V9 | 160
          """)
  void computesLoss(String description, String rows, String repairs, double expectedLoss) {
    var fixture = new TermFixture(FleetTable.createTable(rows));
    var losses = new LossFunction(fixture.getRules(), fixture.getSample());

    assertThat(losses.computeLoss(fixture.createHypothesis(ADDED_ROW, repairs).repairs()))
        .isCloseTo(expectedLoss, within(expectedLoss / 20));
  }
}
