package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reference tables, approximate rules and the guards on a simulated cluster. */
class RuleClausesTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final PassOptions DEFAULTS = PassOptions.getDefaultInstance();
  private static final int TIED_GROUP_COUNT = 300;
  private static final int BIMODAL_GROUP_COUNT = 40;

  private final ClusterFixture fixture = new ClusterFixture(2, 3);

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void referenceTableOverridesAUnanimousGroupAndItsChangeReachesTheNextPass() {
    Table reference = createReferencedTable();
    assertThat(fixture.countViolations()).isEqualTo(2);
    assertThat(checkRule().getReferenceMismatches()).isEqualTo(1);

    Pass first = fixture.passes.repairTable(TABLE, DEFAULTS);
    assertThat(readCities()).containsExactly("Salem", "Salem", "Lynn", "Lynn", "Lynn");
    assertThat(fixture.passes.repairTable(TABLE, DEFAULTS).getStatistics().getIncremental())
        .isTrue();

    reference.put(Key.of("a"), Map.of("city", "Swampscott"));
    assertThat(fixture.countViolations()).isEqualTo(1);
    assertThat(fixture.passes.verifyTable(TABLE, first.getNumber(), _ -> {}))
        .extracting(ViolationReport::getViolations, ViolationReport::getReferencesChanged)
        .containsExactly(0L, true);
    fixture.passes.repairTable(TABLE, DEFAULTS);
    assertThat(readCities()).startsWith("Swampscott", "Swampscott");
  }

  @Test
  void snapshotOfAnUndoIsVerifiedAgainstTheCurrentReferenceTable() {
    createReferencedTable();
    Pass repair = fixture.passes.repairTable(TABLE, DEFAULTS);
    Pass undo = fixture.awaitPass(fixture.passes.startUndo(TABLE, repair.getNumber()));

    assertThat(fixture.passes.verifyTable(TABLE, undo.getNumber(), _ -> {}))
        .extracting(ViolationReport::getViolations, ViolationReport::getReferencesChanged)
        .containsExactly(2L, false);
  }

  @Test
  void updateThatMakesAWrongGroupUnanimousLeavesItsViolation() {
    createReferencedTable();
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, 300)
            .mapToObj(id -> List.of(Integer.toString(id), "1", id == 0 ? "Albany" : "Boston"))
            .toList());
    Table table = fixture.client.openTable(TABLE);

    table.put(Key.of("0"), Map.of("city", "Boston"));

    assertThat(fixture.countViolations()).isEqualTo(1);
    assertThat(checkRule().getReferenceMismatches()).isEqualTo(1);
  }

  @Test
  void referenceRowsWithAnIgnoredKeyMayDiffer() {
    Table reference = createReferencedTable();
    reference.put(Key.of("b"), Map.of("ZIP", "TBD", "city", "Dover"));
    reference.put(Key.of("c"), Map.of("ZIP", "TBD", "city", "Peabody"));
    fixture.admin.setRules(TABLE, "zip -> city from zips\nignore zip = 'TBD'");

    assertThat(fixture.passes.repairTable(TABLE, DEFAULTS).getAbortReason()).isEmpty();
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void columnThatWouldDisableAReferenceTableIsRefused() {
    var _ = createReferencedTable();
    var _ = fixture.admin.addColumns(TABLE, List.of("status"));
    fixture.admin.setRules(TABLE, "zip -> city from zips where status = 'active'");

    assertThatThrownBy(() -> fixture.admin.addColumns("zips", List.of("Status")))
        .hasMessageContaining("would change which rows of reference table \"zips\" apply");
    assertThat(fixture.admin.addColumns("zips", List.of("remark")).getSchema().getColumnNamesList())
        .contains("remark")
        .doesNotContain("Status");
  }

  @Test
  void unusableReferenceTableIsRefusedWithItsCause() {
    Table reference = createReferencedTable();

    assertThatThrownBy(() -> fixture.admin.setRules(TABLE, "zip -> city from absent"))
        .hasMessageContaining("reference table \"absent\" does not exist");
    assertThatThrownBy(() -> fixture.admin.setRules(TABLE, "id -> city from zips"))
        .hasMessageContaining("has no column \"id\"");
    assertThatThrownBy(() -> fixture.admin.setRules(TABLE, "zip -> city from " + TABLE))
        .hasMessageContaining("is the table that the rule repairs");
    assertThatThrownBy(() -> fixture.admin.dropTable("zips"))
        .hasMessageContaining("is a reference table of \"contacts\"");
    reference.put(Key.of("b"), Map.of("ZIP", "1", "city", "Peabody"));
    assertThat(fixture.passes.repairTable(TABLE, DEFAULTS).getAbortReason())
        .contains("has both 'Peabody' and 'Salem' for the key [1]");

    fixture.admin.setRules(TABLE, "zip -> city");
    fixture.admin.dropTable("zips");
    assertThat(fixture.admin.findTable("zips")).isEmpty();
  }

  @Test
  void guardStopsAFalseRuleUntilADryRunIsApplied() {
    loadGroupsWithTwoCities(0);
    fixture.admin.setRules(TABLE, "zip -> city");

    Pass aborted = fixture.passes.repairTable(TABLE, DEFAULTS);
    assertThat(aborted.getAbortReason())
        .contains("looks false", "confirm a second value", "`zip ~> city`");
    assertThat(checkRule().getAbortReasonsList()).containsExactly(aborted.getAbortReason());

    Pass dryRun = fixture.passes.repairTable(TABLE, DEFAULTS.toBuilder().setDryRun(true).build());
    assertThat(dryRun.getStatistics().getSuspectedFalseRulesList())
        .containsExactly(aborted.getAbortReason());
    assertThat(fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber())).getState())
        .isEqualTo(Pass.State.COMMITTED);

    loadGroupsWithTwoCities(10_000);
    fixture.admin.setRules(TABLE, "zip -> city\nignore zip = '0'");
    Pass accepted = fixture.passes.repairTable(TABLE, DEFAULTS);
    assertThat(accepted.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(accepted.getStatistics().getRewrites()).isGreaterThanOrEqualTo(BIMODAL_GROUP_COUNT);
  }

  @Test
  void approximateRuleListsItsTiesAndDoesNotAcceptTheExactRule() {
    loadTiedGroups();
    fixture.admin.setRules(TABLE, "zip ~> city");

    Pass pass = fixture.passes.repairTable(TABLE, DEFAULTS);

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getStatistics().getRewrites()).isZero();
    assertThat(fixture.client.openTable(TABLE).getReviewReader().readDecisions(pass, 1))
        .hasSize(TIED_GROUP_COUNT)
        .allMatch(decision -> decision.getRewrites() == 0);
    assertThat(fixture.passes.verifyTable(TABLE, 0, _ -> {}))
        .extracting(ViolationReport::getViolations, ViolationReport::getApproximateViolations)
        .containsExactly(0L, (long) TIED_GROUP_COUNT);

    loadGroupsWithTwoCities(10_000);
    fixture.admin.setRules(TABLE, "zip -> city");
    assertThat(fixture.passes.repairTable(TABLE, DEFAULTS).getAbortReason())
        .contains("looks false");
    assertThat(
            fixture
                .passes
                .repairTable(TABLE, DEFAULTS.toBuilder().setMaxRewriteShare(1).build())
                .getState())
        .isEqualTo(Pass.State.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zip ~> city", "zip -> city from zips"})
  void policyMergeRefusesARuleThatItCannotHonour(String rule) {
    createReferencedTable();
    fixture.admin.setRules(TABLE, rule);

    Pass pass =
        fixture.passes.repairTable(
            TABLE, DEFAULTS.toBuilder().setPolicy(PassOptions.Policy.MERGE).build());

    assertThat(pass.getAbortReason()).contains(rule, "needs --policy guarded");
  }

  @Test
  void checkReportsAWhereClauseThatMatchesNoRow() {
    fixture.loadDirtyTable(2);
    fixture.admin.setRules(
        TABLE, "zip -> city where id in ('x', 'y')\nzip -> city where id != 'x'");

    assertThat(fixture.passes.checkTable(TABLE, _ -> {}).getRulesList())
        .map(RuleViolations::getWhereMatchesNoRow)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/A", "", "TBD"})
  void missingReferenceValueSaysNothing(String city) {
    createReferencedTable().put(Key.of("a"), Map.of("city", city));
    fixture.admin.setRules(TABLE, "zip -> city from zips\nignore city = 'TBD'");

    fixture.passes.repairTable(TABLE, DEFAULTS);

    assertThat(readCities()).containsExactly("Salm", "Salm", "Lynn", "Lynn", "Lynn");
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void checkReportsAReferenceTableThatMatchesNoRow() {
    Table reference = createReferencedTable();
    assertThat(checkRule().getReferenceMatchesNoRow()).isFalse();

    reference.put(Key.of("a"), Map.of("ZIP", "01"));

    assertThat(checkRule().getReferenceMatchesNoRow()).isTrue();
  }

  @CanIgnoreReturnValue
  private Table createReferencedTable() {
    fixture.loadRows(
        COLUMNS,
        Stream.of("0 1 Salm", "1 1 Salm", "2 2 Lynn", "3 2 Lynn", "4 2 Lyn")
            .map(line -> List.of(line.split(" ")))
            .toList());
    Table reference =
        fixture.client.openTable(
            fixture.admin.createTable(
                "zips", Schema.of(List.of("code", "city", "ZIP"), List.of("code"), List.of())));
    reference.put(Key.of("a"), Map.of("ZIP", "1", "city", "Salem"));
    fixture.admin.setRules(TABLE, "zip -> city from zips");
    return reference;
  }

  /** Loads 2,000 zips of two rows. In the first few, each row has a city of its own. */
  private void loadTiedGroups() {
    List<String> cities = List.of("Salem", "Dover", "Provo", "Tulsa", "Miami", "Omaha", "Fargo");
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, 4_000)
            .mapToObj(row ->
                List.of(
                    Integer.toString(row),
                    Integer.toString(10_000 + row / 2),
                    cities.get((row < 2 * TIED_GROUP_COUNT ? row : row / 2) % cities.size())))
            .toList());
  }

  /** Loads groups of 10 rows, in some of which 4 rows have a second city. */
  private void loadGroupsWithTwoCities(int firstId) {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 3_000; row++) {
      int group = row / 10;
      long city = group < BIMODAL_GROUP_COUNT && row % 10 < 4 ? ~group : group;
      rows.add(
          List.of(
              Integer.toString(firstId + row),
              Integer.toString(20_000 + firstId + group),
              "c" + Long.toHexString(Hashes.mixBits(city))));
    }
    fixture.loadRows(COLUMNS, rows);
  }

  private RuleViolations checkRule() {
    return fixture.passes.checkTable(TABLE, _ -> {}).getRules(0);
  }

  private List<String> readCities() {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .sorted(Comparator.comparing(row -> row.getText("id")))
        .map(row -> row.getText("city"))
        .toList();
  }
}
