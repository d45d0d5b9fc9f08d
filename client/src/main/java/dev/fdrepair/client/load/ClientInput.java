package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Rows that the client reads and sends. */
record ClientInput(LeaderCalls leaders, RowSource source) implements LoadInput {
  @Override
  public InputLayout describeInput() {
    return new InputLayout(List.of(InputLayout.describeSource(source).build()));
  }

  @Override
  public String describeRow(long sourceTag) {
    SourceTag tag = SourceTag.unpackTag(sourceTag);
    return source.describePosition(tag.split(), tag.position());
  }

  @Override
  public SentRows sendRows(
      LoadPlan plan, Map<Integer, Integer> nodeByShard, LongConsumer progressListener) {
    var sender =
        new PartSender(
            leaders,
            new BlockBatcher(leaders, () -> false),
            plan,
            nodeByShard,
            /* compressesFor= */ _ -> false);
    long[] rowCounts =
        sender.sendRows(source, 0, MemoryAccount.createUnlimited(), progressListener);
    var _ = leaders.calls().scheduler().await(sender.getCompletion());
    var _ = source.finishReading();
    return new SentRows(
        shard -> FinishShardRequest.newBuilder().setExpectedRowCount(rowCounts[shard]),
        sender.listBadRows());
  }
}
