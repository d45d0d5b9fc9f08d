package dev.fdrepair.server.pass;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.server.balance.ShareSelector;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.IndexCheck;
import dev.fdrepair.server.pass.proto.IndexParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part of the jobs that check a table's retained index, and that rebuild it. */
public final class IndexWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexWorker.class);

  /** The index is current if any worker says so. */
  static final JobType<IndexParameters, IndexCheck> CHECK_JOB =
      new JobType<>(
          "index-check", IndexParameters.parser(), IndexCheck.parser(), JobType.Kind.BACKGROUND);

  static final JobType<IndexParameters, Empty> BUILD_JOB =
      new JobType<>("index", IndexParameters.parser(), Empty.parser(), JobType.Kind.BACKGROUND);

  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;

  public IndexWorker(LocalSnapshots snapshots, RetainedIndexStore indexes) {
    this.snapshots = snapshots;
    this.indexes = indexes;
  }

  public void registerFunctions(WorkerService workers) {
    workers.registerFunction(
        CHECK_JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(),
                lease ->
                    Optional.of(
                        IndexCheck.newBuilder()
                            .setState(checkIndex(job, parameters, lease))
                            .build())));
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

  private IndexCheck.State checkIndex(
      JobContext job, IndexParameters parameters, RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    Optional<IndexEntry> entry = lease.findEntry();
    var isIncomplete = new AtomicBoolean();
    boolean isCurrent =
        snapshots
            .readBalancedShare(
                job,
                input,
                _ ->
                    new WorkBalancer.Request(
                        entry.map(IndexEntry::getShare).orElse(null),
                        !parameters.getHasEqualShares()),
                selector -> {
                  isIncomplete.set(entry.isPresent() && !selector.hasFixedShares());
                  return selectCurrentShare(selector, lease);
                },
                local -> {
                  WorkerContext context = local.context();
                  boolean hasFewChanges =
                      context.isIndexCurrent(
                          entry.orElseThrow().getIndex(context),
                          CountOptions.createDefault(input.getSeed()));
                  if (hasFewChanges) {
                    saveIndex(entry.orElseThrow(), local);
                  }
                  return hasFewChanges;
                })
            .orElse(false);
    if (isCurrent) {
      lease.recordUse();
      return IndexCheck.State.CURRENT;
    }
    return isIncomplete.get() ? IndexCheck.State.INCOMPLETE : IndexCheck.State.STALE;
  }

  private static Optional<WorkerShare> selectCurrentShare(
      ShareSelector selector, RetainedIndexStore.Lease lease) {
    if (!selector.hasFixedShares() || selector.areFixedSharesOutdated()) {
      return Optional.empty();
    }
    Optional<WorkerShare> share = selector.selectFixedShare();
    if (share.isEmpty()) {
      // The other workers have built a newer index without this one.
      lease.deleteEntry();
    }
    return share;
  }

  private void buildIndex(
      JobContext job, IndexParameters parameters, RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    var _ =
        snapshots.readBalancedShare(
            job,
            input,
            _ -> new WorkBalancer.Request(null, !parameters.getHasEqualShares()),
            ShareSelector::selectNewShare,
            local -> {
              local.prepareFullExchange();
              IndexEntry built = lease.buildEntry(input, local);
              local.meter().ifPresent(meter -> meter.recordSpeed(/* isPass= */ false));
              saveIndex(built, local);
              return built;
            });
  }

  /**
   * An index that a full disk or a cancellation keeps in scratch files is saved by a later check.
   */
  private static void saveIndex(IndexEntry entry, WorkerInput local) {
    try {
      entry.saveIndex(local.cancellation());
    } catch (DiskReserve.DiskFullException | UncheckedIOException failure) {
      LOGGER.warn("The retained index will not survive a restart: {}", failure.getMessage());
    }
    var _ = entry.getIndex(local.context());
  }
}
