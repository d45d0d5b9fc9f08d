package dev.fdrepair.client.load;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Rows that the nodes read. The client only starts and polls that work. */
record NodeInput(NodeCalls calls, ShardMap shardMap, NodeSource source) implements LoadInput {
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
            .setStartTimeMillis(calls.scheduler().getCurrentTimeMillis());
    List<CompletableFuture<SendPartResponse>> parts = new ArrayList<>();
    for (int nodeId : shardMap.listNodes()) {
      parts.add(
          sendPart(nodeId, request.setSource(createPart(parts.size())).build(), progressListener));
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
      int nodeId, SendPartRequest request, LongConsumer progressListener) {
    var reportedRowCount = new AtomicLong();
    return NodeCalls.pollUntil(
        () -> calls.callNode(nodeId, LoadMethods.SEND_PART, request, NodeCalls.NODE_RETRY_TIMEOUT),
        response -> {
          progressListener.accept(
              response.getRowCount() - reportedRowCount.getAndSet(response.getRowCount()));
          return response.getDone();
        });
  }

  private CompletableFuture<SourceDescription> describePart(
      int part, DescribeSourceRequest.Builder request) {
    return calls.callNode(
        shardMap.listNodes().get(part % shardMap.getNodeCount()),
        LoadMethods.DESCRIBE_SOURCE,
        request.setSource(createPart(part)).build(),
        NodeCalls.NODE_RETRY_TIMEOUT);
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
