package dev.fdrepair.server.shard.index;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.shard.proto.ChangedShards;
import dev.fdrepair.server.shard.proto.EmptyParts;
import dev.fdrepair.server.shard.proto.GlobalIndexChanges;
import dev.fdrepair.server.shard.proto.GlobalIndexValues;
import dev.fdrepair.server.shard.state.ShardReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Fetches the values that a part of a global index lacks. One shard, the <em>summarizer</em>, asks
 * all others once per version for which parts they have any. So a commit costs two requests per
 * shard, and one for each pair of shards between which it has a value. A build likewise reads only
 * the shards that have values for its part.
 */
record PartUpdater(Scheduler scheduler, LeaderRouter router) {
  static final Method<GlobalIndexRequest, GlobalIndexValues> READ_VALUES =
      Method.of(
              "globalIndex.readValues",
              Role.NODE,
              GlobalIndexRequest.parser(),
              GlobalIndexValues.parser())
          .withTrafficClass(TrafficClass.BULK);
  static final Method<GlobalIndexRequest, GlobalIndexChanges> READ_CHANGES =
      Method.of(
          "globalIndex.readChanges",
          Role.NODE,
          GlobalIndexRequest.parser(),
          GlobalIndexChanges.parser());
  static final Method<GlobalIndexRequest, ChangedShards> LIST_CHANGED_SHARDS =
      Method.of(
          "globalIndex.listChangedShards",
          Role.NODE,
          GlobalIndexRequest.parser(),
          ChangedShards.parser());
  static final Method<GlobalIndexRequest, EmptyParts> READ_EMPTY_PARTS =
      Method.of(
              "globalIndex.readEmptyParts",
              Role.NODE,
              GlobalIndexRequest.parser(),
              EmptyParts.parser())
          .withTrafficClass(TrafficClass.BULK);
  static final Method<GlobalIndexRequest, ChangedShards> LIST_SOURCE_SHARDS =
      Method.of(
              "globalIndex.listSourceShards",
              Role.NODE,
              GlobalIndexRequest.parser(),
              ChangedShards.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final int SUMMARIZER_SHARD = 0;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_CONCURRENT_BUILD_READS = 16;
  private static final int MAX_CONCURRENT_UPDATE_READS = 128;

  /** The changes of each shard up to {@code version}. */
  record Summary(long version, List<GlobalIndexChanges> changesByShard) {
    ChangedShards listChangedShards(int part, long knownVersion) {
      ChangedShards.Builder changed = ChangedShards.newBuilder().setTableVersion(version);
      for (int shard = 0; shard < changesByShard.size(); shard++) {
        byte count = changesByShard.get(shard).getUnchangedVersionCounts().byteAt(part);
        if (Byte.toUnsignedInt(count) < version - knownVersion) {
          changed.addShards(shard);
        }
      }
      return changed.build();
    }
  }

  /** Returns the shards that a new {@code part} must read. */
  static ChangedShards listSourceShards(List<EmptyParts> emptyPartsByShard, int part) {
    ChangedShards.Builder sources = ChangedShards.newBuilder().setTableVersion(Long.MAX_VALUE);
    for (int shard = 0; shard < emptyPartsByShard.size(); shard++) {
      long version = emptyPartsByShard.get(shard).getTableVersion();
      ByteString bitmap = emptyPartsByShard.get(shard).getBitmap();
      if (part / Byte.SIZE < bitmap.size()
          && (bitmap.byteAt(part / Byte.SIZE) & (1 << (part % Byte.SIZE))) != 0) {
        sources
            .setTableVersion(Math.min(sources.getTableVersion(), version))
            .setFirstVersion(Math.max(sources.getFirstVersion(), version));
      } else {
        sources.addShards(shard);
      }
    }
    return sources.build();
  }

  /** Asks every shard of the index that {@code cause} names. */
  CompletableFuture<List<EmptyParts>> fetchEmptyParts(GlobalIndexRequest cause, int partCount) {
    return callShards(
        IntStream.range(0, partCount).boxed().toList(), READ_EMPTY_PARTS, createRequest(cause));
  }

  /** {@code cause} names the index, and {@code version} has been committed. */
  CompletableFuture<Summary> fetchSummary(GlobalIndexRequest cause, int partCount, long version) {
    GlobalIndexRequest.Builder request = createRequest(cause).setKnownVersion(version);
    return callShards(IntStream.range(0, partCount).boxed().toList(), READ_CHANGES, request)
        .thenApply(changes -> new Summary(version, changes));
  }

  /**
   * Blocks until {@code part}, which belongs to the shard of {@code cause}, has a current version.
   */
  void updatePart(
      GlobalIndexPart part, GlobalIndexRequest cause, int partCount, MemoryAccount memory) {
    GlobalIndexRequest.Builder request = createRequest(cause);
    part.getLastVersion().ifPresent(request::setKnownVersion);
    List<Integer> shards;
    long lastVersion = Long.MAX_VALUE;
    long firstVersion = 0;
    if (request.hasKnownVersion() || Release.getActiveVersion().listsEmptyIndexParts()) {
      var method = request.hasKnownVersion() ? LIST_CHANGED_SHARDS : LIST_SOURCE_SHARDS;
      ChangedShards changed =
          scheduler.await(callShards(List.of(SUMMARIZER_SHARD), method, request)).getFirst();
      shards = new ArrayList<>(changed.getShardsList());
      firstVersion = changed.getFirstVersion();
      lastVersion = changed.getTableVersion();
    } else {
      shards = new ArrayList<>(IntStream.range(0, partCount).boxed().toList());
    }
    // The parts then ask different shards at any time.
    Collections.rotate(shards, -cause.getShard());
    Map<Integer, int[]> fingerprintsByShard = new HashMap<>();
    for (List<Integer> batch :
        Lists.partition(
            shards,
            request.hasKnownVersion() ? MAX_CONCURRENT_UPDATE_READS : MAX_CONCURRENT_BUILD_READS)) {
      List<GlobalIndexValues> responses = scheduler.await(callShards(batch, READ_VALUES, request));
      for (int index = 0; index < batch.size(); index++) {
        GlobalIndexValues values = responses.get(index);
        memory.reserveBytes((long) Integer.BYTES * values.getFingerprintsCount());
        fingerprintsByShard.put(batch.get(index), Ints.toArray(values.getFingerprintsList()));
        firstVersion = Math.max(firstVersion, values.getFirstVersion());
        lastVersion = Math.min(lastVersion, values.getTableVersion());
      }
    }
    part.addShardValues(fingerprintsByShard, firstVersion, lastVersion, memory);
  }

  private static GlobalIndexRequest.Builder createRequest(GlobalIndexRequest cause) {
    return GlobalIndexRequest.newBuilder()
        .setView(ShardReplica.selectLiveTable(cause.getView().getTableId()))
        .setKey(cause.getKey())
        .setSourceShard(cause.getShard());
  }

  private <R extends MessageLite> CompletableFuture<List<R>> callShards(
      List<Integer> shards,
      Method<GlobalIndexRequest, R> method,
      GlobalIndexRequest.Builder request) {
    return Futures.collectResults(
        shards.stream()
            .map(shard ->
                router.callLeader(shard, method, request.setShard(shard).build(), READ_TIMEOUT))
            .toList());
  }
}
