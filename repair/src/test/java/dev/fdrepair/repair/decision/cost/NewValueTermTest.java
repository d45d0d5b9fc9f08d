package dev.fdrepair.repair.decision.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewValueTermTest {
  /** A write gives row 0 a plate, whose sharing evidence is negative if no other vehicle has it. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          revert an untested edit       | EDIT | 530917462853 | 0  | 0 | 0
          revert another entity's value | EDIT | 530917462853 | 4  | 0 | -7.2
          revert a unique edit          | EDIT | 530917462853 | -4 | 0 | 1.5
          revert a malformed edit       | EDIT | see_note     | -4 | 0 | 0
          follow an untested load       | LOAD | 530917462853 | 0  | 1 | 0.5
          follow a unique load          | LOAD | 530917462853 | -3 | 1 | -2.5
          the same with more evidence   | LOAD | 530917462853 | -9 | 1 | -3.5
          follow another entity's value | LOAD | 530917462853 | 3  | 1 | 3.5
          follow a malformed load       | LOAD | see_note     | -3 | 1 | 0.5
          """)
  void computesCost(
      String description,
      CellOrigin origin,
      String plate,
      double sharingEvidence,
      int row,
      double expectedCost) {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    table.writeCells(origin, 0, "plate=" + plate);
    var fixture = new TermFixture(table);
    ErrorHypothesis hypothesis = fixture.createHypothesis(row, "plate");
    Conflict conflict = hypothesis.repairs().getFirst().conflict();
    Violation.Side own = addEvidence(conflict.own(), row == 0 ? sharingEvidence : 0);
    Violation.Side other = addEvidence(conflict.conflicting(), row == 0 ? 0 : sharingEvidence);
    var tested =
        new Conflict(conflict.group(), conflict.column(), own, other, conflict.violation(), false);
    List<CellRepair> repairs = List.of(CellRepair.ofVote(tested, own, other, false));

    assertThat(
            new NewValueTerm(fixture.getErrors())
                .computeCost(new ErrorHypothesis(hypothesis.candidate(), repairs, true)))
        .isCloseTo(expectedCost, within(0.01));
  }

  @Test
  void loadOfTheAcceptedValueIsNoChange() {
    VersionedTable table = FleetTable.createTable("0 vehicle=- plate=#9");
    table.runPass();
    table.writeCells(
        CellOrigin.LOAD, FleetTable.ADDED_ROW, "plate=" + FleetTable.getCell(0, "plate"));
    var fixture = new TermFixture(table);
    int column = fixture.getRules().getTable().getSchema().getColumnIndex("plate");
    int determinant = fixture.getRules().getDeterminantsOf(column)[0];
    Support loaded =
        fixture
            .createUnchangedCandidate(FleetTable.ADDED_ROW)
            .getRow()
            .createSupport(determinant, column);
    Support accepted =
        fixture.createUnchangedCandidate(0).getRow().createSupport(determinant, column);

    assertThat(loaded.loadedRowCount()).isOne();
    assertThat(loaded.plus(accepted).loadedRowCount()).isZero();
  }

  private static Violation.Side addEvidence(Violation.Side side, double sharingEvidence) {
    return new Violation.Side(side.value(), side.support().withSharingEvidence(sharingEvidence));
  }
}
