package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** Rows that the client reads and sends. */
record ClientInput(NodeCalls calls, int shardCount, RowSource source) implements LoadInput {
  @Override
  public SourceDescription describeHeader() {
    return SourceDescription.newBuilder()
        .addAllColumnNames(source.getColumnNames())
        .setLocation(source.describeHeader())
        .build();
  }

  @Override
  public String describeRow(long sourceTag) {
    SourceTag tag = SourceTag.unpackTag(sourceTag);
    return source.describePosition(tag.split(), tag.position());
  }

  @Override
  public IntFunction<FinishShardRequest.Builder> sendRows(
      LoadPlan plan, Map<Integer, Integer> nodeByShard, LongConsumer progressListener) {
    long[] rowCounts =
        new PartSender(calls, plan, shardCount, nodeByShard)
            .sendRows(source, 0, MemoryAccount.createUnlimited(), progressListener);
    var _ = source.finishReading();
    return shard -> FinishShardRequest.newBuilder().setExpectedRowCount(rowCounts[shard]);
  }
}
