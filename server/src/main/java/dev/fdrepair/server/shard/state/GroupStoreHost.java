package dev.fdrepair.server.shard.state;

import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.TaskQueue;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.shard.proto.CompactionCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.storage.directory.StoreHost;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives one table's store access to its shard's Raft group. */
record GroupStoreHost(RaftGroup<CommandResult> group, long tableId, TaskQueue compactionQueue)
    implements StoreHost {
  @Override
  public void reportCorruptFile(String name) {
    group.reportCorruptFile(name);
  }

  @Override
  public void releaseFiles(List<String> names) {
    group.getFiles().release(names);
  }

  @Override
  public boolean isLeader() {
    return group.getStatus().isLeader();
  }

  @Override
  public CompletableFuture<?> acquireCompactionSlot(CompletableFuture<?> end) {
    var start = new CompletableFuture<Boolean>();
    var _ =
        compactionQueue.submitTask(
            /* priority= */ 0,
            group.getId().value(),
            () -> {
              start.complete(true);
              return end;
            });
    return start;
  }

  @Override
  public CompletableFuture<?> proposeCompactionBegin() {
    return proposeCommand(CompactionCommand.newBuilder(), List.of());
  }

  @Override
  public CompletableFuture<?> proposeCompactionFinish(
      long beginPosition, String baseFileName, List<String> fileNames) {
    return proposeCommand(
        CompactionCommand.newBuilder()
            .setBeginPosition(beginPosition)
            .setBaseFileName(baseFileName),
        fileNames);
  }

  private CompletableFuture<?> proposeCommand(
      CompactionCommand.Builder compaction, List<String> fileNames) {
    ShardCommand command =
        ShardCommand.newBuilder()
            .setFormatVersion(FormatVersion.SHARD_STATE.getCurrent())
            .setCompaction(compaction.setTableId(tableId))
            .build();
    return group.propose(command.toByteString(), fileNames);
  }
}
