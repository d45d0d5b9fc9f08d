package dev.fdrepair.server.metrics;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.backup.proto.ClusterBackupStatus;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The gauges whose values come from the controller's leader. One thread at a time uses it. */
final class ClusterGauges {
  private static final double MILLIS_PER_SECOND = 1_000;

  private enum Family {
    CONTROLLER_AVAILABLE("1 if the controller's leader has answered during this scrape"),
    CLUSTER_NODES("The number of nodes in each state"),
    CLUSTER_LEADERLESS_SHARDS("The number of shards that have no leader"),
    LAST_BACKUP_AGE_SECONDS("The age of the data in the cluster's latest complete backup"),
    LAST_BACKUP_FAILED("1 if the cluster's latest backup failed"),
    PASS_PHASE("1 for the phase of the table's running pass, or for idle"),
    PASS_RUNNING_SECONDS("The duration so far of the table's running pass"),
    LAST_PASS_ABORTED("1 if the table's latest finished repair was aborted"),
    LAST_COMMITTED_PASS_AGE_SECONDS("The time since the table's latest repair committed"),
    LAST_COMMITTED_PASS_DURATION_SECONDS("The duration of the table's latest committed repair"),
    LAST_COMMITTED_PASS_REWRITES("The cells that the table's latest committed repair rewrote"),
    LAST_COMMITTED_PASS_CELLS_NULLED("The cells that the latest committed repair set to NULL"),
    LAST_COMMITTED_PASS_EDITS_OVERRULED(
        "The client edits that the latest committed repair overwrote"),
    LAST_COMMITTED_PASS_EDITS_SPREAD(
        "The cells to which the latest committed repair copied a client edit"),
    LAST_COMMITTED_PASS_DECISIONS("The decisions that the latest committed repair applied"),
    LAST_COMMITTED_PASS_UNCERTAIN_DECISIONS(
        "The decisions with a confidence below 0.9 that the latest committed repair applied"),
    LAST_COMMITTED_PASS_TIES("The ties that the latest committed repair decided"),
    LAST_COMMITTED_PASS_WITHHELD_DECISIONS(
        "The conflicts under approximate rules that the latest committed repair left for review");

    private final String description;

    Family(String description) {
      this.description = description;
    }
  }

  private final ControllerQueries controller;
  private final Map<Family, MultiGauge> gauges = new EnumMap<>(Family.class);
  private final ListMultimap<Family, MultiGauge.Row<?>> samples = ArrayListMultimap.create();

  ClusterGauges(ControllerQueries controller, MeterRegistry registry) {
    this.controller = controller;
    for (Family family : Family.values()) {
      gauges.put(
          family,
          MultiGauge.builder("fdrepair_" + Ascii.toLowerCase(family.name()))
              .description(family.description)
              .register(registry));
    }
  }

  /** Blocks. Removes every earlier value, and adds the current ones if {@code isReported}. */
  void updateGauges(boolean isReported) {
    samples.clear();
    if (isReported) {
      addSample(Family.CONTROLLER_AVAILABLE, Tags.empty(), trySampleController() ? 1 : 0);
    }
    gauges.forEach((family, gauge) -> gauge.register(samples.get(family), true));
  }

  private boolean trySampleController() {
    try {
      sampleCluster(controller.getClusterStatus());
      sampleBackups(controller.getBackupStatus());
      for (TableDescriptor table : controller.listTables()) {
        samplePasses(Tags.of("table", table.getName()), controller.listPasses(table.getName()));
      }
      return true;
    } catch (FdRepairException failure) {
      return failure.getCode() == ErrorCode.TABLE_NOT_FOUND;
    }
  }

  private void sampleCluster(ClusterStatus status) {
    for (NodeStatus.State state :
        List.of(NodeStatus.State.UP, NodeStatus.State.RECOVERING, NodeStatus.State.DOWN)) {
      addSample(
          Family.CLUSTER_NODES,
          Tags.of("state", Ascii.toLowerCase(state.name())),
          status.getNodesList().stream().filter(node -> node.getState() == state).count());
    }
    addSample(Family.CLUSTER_LEADERLESS_SHARDS, Tags.empty(), status.getLeaderlessShardsCount());
  }

  private void sampleBackups(ClusterBackupStatus status) {
    addSample(Family.LAST_BACKUP_FAILED, Tags.empty(), status.getLastError().isEmpty() ? 0 : 1);
    if (status.getLastBackupTimeMillis() != 0) {
      addSample(
          Family.LAST_BACKUP_AGE_SECONDS,
          Tags.empty(),
          (System.currentTimeMillis() - status.getLastBackupTimeMillis()) / MILLIS_PER_SECOND);
    }
  }

  private void samplePasses(Tags tags, PassList list) {
    List<Pass> passes = list.getPassesList().reversed();
    Optional<Pass> running =
        passes.stream().filter(pass -> pass.getState() == Pass.State.RUNNING).findFirst();
    addSample(
        Family.PASS_PHASE,
        tags.and("phase", running.map(ClusterGauges::getPhaseLabel).orElse("idle")),
        1);
    addSample(Family.PASS_RUNNING_SECONDS, tags, running.map(Pass::getSeconds).orElse(0.0));
    passes.stream()
        .filter(ClusterGauges::isFinishedRepair)
        .max(Comparator.comparingLong(Pass::getEndTimeMillis))
        .map(PassKind::resolveAbortedApply)
        .ifPresent(pass ->
            addSample(
                Family.LAST_PASS_ABORTED, tags, pass.getState() == Pass.State.ABORTED ? 1 : 0));
    if (list.hasLastCommittedRepair()) {
      sampleCommittedRepair(tags, list.getLastCommittedRepair());
    }
  }

  /** A dry run counts only once its apply has committed or aborted. */
  private static boolean isFinishedRepair(Pass pass) {
    return pass.getKind() == OperationKind.REPAIR
        && switch (pass.getState()) {
          case COMMITTED -> true;
          case ABORTED -> !pass.getOptions().getDryRun();
          case DRY_RUN -> !pass.getAbortReason().isEmpty();
          case RUNNING, UNRECOGNIZED -> false;
        };
  }

  /** Omits the cause in "waiting: CAUSE", which would give the label unboundedly many values. */
  private static String getPhaseLabel(Pass pass) {
    return Splitter.on(':').splitToList(pass.getPhase()).getFirst();
  }

  private void sampleCommittedRepair(Tags tags, Pass pass) {
    addSample(
        Family.LAST_COMMITTED_PASS_AGE_SECONDS,
        tags,
        (System.currentTimeMillis() - pass.getEndTimeMillis()) / MILLIS_PER_SECOND);
    addSample(Family.LAST_COMMITTED_PASS_DURATION_SECONDS, tags, pass.getSeconds());
    PassStatistics statistics = pass.getStatistics();
    addSample(Family.LAST_COMMITTED_PASS_REWRITES, tags, statistics.getRewrites());
    addSample(Family.LAST_COMMITTED_PASS_CELLS_NULLED, tags, statistics.getCellsNulled());
    addSample(
        Family.LAST_COMMITTED_PASS_EDITS_OVERRULED, tags, statistics.getClientEditsRewritten());
    addSample(Family.LAST_COMMITTED_PASS_EDITS_SPREAD, tags, statistics.getEditsSpread());
    addSample(Family.LAST_COMMITTED_PASS_DECISIONS, tags, statistics.getDecisions());
    addSample(
        Family.LAST_COMMITTED_PASS_UNCERTAIN_DECISIONS, tags, statistics.getUncertainDecisions());
    addSample(Family.LAST_COMMITTED_PASS_TIES, tags, statistics.getTies());
    addSample(
        Family.LAST_COMMITTED_PASS_WITHHELD_DECISIONS, tags, statistics.getWithheldDecisions());
  }

  private void addSample(Family family, Tags tags, Number value) {
    samples.put(family, MultiGauge.Row.of(tags, value));
  }
}
