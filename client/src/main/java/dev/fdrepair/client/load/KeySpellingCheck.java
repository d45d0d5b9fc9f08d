package dev.fdrepair.client.load;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.ComparedKey;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.KeyCheckRequest;
import dev.fdrepair.client.load.proto.KeyCheckResponse;
import dev.fdrepair.client.load.proto.KeyColumnSummary;
import dev.fdrepair.client.load.proto.SpellingDifference;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.KeyNotation;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Refuses a staged load that would insert another spelling of a stored key, such as {@code 7}
 * beside {@code 007}. Unless one {@link KeyNotation} covers all keys, the shards index their keys
 * by value, and each then joins a share of all indexes.
 *
 * @param keyLocator returns the location of an inserted key in the input
 */
public record KeySpellingCheck(
    NodeCalls calls,
    ControllerClient controller,
    AttemptId id,
    Schema schema,
    String headerLocation,
    Function<ComparedKey, String> keyLocator) {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Applies if the table and the load each have a pair of spellings. Two random parts of one table
   * have on average at most as many pairs between them as within them.
   */
  private static final int MAX_CONFLICTS_PER_PAIR = 4;

  /** Polls the leader of the request's shard until the step is done. */
  public static CompletableFuture<KeyCheckResponse> runStep(
      ControllerClient controller,
      Method<KeyCheckRequest, KeyCheckResponse> method,
      KeyCheckRequest request) {
    return NodeCalls.pollUntil(
        () ->
            controller.getRouter().callLeader(request.getShard(), method, request, LEADER_TIMEOUT),
        KeyCheckResponse::getDone);
  }

  /** Throws INVALID_INPUT, or returns a notice for each kind of spelling that it has accepted. */
  List<String> checkKeys(Collection<FinishShardResponse> stagedShards) {
    var notation = new KeyNotation(schema.keyColumns().size());
    stagedShards.forEach(shard -> notation.addBounds(shard.getKeyNotationBoundsList()));
    if (notation.isUniform()) {
      return List.of();
    }
    List<KeyCheckResponse> summaries = runOnAllShards(KeyCheckRequest.newBuilder());
    long storedCount = summaries.stream().mapToLong(KeyCheckResponse::getStoredKeyCount).sum();
    long insertedCount = summaries.stream().mapToLong(KeyCheckResponse::getInsertedKeyCount).sum();
    if (storedCount == 0 || insertedCount == 0) {
      return List.of();
    }
    List<KeyColumnSummary> stored = mergeColumns(summaries, KeyCheckResponse::getStoredColumnsList);
    List<KeyColumnSummary> loaded = mergeColumns(summaries, KeyCheckResponse::getLoadedColumnsList);
    var differences = new SpellingDifferences();
    KeyCheckRequest.Builder join =
        KeyCheckRequest.newBuilder()
            .setJoinedKeyCount(storedCount + insertedCount)
            .addAllStoredColumns(stored)
            .addAllLoadedColumns(loaded);
    runJoin(join, differences);
    if (differences.toList().stream()
        .anyMatch(difference -> isRefused(difference, stored, loaded))) {
      // Pairs of stored keys can only justify conflicts.
      runJoin(join.setJoinsStoredKeys(true), differences);
    }
    List<String> notices = new ArrayList<>();
    for (SpellingDifference difference : differences.toList()) {
      if (isRefused(difference, stored, loaded)) {
        throw createRefusal(difference);
      }
      if (difference.getConflictCount() > 0) {
        notices.add(
            "inserted '%s' beside the stored '%s', because the key column \"%s\" %s (%d in all)"
                .formatted(
                    formatKey(difference.getInsertedKey()),
                    formatKey(difference.getStoredKey()),
                    getKeyColumnName(difference.getKeyIndex()),
                    difference.getKind() == SpellingDifference.Kind.UNLIKELY_DATE
                        ? "suggests that they differ, but they could be one date"
                        : "distinguishes such texts",
                    difference.getConflictCount()));
      }
    }
    for (int keyIndex = 0; keyIndex < stored.size(); keyIndex++) {
      checkColumnFormat(keyIndex, stored.get(keyIndex), loaded.get(keyIndex));
    }
    return notices;
  }

  private void runJoin(KeyCheckRequest.Builder request, SpellingDifferences differences) {
    runOnAllShards(request)
        .forEach(shard -> shard.getDifferencesList().forEach(differences::addDifference));
  }

  /** A few accidental pairs in a table must not let a feed duplicate all of its rows. */
  private static boolean isRefused(
      SpellingDifference difference,
      List<KeyColumnSummary> storedColumns,
      List<KeyColumnSummary> loadedColumns) {
    KeyColumnSummary stored = storedColumns.get(difference.getKeyIndex());
    KeyColumnSummary loaded = loadedColumns.get(difference.getKeyIndex());
    if (difference.getConflictCount() == 0
        || difference.getKind() == SpellingDifference.Kind.UNLIKELY_DATE
        || continuesCounters(difference, stored, loaded)) {
      return false;
    }
    int factor =
        difference.getHasStoredPair() && difference.getHasLoadedPair() ? MAX_CONFLICTS_PER_PAIR : 1;
    return difference.getConflictCount() > factor * difference.getDistinctPairCount()
        || difference.getConflictingCellPairsCount()
            > factor * difference.getDistinctCellPairsCount();
  }

  private static boolean continuesCounters(
      SpellingDifference difference, KeyColumnSummary stored, KeyColumnSummary loaded) {
    return difference.getKind() == SpellingDifference.Kind.COUNTER
        && (KeyColumnSummaries.keepsTrailingZeros(stored, loaded)
            || !difference.getInsertsShorterText())
        && difference.getMaxCounter()
            <= KeyColumnSummaries.computeCounterLimit(
                stored, loaded, difference.getDistinctPairCount() > 0);
  }

  private FdRepairException createRefusal(SpellingDifference difference) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        ("%s: the table has '%s' in the key column \"%s\", but this input writes it as '%s', which would be another row (%d in all)%s;"
                + " write the keys as the table does, or if the rows are different, load both spellings together or insert the new ones with `put` or INSERT")
            .formatted(
                keyLocator.apply(difference.getInsertedKey()),
                formatKey(difference.getStoredKey()),
                schema.keyColumns().stream().map(schema::getColumnName).collect(joining(",")),
                formatKey(difference.getInsertedKey()),
                difference.getConflictCount(),
                difference.getKind() == SpellingDifference.Kind.AMBIGUOUS_DATE
                    ? ", although both can be one date"
                    : ""));
  }

  private void checkColumnFormat(int keyIndex, KeyColumnSummary stored, KeyColumnSummary loaded) {
    boolean hasDates =
        KeyColumnSummaries.reformatsIsoDates(stored, loaded)
            || KeyColumnSummaries.reformatsIsoDates(loaded, stored);
    if (hasDates
        || KeyColumnSummaries.addsZeroFraction(stored, loaded)
        || KeyColumnSummaries.addsZeroFraction(loaded, stored)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          ("%s: the table has %s like %s in the key column \"%s\", but this input writes them"
                  + " like %s, which makes them other keys; write them as the table does")
              .formatted(
                  headerLocation,
                  hasDates ? "dates" : "integers",
                  stored.getQuotedExample(),
                  getKeyColumnName(keyIndex),
                  loaded.getQuotedExample()));
    }
  }

  private List<KeyColumnSummary> mergeColumns(
      List<KeyCheckResponse> shards,
      Function<KeyCheckResponse, List<KeyColumnSummary>> columnGetter) {
    return IntStream.range(0, schema.keyColumns().size())
        .mapToObj(keyIndex ->
            shards.stream()
                .map(shard -> columnGetter.apply(shard).get(keyIndex))
                .reduce(KeyColumnSummaries::mergeSummaries)
                .orElseThrow())
        .toList();
  }

  private List<KeyCheckResponse> runOnAllShards(KeyCheckRequest.Builder request) {
    return calls.awaitAll(
        IntStream.range(0, controller.getShardMap().getShardCount())
            .mapToObj(shard ->
                runStep(
                    controller, LoadMethods.CHECK_KEYS, request.setId(id).setShard(shard).build()))
            .toList());
  }

  private String getKeyColumnName(int keyIndex) {
    return schema.getColumnName(schema.keyColumns().get(keyIndex));
  }

  private static String formatKey(ComparedKey key) {
    return key.getCellsList().stream().map(ByteString::toStringUtf8).collect(joining(","));
  }
}
