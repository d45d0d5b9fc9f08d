package dev.fdrepair.server.load;

import dev.fdrepair.client.load.KeyColumnSummaries;
import dev.fdrepair.client.load.KeySpellingCheck;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.KeyCheckRequest;
import dev.fdrepair.client.load.proto.KeyCheckResponse;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.CanonicalKeyIndex;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a {@link KeySpellingCheck}. It reads only replicated state, so a new leader
 * can take it over at any step. Thread-safe; the index is confined to {@code executor}.
 */
final class ShardKeyCheck {
  private static final int MAX_ATTEMPTS = 8;

  private final LoadContext context;
  private final AttemptId id;
  private final int attempt;
  private final int keyColumnCount;
  private final Executor executor;
  private final MemoryAccount memory;
  private final CanonicalKeyIndex index;
  private final CompletableFuture<KeyCheckResponse> summary;
  private @Nullable CompletableFuture<KeyCheckResponse> join;
  private boolean joinsStoredKeys;
  private volatile boolean isCancelled;

  ShardKeyCheck(LoadContext context, AttemptId id, TableStore store, int attempt) {
    this.context = context;
    this.id = id;
    this.attempt = attempt;
    executor = context.getScheduler().createBackgroundExecutor("load-key-index");
    memory = context.memory().openAccount(MemoryPool.LOADS);
    index = new CanonicalKeyIndex(store);
    keyColumnCount = store.getFiles().getSchema().keyColumns().size();
    summary = CompletableFuture.supplyAsync(this::buildIndex, executor);
  }

  /** Returns this check, or its replacement if it has failed and a retry can succeed. */
  synchronized ShardKeyCheck restartIfFailed(TableStore store) {
    CompletableFuture<KeyCheckResponse> step =
        join == null || summary.isCompletedExceptionally() ? summary : join;
    if (!step.isCompletedExceptionally()) {
      return this;
    }
    ErrorCode code = FdRepairException.from(step.exceptionNow()).getCode();
    if (!code.isRetryable() || attempt == MAX_ATTEMPTS) {
      return this;
    }
    if (!summary.isCompletedExceptionally() && code == ErrorCode.OVERLOADED) {
      // The index is intact, and other shards are reading it.
      join = null;
      return this;
    }
    cancel();
    return new ShardKeyCheck(
        context, id, store, code == ErrorCode.OVERLOADED ? attempt : attempt + 1);
  }

  /** Starts the step of {@code request} unless it has started, and polls it. */
  synchronized CompletableFuture<KeyCheckResponse> pollStep(KeyCheckRequest request) {
    if (request.hasJoinedKeyCount()) {
      if (join == null || (request.getJoinsStoredKeys() && !joinsStoredKeys)) {
        joinsStoredKeys = request.getJoinsStoredKeys();
        join = context.getScheduler().startBackgroundTask("load-key-join", () -> joinKeys(request));
      }
      return pollResult(join);
    }
    if (!request.hasHashRange() && !request.hasKeyHashes()) {
      return pollResult(summary);
    }
    return summary.isDone()
        ? summary.thenApplyAsync(_ -> readIndex(request), executor)
        : pollResult(summary).thenApply(_ -> KeyCheckResponse.getDefaultInstance());
  }

  void cancel() {
    isCancelled = true;
    memory.revoke(createCancellation());
    executor.execute(index::close);
  }

  private CompletableFuture<KeyCheckResponse> pollResult(
      CompletableFuture<KeyCheckResponse> result) {
    return LongPoll.awaitResult(
        context.getScheduler(), result, KeyCheckResponse::getDefaultInstance);
  }

  private KeyCheckResponse buildIndex() {
    KeyCheckResponse.Builder response = KeyCheckResponse.newBuilder().setDone(true);
    for (int keyIndex = 0; keyIndex < keyColumnCount; keyIndex++) {
      response.addStoredColumnsBuilder();
      response.addLoadedColumnsBuilder();
    }
    try (MemoryAccount buildMemory = memory.openChild()) {
      index.addKeys(
          id.getOperationId(),
          buildMemory,
          (isLoaded, keyIndex, cell, rowCount) ->
              KeyColumnSummaries.addCell(
                  isLoaded
                      ? response.getLoadedColumnsBuilder(keyIndex)
                      : response.getStoredColumnsBuilder(keyIndex),
                  cell,
                  rowCount));
    }
    return response
        .setStoredKeyCount(index.getStoredKeyCount())
        .setInsertedKeyCount(index.getInsertedKeyCount())
        .build();
  }

  private KeyCheckResponse joinKeys(KeyCheckRequest request) {
    try (MemoryAccount joinMemory = memory.openChild()) {
      return KeyCheckResponse.newBuilder()
          .setDone(true)
          .addAllDifferences(
              new KeySpellingJoin(context, id, joinMemory, request)
                  .findDifferences(request.getShard(), request.getJoinedKeyCount()))
          .build();
    }
  }

  private KeyCheckResponse readIndex(KeyCheckRequest request) {
    if (isCancelled) {
      throw createCancellation();
    }
    KeyCheckResponse.Builder response = KeyCheckResponse.newBuilder().setDone(true);
    if (request.hasHashRange()) {
      long firstHash = request.getHashRange().getFirstHash();
      long endHash = request.getHashRange().getEndHash();
      response
          .addAllStoredHashes(index.readHashes(firstHash, endHash, /* isInserted= */ false))
          .addAllInsertedHashes(index.readHashes(firstHash, endHash, /* isInserted= */ true));
    }
    for (CanonicalKeyIndex.IndexedKey key :
        index.readKeys(request.getKeyHashes().getHashesList())) {
      response
          .addKeysBuilder()
          .addAllCells(KeySpellingJoin.encodeKey(key.cells()))
          .setShard(request.getShard())
          .setStored(key.isStored())
          .setLoaded(key.isLoaded());
    }
    return response.build();
  }

  private static FdRepairException createCancellation() {
    return new FdRepairException(ErrorCode.UNAVAILABLE, "the key check of the load was cancelled");
  }
}
