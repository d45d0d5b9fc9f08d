package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * The difference between rows that the client reads and rows that the nodes read. Methods block.
 */
sealed interface LoadInput permits ClientInput, NodeInput {
  /**
   * The result of {@link #sendRows}.
   *
   * @param requestFactory returns for a shard a request whose {@code rows} field is set
   * @param badRows see {@link PartSender#listBadRows}
   */
  record SentRows(IntFunction<FinishShardRequest.Builder> requestFactory, List<BadRow> badRows) {}

  InputLayout describeInput();

  String describeRow(long sourceTag);

  /**
   * Sends the rows of the shards in {@code nodeByShard}.
   *
   * @param progressListener receives the number of rows read since its last call
   */
  SentRows sendRows(
      LoadPlan plan, Map<Integer, Integer> nodeByShard, LongConsumer progressListener);
}
