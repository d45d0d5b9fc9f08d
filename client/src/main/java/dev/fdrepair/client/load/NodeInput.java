package dev.fdrepair.client.load;

import com.google.protobuf.MessageLite;
import dev.fdrepair.client.controller.NodeLossDetector;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.client.load.proto.DescribeSourceRequest;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.SendPartRequest;
import dev.fdrepair.client.load.proto.SendPartResponse;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.client.load.proto.SourcePart;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rows that the nodes read. The client only starts and polls that work.
 *
 * @param startTimeMillis orders the loads on all nodes, so a repeated attempt precedes later loads
 */
record NodeInput(
    NodeCalls calls,
    NodeLossDetector lossDetector,
    ShardMap shardMap,
    NodeSource source,
    long startTimeMillis)
    implements LoadInput {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeInput.class);

  /** Beyond this number of lost readers, the client is probably the one that is cut off. */
  private static final int MAX_RELOCATION_COUNT = 3;

  @Override
  public InputLayout describeInput() {
    return new InputLayout(
        calls.awaitAll(
            IntStream.range(0, source.isPerShard() ? 1 : shardMap.getNodeCount())
                .mapToObj(part -> describePart(part, DescribeSourceRequest.newBuilder()))
                .toList()));
  }

  @Override
  public String describeRow(long sourceTag) {
    var request = DescribeSourceRequest.newBuilder().setSourceTag(sourceTag);
    return calls
        .scheduler()
        .await(describePart(SourceTag.unpackTag(sourceTag).part(), request))
        .getLocation();
  }

  @Override
  public SentRows sendRows(
      LoadPlan plan, Map<Integer, Integer> nodeByShard, LongConsumer progressListener) {
    if (source.isPerShard()) {
      if (!plan.getSourceCellsList()
              .equals(IntStream.range(0, plan.getColumnsCount()).boxed().toList())
          || RowBlock.hasActionCell(plan)
          || plan.getSettings().getUnchangedValuesCount() > 0) {
        throw new FdRepairException(
            ErrorCode.UNSUPPORTED,
            "a source that each shard generates cannot have ignored columns, deletions or unchanged values");
      }
      return new SentRows(
          shard ->
              FinishShardRequest.newBuilder()
                  .setSource(createPart(shard).toBuilder().setPartCount(plan.getShardCount())),
          List.of());
    }
    var request =
        SendPartRequest.newBuilder()
            .setPlan(plan)
            .addAllShards(nodeByShard.keySet())
            .addAllNodeIds(nodeByShard.values())
            .setStartTimeMillis(startTimeMillis);
    List<CompletableFuture<SendPartResponse>> parts = new ArrayList<>();
    for (int part = 0; part < shardMap.getNodeCount(); part++) {
      parts.add(sendPart(part, request.setSource(createPart(part)).build(), progressListener));
    }
    List<SendPartResponse> responses = calls.awaitAll(parts);
    List<BadRow> badRows = new ArrayList<>();
    for (int part = 0; part < responses.size(); part++) {
      source.reportListener().accept(responses.get(part).getReport(), part);
      for (BadRow row : responses.get(part).getBadRowsList()) {
        badRows.add(
            row.toBuilder()
                .setLocation("node " + shardMap.listNodes().get(part) + ": " + row.getLocation())
                .build());
      }
    }
    return new SentRows(
        shard ->
            FinishShardRequest.newBuilder()
                .setExpectedRowCount(
                    responses.stream()
                        .mapToLong(response -> response.getShardRowCounts(shard))
                        .sum()),
        badRows);
  }

  private CompletableFuture<SendPartResponse> sendPart(
      int part, SendPartRequest request, LongConsumer progressListener) {
    var reportedRowCount = new AtomicLong();
    return pollReader(
        part,
        /* relocationCount= */ 0,
        LoadMethods.SEND_PART,
        request,
        response -> {
          progressListener.accept(
              response.getRowCount() - reportedRowCount.getAndSet(response.getRowCount()));
          return response.getDone();
        });
  }

  private CompletableFuture<SourceDescription> describePart(
      int part, DescribeSourceRequest.Builder request) {
    return pollReader(
        part % shardMap.getNodeCount(),
        /* relocationCount= */ 0,
        LoadMethods.DESCRIBE_SOURCE,
        request.setSource(createPart(part)).build(),
        _ -> true);
  }

  /**
   * Polls the node at {@code nodeIndex}, or a substitute if it is lost. The shards ignore the
   * blocks that they already have from an earlier reader.
   */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> pollReader(
      int nodeIndex, int relocationCount, Method<Q, R> method, Q request, Predicate<R> isFinal) {
    int nodeId = shardMap.listNodes().get(nodeIndex);
    Supplier<CompletableFuture<R>> call =
        () -> calls.callNode(nodeId, method, request, NodeCalls.NODE_RETRY_TIMEOUT);
    if (!(source.isRelocatable() || source.isPerShard())
        || !shardMap.getClusterVersion().resumesUploads()
        || relocationCount == MAX_RELOCATION_COUNT) {
      return NodeCalls.pollUntil(call, isFinal);
    }
    return NodeCalls.pollUntil(() -> lossDetector.failOnLoss(nodeId, call.get()), isFinal)
        .exceptionallyCompose(cause -> {
          FdRepairException failure = NodeCalls.requireRetryable(cause);
          if (!lossDetector.isLost(nodeId)) {
            throw failure;
          }
          int substituteIndex = chooseSubstitute(nodeIndex);
          LOGGER.info(
              "Node {} takes over {} from node {}",
              shardMap.listNodes().get(substituteIndex),
              method.name(),
              nodeId);
          return pollReader(substituteIndex, relocationCount + 1, method, request, isFinal);
        });
  }

  /** The nodes of a host are lost together, and each gets another substitute far from them. */
  private int chooseSubstitute(int nodeIndex) {
    List<Integer> nodes = shardMap.listNodes();
    return IntStream.range(0, nodes.size())
        .map(step -> (nodeIndex + nodes.size() / 2 + step) % nodes.size())
        .filter(index -> !lossDetector.isLost(nodes.get(index)))
        .findFirst()
        .orElse(nodeIndex);
  }

  private SourcePart createPart(int part) {
    return SourcePart.newBuilder()
        .setProvider(source.providerName())
        .putAllArguments(new TreeMap<>(source.arguments()))
        .putAllArguments(new TreeMap<>(source.partArguments().apply(part)))
        .setPerShard(source.isPerShard())
        .setPart(part)
        .setPartCount(source.isPerShard() ? shardMap.getShardCount() : shardMap.getNodeCount())
        .build();
  }
}
