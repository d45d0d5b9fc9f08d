package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.SourceDescription;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * The difference between rows that the client reads and rows that the nodes read. Methods block.
 */
sealed interface LoadInput permits ClientInput, NodeInput {
  SourceDescription describeHeader();

  String describeRow(long sourceTag);

  /**
   * Sends the rows of the shards in {@code nodeByShard}, and returns a function from a shard to a
   * request whose {@code rows} field is set.
   *
   * @param progressListener receives the number of rows read since its last call
   */
  IntFunction<FinishShardRequest.Builder> sendRows(
      LoadPlan plan, Map<Integer, Integer> nodeByShard, LongConsumer progressListener);
}
