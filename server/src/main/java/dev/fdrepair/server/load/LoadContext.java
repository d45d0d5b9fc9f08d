package dev.fdrepair.server.load;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.BlockBatcher;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.SourcePart;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.TaskQueue;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.server.shard.ShardHost;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * What the parts of the load service share.
 *
 * @param workerCount the threads of all {@link LoadWorkers}
 * @param shardQueue for encoding small loads, and for counting
 */
record LoadContext(
    int nodeId,
    NodeCalls calls,
    ControllerClient controller,
    ShardHost shards,
    MemoryBudget memory,
    AtomicInteger workerCount,
    TaskQueue sourceQueue,
    TaskQueue shardQueue,
    BlockBatcher batcher,
    boolean compressesRows) {
  Scheduler getScheduler() {
    return calls.scheduler();
  }

  Trace.Span startSpan(AttemptId id, String phase) {
    return Trace.startSpan(getScheduler(), "load", id.getUploadId(), id.getAttempt(), phase);
  }

  /** Opens {@code part} with the provider that it names. It may access the disk. */
  static RowSource openSource(SourcePart part) {
    for (RowSourceProvider provider : ServiceLoader.load(RowSourceProvider.class)) {
      if (provider.getName().equals(part.getProvider())) {
        return part.getPerShard()
            ? provider.openShard(part.getArgumentsMap(), part.getPart(), part.getPartCount())
            : provider.openPart(part.getArgumentsMap(), part.getPart(), part.getPartCount());
      }
    }
    throw new FdRepairException(
        ErrorCode.UNSUPPORTED, "no row source is named " + part.getProvider());
  }

  /** Returns a task that runs {@code action} on this node's files, and names it in a failure. */
  <T> Callable<T> createSourceTask(SourcePart part, Function<RowSource, T> action) {
    return () -> {
      try {
        return action.apply(openSource(part));
      } catch (FdRepairException failure) {
        throw new FdRepairException(
            failure.getCode(), "node " + nodeId + ": " + failure.getMessage(), failure);
      }
    };
  }
}
