package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records of other rows and of passes a purge changes, and which it leaves. */
class PurgeRedactionTest {
  private static final Key PERSON = Key.of("person");
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final PassOptions DRY_RUN = REPAIR.toBuilder().setDryRun(true).build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3, 20_000, 2);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zip1", "city1", "typo", "Allston"})
  void textOfAnotherColumnStaysInLogsDecisionsAndResolutions(String name) {
    Table table = loadTable(name, "zip0", "city0");
    table.put(Key.of("1-0"), Map.of("city", "typo"));
    table.put(Key.of("1-1"), Map.of("city", "second typo"));
    Pass pass = fixture.passes.repairTable(TABLE, REPAIR);
    resolveCity("zip1", "Allston");
    String expectedRecords = describeRecords(table, pass);

    fixture.admin.purgeRow(TABLE, PERSON.values());

    assertThat(describeRecords(table, pass)).isEqualTo(expectedRecords).contains(name);
  }

  @Test
  void resolutionOfOtherRowsStaysAlthoughOnlyThePurgedRowHasItsValue() {
    Table table = loadTable("name", "zip99", "Allston");
    resolveCity("zip1", "Allston");
    for (int index = 0; index < 6; index++) {
      table.put(Key.of("1-" + index), Map.of("city", "Boston"));
    }

    fixture.admin.purgeRow(TABLE, PERSON.values());

    fixture.passes.repairTable(TABLE, REPAIR);
    assertThat(table.get(Key.of("1-0")).orElseThrow().getText("city")).isEqualTo("Allston");
  }

  /** The logs of many passes move into an archive. */
  @ParameterizedTest
  @ValueSource(ints = {1, 80})
  void dryRunsNoLongerProposeTheValue(int dryRunCount) {
    Table table = loadTable("name", "zip0", "city0");
    fixture.admin.setRules(TABLE, "zip -> city\nprefer edits for city");
    table.put(PERSON, Map.of("city", "secret"));
    for (int count = 0; count < dryRunCount; count++) {
      fixture.passes.repairTable(TABLE, DRY_RUN);
    }
    fixture.simulation.runFor(Duration.ofSeconds(30));

    fixture.admin.purgeRow(TABLE, PERSON.values());

    assertThat(table.getRewriteLog().readPass(1))
        .hasSize(6)
        .extracting(RewriteEntry::newValue)
        .allMatch(value -> String.valueOf(value).equals("[purged]"));
    checkSecretIsInNoFile(table);
  }

  @Test
  void guardMessageLosesTheStartOfALongValue() {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 300; row++) {
      String address = "<%d> %s".formatted(row, Integer.toHexString(row * 0x9e3779b1).repeat(20));
      rows.add(List.of(Integer.toString(row), "employer" + row / 4, address));
    }
    fixture.loadRows(List.of("id", "employer", "address"), rows);
    fixture.admin.setRules(TABLE, "employer -> address");
    String reason =
        fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance()).getAbortReason();
    String id =
        Pattern.compile("<(\\d+)>").matcher(reason).results().findFirst().orElseThrow().group(1);

    fixture.admin.purgeRow(TABLE, Key.of(id).values());

    assertThat(fixture.passes.getPass(TABLE, 1).getAbortReason())
        .isEqualTo(reason.replaceFirst("<\\d+>[^']*", "[purged]"));
  }

  /** The lengths are around those at which decisions, blocks and labels shorten a value. */
  @ParameterizedTest
  @ValueSource(ints = {130, 300, 2_000})
  void recordsKeepAValueThatOnlyBeginsLikeAPurgedOne(int prefixLength) {
    String prefix = "x".repeat(prefixLength);
    Table table = loadTable("name", "zip99", prefix + "person");
    for (int index = 0; index < 5; index++) {
      table.put(Key.of("1-" + index), Map.of("city", prefix + "others"));
    }
    Pass pass = fixture.passes.repairTable(TABLE, DRY_RUN);
    String expectedRecords = describeLog(table, pass);

    fixture.admin.purgeRow(TABLE, PERSON.values());

    assertThat(describeLog(table, pass)).isEqualTo(expectedRecords).contains("others");
  }

  /** With {@code isOverwritten}, only the row's history has the value. */
  @ParameterizedTest
  @CsvSource({"130, false", "300, false", "300, true", "2000, false"})
  void noFileKeepsTheEndOfAValueThatBeginsLikeAnother(int prefixLength, boolean isOverwritten) {
    String prefix = "x".repeat(prefixLength);
    Table table = loadTable("name", "zip0", "city0");
    table.put(Key.of("other"), Map.of("city", prefix + "other"));
    fixture.admin.setRules(TABLE, "zip -> city\nprefer edits for city");
    table.put(PERSON, Map.of("city", prefix + "secret"));
    fixture.passes.repairTable(TABLE, DRY_RUN);
    if (isOverwritten) {
      table.put(PERSON, Map.of("city", "city0"));
    }

    fixture.admin.purgeRow(TABLE, PERSON.values());

    checkSecretIsInNoFile(table);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void supersededRewriteLosesTheValue(int laterPassCount) {
    Table table = loadTable("name", "zip0", "city0");
    fixture.admin.setRules(TABLE, "zip -> city\nprefer edits for city");
    table.put(PERSON, Map.of("city", "secret"));
    int dryRun = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    for (int index = 0; index < 6; index++) {
      table.put(Key.of("0-" + index), Map.of("city", "later"));
    }
    int applied = fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun)).getNumber();
    for (int count = 0; count < laterPassCount; count++) {
      fixture.passes.repairTable(TABLE, DRY_RUN);
    }
    fixture.simulation.runFor(Duration.ofSeconds(laterPassCount));

    fixture.admin.purgeRow(TABLE, PERSON.values());

    assertThat(table.getRewriteLog().readPass(applied))
        .hasSize(6)
        .allMatch(
            entry -> entry.superseded() && String.valueOf(entry.newValue()).equals("[purged]"));
    assertThat(table.get(Key.of("0-0")).orElseThrow().getText("city")).isEqualTo("later");
    checkSecretIsInNoFile(table);
  }

  @Test
  void unknownKeyChangesNothing() {
    Table table = loadTable("name", "zip0", "city0");
    long version = fixture.admin.getTable(TABLE).getVersion();

    assertThat(fixture.admin.purgeRow(TABLE, Key.of("PERSON").values())).isFalse();

    assertThat(fixture.admin.getTable(TABLE).getVersion()).isEqualTo(version);
    table.delete(PERSON);
    assertThat(fixture.admin.purgeRow(TABLE, PERSON.values())).isTrue();
  }

  @Test
  void abortedPurgeKeepsTheResolution() {
    Table table = loadTable("name", "zip99", "city99");
    resolveCity("zip99", "Allston");
    fixture.runOnNextRequest(
        "shard.split",
        () -> {
          for (int node = 0; node < 3; node++) {
            SimulatedDisk disk = fixture.cluster.getDisk(node);
            disk.setCapacityBytes(disk.getUsedBytes() + (50 << 20));
          }
        });

    assertThatThrownBy(() -> fixture.admin.purgeRow(TABLE, PERSON.values()))
        .hasMessageContaining("full");

    assertThat(table.get(PERSON)).isPresent();
    assertThat(listResolutions()).extracting(Resolution::getValue).containsExactly("Allston");
  }

  private Table loadTable(String name, String zip, String city) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("person", name, zip, city)));
    for (int group = 0; group < 20; group++) {
      for (int index = 0; index < 6; index++) {
        String id = group + "-" + index;
        rows.add(List.of(id, "name " + id, "zip" + group, "city" + group));
      }
    }
    fixture.loadRows(List.of("id", "name", "zip", "city"), rows);
    fixture.admin.setRules(TABLE, "zip -> city\nprefer majority for city");
    return fixture.client.openTable(TABLE);
  }

  private void resolveCity(String zip, String city) {
    Pass pass =
        fixture.awaitPass(fixture.passes.startResolve(TABLE, "zip -> city", List.of(zip), city));
    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
  }

  private List<Resolution> listResolutions() {
    return fixture.passes.getReviewState(TABLE, 0).getResolutionsList();
  }

  private void checkSecretIsInNoFile(Table table) {
    fixture.simulation.runFor(Duration.ofMinutes(5));
    assertThat(StoredContent.findFiles(fixture, table.getSchema(), Pattern.compile("secret")))
        .isEmpty();
  }

  private static String describeLog(Table table, Pass pass) {
    return List.of(
            ImmutableList.copyOf(table.getRewriteLog().readPass(pass.getNumber())),
            ImmutableList.copyOf(table.getReviewReader().readDecisions(pass, 1)))
        .toString();
  }

  private String describeRecords(Table table, Pass pass) {
    return List.of(
            describeLog(table, pass),
            listResolutions(),
            fixture.passes.getPass(TABLE, pass.getNumber() + 1).getResolution())
        .toString();
  }
}
