package dev.fdrepair.server.pass;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.server.balance.FixedShare;
import dev.fdrepair.server.balance.ShareSelector;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.IndexParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.Optional;

/** One node's part of the jobs that check a table's retained index, and that rebuild it. */
public final class IndexWorker {
  /** The index is current if any worker returns true. */
  static final JobType<IndexParameters, BoolValue> CHECK_JOB =
      new JobType<>(
          "index-check", IndexParameters.parser(), BoolValue.parser(), JobType.Kind.BACKGROUND);

  static final JobType<IndexParameters, Empty> BUILD_JOB =
      new JobType<>("index", IndexParameters.parser(), Empty.parser(), JobType.Kind.BACKGROUND);

  private final Scheduler scheduler;
  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;

  public IndexWorker(Scheduler scheduler, LocalSnapshots snapshots, RetainedIndexStore indexes) {
    this.scheduler = scheduler;
    this.snapshots = snapshots;
    this.indexes = indexes;
  }

  public void registerFunctions(WorkerService workers) {
    workers.registerFunction(
        CHECK_JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(),
                lease -> Optional.of(BoolValue.of(checkIndex(job, parameters, lease)))));
    workers.registerFunction(
        BUILD_JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(),
                lease -> {
                  buildIndex(job, parameters, lease);
                  return Optional.of(Empty.getDefaultInstance());
                }));
  }

  private boolean checkIndex(
      JobContext job, IndexParameters parameters, RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    Optional<IndexEntry> entry = lease.findEntry();
    boolean isCurrent =
        snapshots
            .readBalancedShare(
                job,
                input,
                _ ->
                    new WorkBalancer.Request(
                        entry.map(IndexEntry::share).orElse(null), !parameters.getHasEqualShares()),
                selector -> selectCurrentShare(selector, lease),
                local ->
                    local
                        .context()
                        .isIndexCurrent(
                            entry.orElseThrow().index(),
                            CountOptions.createDefault(input.getSeed())))
            .orElse(false);
    if (isCurrent) {
      lease.recordUse();
    }
    return isCurrent;
  }

  private static Optional<WorkerShare> selectCurrentShare(
      ShareSelector selector, RetainedIndexStore.Lease lease) {
    if (!selector.hasFixedShares() || selector.areFixedSharesOutdated()) {
      return Optional.empty();
    }
    Optional<WorkerShare> share = selector.selectFixedShare();
    if (share.isEmpty()) {
      // The other workers have built a newer index without this one.
      lease.replaceEntry(null);
    }
    return share;
  }

  /** The old index stays until the new one is complete, and its input has been verified. */
  private void buildIndex(
      JobContext job, IndexParameters parameters, RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    IndexEntry.Resources resources = indexes.openResources();
    try {
      snapshots
          .readBalancedShare(
              job,
              input,
              _ -> new WorkBalancer.Request(null, !parameters.getHasEqualShares()),
              ShareSelector::selectNewShare,
              local -> buildEntry(local, input, resources))
          .ifPresentOrElse(lease::replaceEntry, resources::release);
    } catch (RuntimeException | Error failure) {
      resources.release();
      throw failure;
    }
  }

  private IndexEntry buildEntry(
      WorkerInput local, TableInput input, IndexEntry.Resources resources) {
    local.prepareFullExchange();
    local.parts().forEach(part -> resources.pins().add(part.snapshot().pinFiles()));
    RetainedIndex index =
        local
            .context()
            .buildRetainedIndex(
                CountOptions.createDefault(input.getSeed()),
                resources.memory(),
                resources.scratchSpace());
    local.meter().ifPresent(meter -> meter.recordSpeed(/* isPass= */ false));
    resources.scratchSpace().verifyChecksum();
    var share = new FixedShare(input.getSeed(), local.share(), scheduler.getNanoTime());
    return new IndexEntry(input.getRulesText(), share, index, resources);
  }
}
