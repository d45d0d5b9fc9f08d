package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.table.RewriteReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Resolved groups on a simulated cluster. */
class ResolutionTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private Table table;

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(12);
    fixture.admin.setRules(TABLE, "zip -> city");
    table = fixture.client.openTable(TABLE);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void resolvedValueSurvivesTenNightsOfFeedsThatRepeatTheOldOne() {
    runRepair();
    Pass resolve = resolveGroup("zip0", "Salem");
    assertThat(table.getRewriteLog().readPass(resolve.getNumber()))
        .hasSize(5)
        .allMatch(entry -> entry.reason() == RewriteReason.RESOLVE);

    for (int night = 0; night < 10; night++) {
      // Even nights reload the whole group, which leaves no conflict in it. Each adds a row.
      List<List<String>> feed = new ArrayList<>();
      feed.add(List.of("new" + night, "zip0", "city0"));
      for (Row row :
          table
              .scan(
                  Scan.ALL
                      .withFilter(Filter.equalTo("zip", "zip0"))
                      .withLimit(night % 2 == 0 ? 100 : 2))
              .toList()) {
        feed.add(List.of(row.getText("id"), "zip0", "city0"));
      }
      fixture.loadRows(COLUMNS, feed);
      if (night == 3) {
        restartNodes();
      } else if (night == 6) {
        fixture.splitShards(12);
      }

      assertThat(runRepair().getStatistics().getRewrites()).isEqualTo(feed.size());
      assertThat(listCities("zip0")).hasSize(6 + night).containsOnly("Salem");
    }
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void resolveEndsTheExceptionOfAReject() {
    Pass repair = runRepair();
    long decisionId = table.getRewriteLog().findRewrites(Key.of("0")).getFirst().decisionId();
    fixture.awaitPass(fixture.passes.startReject(TABLE, repair.getNumber(), List.of(decisionId)));

    assertThat(resolveGroup("zip0", "wrong").getStatistics().getRewrites()).isEqualTo(4);

    assertThat(listCities("zip0")).containsOnly("wrong");
    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertThat(runRepair().getStatistics().getRewrites()).isZero();
  }

  @Test
  void writeDuringAResolveWinsUntilTheNextRepair() {
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("shard.stageUndo") ? 500 : 0));
    int number = fixture.passes.startResolve(TABLE, "zip -> city", List.of("zip0"), "Salem");
    fixture.simulation.runFor(Duration.ofMillis(200));
    table.put(Key.of("1"), Map.of("city", "Lynn"));

    assertThat(fixture.awaitPass(number).getStatistics().getRewritesSuperseded()).isEqualTo(1);
    assertThat(listCities("zip0"))
        .containsExactlyInAnyOrder("Lynn", "Salem", "Salem", "Salem", "Salem");
    runRepair();
    assertThat(listCities("zip0")).hasSize(5).containsOnly("Salem");
  }

  @Test
  void laterResolveReplacesTheResolutionAndUndoOrDeletionEndsIt() {
    runRepair();
    resolveGroup("zip0", "Lynn");
    Pass replacement = resolveGroup("zip0", "Salem");
    Pass other = resolveGroup("zip1", "Lowell");
    assertThat(listResolutions()).containsExactly("Salem", "Lowell");

    fixture.awaitPass(fixture.passes.startUndo(TABLE, other.getNumber()));
    fixture.awaitPass(fixture.passes.startResolutionDeletion(TABLE, replacement.getNumber()));

    assertThat(listResolutions()).isEmpty();
    assertThat(runRepair().getStatistics().getRewrites()).isZero();
    assertThat(listCities("zip0")).containsOnly("Salem");
    assertThat(listCities("zip1")).containsOnly("city1");
  }

  @Test
  void resolveChangesOnlyTheRowsOfItsCompositeKeyAndCondition() {
    fixture.admin.setRules(TABLE, "zip, id -> city where zip != 'zip1'");

    Pass resolve =
        fixture.awaitPass(
            fixture.passes.startResolve(TABLE, "zip, id -> city", List.of("1", "zip0"), "Salem"));

    assertThat(table.getRewriteLog().readPass(resolve.getNumber()))
        .map(RewriteEntry::key)
        .containsExactly(Key.of("1"));
    assertThatThrownBy(() ->
            fixture.passes.startResolve(TABLE, "zip, id -> city", List.of("6", "zip1"), "Salem"))
        .hasMessageContaining("has no group");
  }

  @Test
  void resolutionIsInactiveWhileItsColumnIsProtected() {
    runRepair();
    resolveGroup("zip0", "Salem");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect city");
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, 5).mapToObj(row -> List.of("" + row, "zip0", "city0")).toList());

    assertThat(runRepair().getStatistics().getRewrites()).isZero();
    assertThatThrownBy(() -> resolveGroup("zip1", "Salem")).hasMessageContaining("is protected");
    fixture.admin.setRules(TABLE, "zip ~> city");
    runRepair();
    assertThat(listCities("zip0")).containsOnly("Salem");
  }

  @Test
  void invalidResolveIsRefused() {
    assertThatThrownBy(() -> resolveGroup("zip99", "Salem")).hasMessageContaining("has no group");
    assertThatThrownBy(() -> resolveGroup("zip0", " ")).hasMessageContaining("blank");
    assertThatThrownBy(() -> resolveGroup("zip0", "Salem".repeat(1000)))
        .hasMessageContaining("4096");
    assertThatThrownBy(
            () -> fixture.passes.startResolve(TABLE, "city -> zip", List.of("city0"), "zip0"))
        .hasMessageContaining("has no rule");
    assertThatThrownBy(() -> fixture.passes.startResolutionDeletion(TABLE, 7))
        .hasMessageContaining("no resolution");
    assertThat(fixture.passes.listPasses(TABLE).getPassesList()).isEmpty();
  }

  @CanIgnoreReturnValue
  private Pass resolveGroup(String zip, String city) {
    Pass pass =
        fixture.awaitPass(fixture.passes.startResolve(TABLE, "zip -> city", List.of(zip), city));
    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  @CanIgnoreReturnValue
  private Pass runRepair() {
    Pass pass = fixture.passes.repairTable(TABLE, REPAIR);
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  private List<String> listCities(String zip) {
    return Lists.transform(
        table.scan(Scan.ALL.withFilter(Filter.equalTo("zip", zip))).toList(),
        row -> row.getText("city"));
  }

  private List<String> listResolutions() {
    return Lists.transform(
        fixture.passes.getReviewState(TABLE, 0).getResolutionsList(), Resolution::getValue);
  }

  private void restartNodes() {
    for (int node = 0; node < fixture.cluster.getNodeCount(); node++) {
      fixture.cluster.getProcess(node).kill();
      fixture.cluster.startNode(node);
    }
    fixture.cluster.awaitReady();
  }
}
