package dev.fdrepair.server.pass;

import com.google.protobuf.BoolValue;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.server.balance.FixedShare;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.Optional;

/** One node's part of the job that rebuilds a table's retained index if it is missing or stale. */
public final class IndexWorker {
  /** Each worker returns whether it has built an index. */
  static final JobType<TableInput, BoolValue> JOB =
      new JobType<>("index", TableInput.parser(), BoolValue.parser(), JobType.Kind.BACKGROUND);

  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;

  public IndexWorker(LocalSnapshots snapshots, RetainedIndexStore indexes) {
    this.snapshots = snapshots;
    this.indexes = indexes;
  }

  public void registerFunction(WorkerService workers) {
    workers.registerFunction(
        JOB,
        (job, input) ->
            indexes.borrowIndex(
                input, lease -> Optional.of(BoolValue.of(updateIndex(job, input, lease)))));
  }

  /** The old index stays until the new one is complete, and its input has been verified. */
  private boolean updateIndex(JobContext job, TableInput input, RetainedIndexStore.Lease lease) {
    if (snapshots.readShards(job, input, local -> isCurrent(lease.findEntry(), local, input))) {
      lease.recordUse();
      return false;
    }
    IndexEntry.Resources resources = indexes.openResources();
    try {
      lease.replaceEntry(
          snapshots.readShards(job, input, local -> buildEntry(local, input, resources)));
      return true;
    } catch (RuntimeException | Error failure) {
      resources.release();
      throw failure;
    }
  }

  /** Returns the same on all workers. A new index follows a change of the shards' leaders. */
  private static boolean isCurrent(
      Optional<IndexEntry> entry, WorkerInput local, TableInput input) {
    FixedShare share =
        entry.map(IndexEntry::share).filter(old -> old.matchesParts(local.parts())).orElse(null);
    return FixedShare.isRepeatedByAll(local.job().exchange(), share)
        && local
            .context()
            .isIndexCurrent(
                entry.orElseThrow().index(), CountOptions.createDefault(input.getSeed()));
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
    resources.scratchSpace().recordChecksum();
    var share =
        new FixedShare(input.getSeed(), local.job().exchange().getWorkerCount(), local.parts());
    return new IndexEntry(input.getRulesText(), share, index, resources);
  }
}
