package dev.fdrepair.client.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.client.recovery.proto.RecentParts;
import dev.fdrepair.client.recovery.proto.RecentPartsRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the latest transactions of the shards at risk with those of all others. It reads them
 * before the recovery, after which new transactions would evict them. Methods block.
 */
public final class PartialTransactionFinder {
  public static final Method<RecentPartsRequest, RecentParts> LIST_RECENT_PARTS =
      Method.of(
          "recovery.listRecentParts",
          Role.ADMIN,
          RecentPartsRequest.parser(),
          RecentParts.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Transport transport;
  private final Map<Integer, Integer> survivorsByShard = new TreeMap<>();
  private final SetMultimap<TransactionId, Integer> missingShardsById =
      MultimapBuilder.linkedHashKeys().treeSetValues().build();
  private final SetMultimap<TransactionId, PartialTransactions.Part> partsById =
      MultimapBuilder.hashKeys().linkedHashSetValues().build();
  private boolean isComplete = true;

  private record TransactionId(
      long clientId, long sequence, long commitTime, long startTimeMillis) {
    static TransactionId of(RecentParts.Part part) {
      return new TransactionId(
          part.getClientId(), part.getSequence(), part.getCommitTime(), part.getStartTimeMillis());
    }
  }

  private record Replica(int shard, int nodeId) {}

  PartialTransactionFinder(Scheduler scheduler, Transport transport, RecoveryPlan plan) {
    this.scheduler = scheduler;
    this.transport = transport;
    plan.groups().stream()
        .filter(group -> group.mayLoseData() && group.group() >= 0)
        .forEach(group -> survivorsByShard.put(group.group(), group.survivor()));
    if (survivorsByShard.isEmpty()) {
      return;
    }
    Map<Replica, CompletableFuture<Optional<RecentParts>>> responses = new LinkedHashMap<>();
    for (int shard = 0; shard < plan.shardMap().getGroupCount(); shard++) {
      Integer survivor = survivorsByShard.get(shard);
      for (int nodeId : survivor != null ? List.of(survivor) : plan.shardMap().getReplicas(shard)) {
        if (plan.answeringNodes().contains(nodeId)) {
          responses.put(
              new Replica(shard, nodeId), requestParts(shard, nodeId, survivorsByShard.keySet()));
        }
      }
    }
    Map<Integer, RecentParts> partsBySurvivingShard = readSurvivors();
    Set<Integer> answeringShards = new TreeSet<>(plan.listGroups(GroupRecovery.Action.RECREATE));
    responses.forEach((replica, response) ->
        scheduler
            .await(response)
            .ifPresent(parts -> {
              answeringShards.add(replica.shard());
              partsBySurvivingShard.forEach(
                  (shard, own) -> addParts(replica.shard(), parts, shard, own));
            }));
    partsBySurvivingShard.forEach(this::removeAppliedParts);
    isComplete &= answeringShards.size() == plan.shardMap().getGroupCount();
  }

  /**
   * Returns the transactions that the survivors lack now. Before the recovery, those can include
   * the end of their logs, which they apply only as leaders.
   */
  public PartialTransactions listTransactions() {
    readSurvivors().forEach(this::removeAppliedParts);
    return new PartialTransactions(
        missingShardsById.keySet().stream()
            .sorted(Comparator.comparingLong(TransactionId::commitTime))
            .map(id ->
                new PartialTransactions.Transaction(
                    id.startTimeMillis(),
                    new TreeSet<>(missingShardsById.get(id)),
                    List.copyOf(partsById.get(id))))
            .toList(),
        isComplete);
  }

  /**
   * Adds those {@code parts} of {@code shard} that the survivor of {@code riskShard} would still
   * list.
   */
  private void addParts(int shard, RecentParts parts, int riskShard, RecentParts survivorParts) {
    if (shard == riskShard) {
      return;
    }
    long forgottenTime = survivorParts.getEvictedTimesOrDefault(shard, 0);
    long lastTime =
        survivorParts.getPartsList().stream()
            .filter(part -> part.getPeerShardsList().contains(shard))
            .mapToLong(RecentParts.Part::getCommitTime)
            .max()
            .orElse(0);
    isComplete &= parts.getEvictedTimesOrDefault(riskShard, 0) <= lastTime;
    for (RecentParts.Part part : parts.getPartsList()) {
      if (part.getPeerShardsList().contains(riskShard) && part.getCommitTime() > forgottenTime) {
        missingShardsById.put(TransactionId.of(part), riskShard);
        partsById.put(
            TransactionId.of(part),
            new PartialTransactions.Part(
                shard,
                part.getTableId(),
                part.getRowCount(),
                List.copyOf(
                    Lists.transform(
                        CellReader.decodeKey(part.getFirstKey(), part.getKeyCellCount()),
                        Value::toString))));
      }
    }
  }

  private void removeAppliedParts(int shard, RecentParts survivorParts) {
    survivorParts
        .getPartsList()
        .forEach(part -> missingShardsById.remove(TransactionId.of(part), shard));
  }

  /** A shard without a survivor has no parts. */
  private Map<Integer, RecentParts> readSurvivors() {
    Map<Integer, CompletableFuture<Optional<RecentParts>>> responses = new TreeMap<>();
    survivorsByShard.forEach(
        (shard, nodeId) -> responses.put(shard, requestParts(shard, nodeId, Set.of())));
    return new TreeMap<>(
        Maps.transformValues(
            responses,
            response -> scheduler.await(response).orElse(RecentParts.getDefaultInstance())));
  }

  private CompletableFuture<Optional<RecentParts>> requestParts(
      int shard, int nodeId, Set<Integer> peerShards) {
    var request =
        RecentPartsRequest.newBuilder().setShard(shard).addAllPeerShards(peerShards).build();
    return transport
        .call(nodeId, LIST_RECENT_PARTS, request, CALL_TIMEOUT)
        .handle((parts, _) -> Optional.ofNullable(parts));
  }
}
