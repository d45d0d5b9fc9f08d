package dev.fdrepair.server.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.DateKeyComparison;
import dev.fdrepair.client.load.KeySpellingCheck;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.SpellingDifferences;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.ComparedKey;
import dev.fdrepair.client.load.proto.KeyCheckRequest;
import dev.fdrepair.client.load.proto.KeyCheckResponse;
import dev.fdrepair.client.load.proto.SpellingDifference;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.KeyDate;
import dev.fdrepair.core.table.KeySpellings;
import dev.fdrepair.storage.load.CanonicalKeyIndex;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of all shards that are spellings of each other, within one shard's share of the
 * hashes of {@link CanonicalKeyIndex}. It fetches a bounded range of hashes at a time, and then
 * only the keys whose hash is repeated. One task owns it.
 */
final class KeySpellingJoin {
  private static final long HASHES_PER_RANGE = 1 << 16;
  private static final long BYTES_PER_KEY_READ = 2 << 20;

  /** The heap for an abbreviated cell and its copies in messages. */
  private static final long BYTES_PER_CELL = 1 << 10;

  private static final long RESERVED_BYTES = 4 << 20;

  private final LoadContext context;
  private final AttemptId id;
  private final MemoryAccount memory;
  private final long bytesPerKey;
  private final boolean joinsStoredKeys;
  private final List<DateKeyComparison> dateComparisons;
  private final SpellingDifferences differences = new SpellingDifferences();

  private record ParsedKey(
      ComparedKey message,
      List<Value> cells,
      List<Value> canonicalCells,
      List<Optional<KeyDate>> dates) {}

  KeySpellingJoin(
      LoadContext context, AttemptId id, MemoryAccount memory, KeyCheckRequest request) {
    this.context = context;
    this.id = id;
    this.memory = memory;
    joinsStoredKeys = request.getJoinsStoredKeys();
    dateComparisons =
        IntStream.range(0, request.getStoredColumnsCount())
            .mapToObj(keyIndex ->
                new DateKeyComparison(
                    request.getStoredColumns(keyIndex), request.getLoadedColumns(keyIndex)))
            .toList();
    bytesPerKey = BYTES_PER_CELL * dateComparisons.size();
  }

  static List<ByteString> encodeKey(List<Value> key) {
    return key.stream().map(cell -> ByteString.copyFrom(cell.getBytes())).toList();
  }

  /** {@code keyCount} is the number of indexed keys of all shards. */
  List<SpellingDifference> findDifferences(int shard, long keyCount) {
    long shareWidth = Math.ceilDiv(CanonicalKeyIndex.HASH_LIMIT, context.getShardCount());
    long rangeWidth = Math.ceilDiv(CanonicalKeyIndex.HASH_LIMIT, 1 + keyCount / HASHES_PER_RANGE);
    long endHash = (shard + 1) * shareWidth;
    for (long firstHash = shard * shareWidth; firstHash < endHash; firstHash += rangeWidth) {
      // This also ends a join whose account has been revoked.
      memory.resizeTo(RESERVED_BYTES);
      joinRange(firstHash, Math.min(endHash, firstHash + rangeWidth));
    }
    return differences.toList();
  }

  private void joinRange(long firstHash, long endHash) {
    KeyCheckRequest.Builder request = KeyCheckRequest.newBuilder();
    request.getHashRangeBuilder().setFirstHash(firstHash).setEndHash(endHash);
    List<KeyCheckResponse> shards =
        context
            .calls()
            .awaitAll(
                IntStream.range(0, context.getShardCount())
                    .mapToObj(shard -> readIndex(shard, request))
                    .toList());
    List<long[]> hashesByShard =
        shards.stream()
            .map(shard ->
                Longs.concat(
                    Longs.toArray(shard.getStoredHashesList()),
                    Longs.toArray(shard.getInsertedHashesList())))
            .toList();
    long[] hashes = hashesByShard.stream().flatMapToLong(Arrays::stream).sorted().toArray();
    long[] insertedHashes =
        shards.stream()
            .flatMap(shard -> shard.getInsertedHashesList().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    LongSet batch = new LongOpenHashSet();
    long batchBytes = 0;
    int end = 0;
    while (end < hashes.length) {
      int start = end;
      while (end < hashes.length && hashes[end] == hashes[start]) {
        end++;
      }
      if (end - start > 1
          && joinsStoredKeys == (Arrays.binarySearch(insertedHashes, hashes[start]) < 0)) {
        batch.add(hashes[start]);
        batchBytes += (end - start) * bytesPerKey;
      }
      if (batchBytes >= BYTES_PER_KEY_READ || (end == hashes.length && batchBytes > 0)) {
        // The keys of one hash are read together, however many they are.
        memory.resizeTo(Math.max(RESERVED_BYTES, batchBytes));
        compareKeys(hashesByShard, batch);
        batch.clear();
        batchBytes = 0;
      }
    }
  }

  private void compareKeys(List<long[]> hashesByShard, LongSet hashes) {
    List<CompletableFuture<KeyCheckResponse>> responses = new ArrayList<>();
    for (int shard = 0; shard < hashesByShard.size(); shard++) {
      List<Long> shardHashes =
          Arrays.stream(hashesByShard.get(shard))
              .filter(hashes::contains)
              .distinct()
              .boxed()
              .toList();
      if (!shardHashes.isEmpty()) {
        KeyCheckRequest.Builder request = KeyCheckRequest.newBuilder();
        request.getKeyHashesBuilder().addAllHashes(shardHashes);
        responses.add(readIndex(shard, request));
      }
    }
    ListMultimap<List<Long>, ComparedKey> keysByHashes =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (KeyCheckResponse response : context.calls().awaitAll(responses)) {
      for (ComparedKey key : response.getKeysList()) {
        keysByHashes.put(decodeKey(key).stream().map(KeySpellings::hashCell).toList(), key);
      }
    }
    for (List<ComparedKey> keys : Multimaps.asMap(keysByHashes).values()) {
      keys.sort(Comparator.comparing(key -> !key.getStored()));
      List<ParsedKey> spellings = keys.stream().map(KeySpellingJoin::parseKey).toList();
      for (int index = 1; index < spellings.size(); index++) {
        for (ParsedKey earlier : spellings.subList(0, index)) {
          comparePair(earlier, spellings.get(index));
        }
      }
    }
  }

  private static List<Value> decodeKey(ComparedKey key) {
    return key.getCellsList().stream().map(cell -> Value.wrap(cell.toByteArray())).toList();
  }

  private static ParsedKey parseKey(ComparedKey key) {
    List<Value> cells = decodeKey(key);
    return new ParsedKey(
        key,
        cells,
        cells.stream().map(KeySpellings::canonicalizeCell).toList(),
        cells.stream().map(cell -> Optional.ofNullable(KeyDate.parseCell(cell))).toList());
  }

  /** If only one of the keys is stored, it is {@code first}. */
  private void comparePair(ParsedKey first, ParsedKey second) {
    List<SpellingDifference> columns = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < first.cells.size(); keyIndex++) {
      if (!first.cells.get(keyIndex).equals(second.cells.get(keyIndex))) {
        SpellingDifference.Kind kind = compareCells(first, second, keyIndex);
        if (kind == null) {
          return;
        }
        columns.add(describePair(first.message, second.message, keyIndex, kind));
      }
    }
    List<SpellingDifference> unlikelyDates =
        columns.stream()
            .filter(column -> column.getKind() == SpellingDifference.Kind.UNLIKELY_DATE)
            .toList();
    (unlikelyDates.isEmpty() ? columns : unlikelyDates).forEach(differences::addDifference);
  }

  /** Returns null if the cells at {@code keyIndex} have different values. */
  private SpellingDifference.@Nullable Kind compareCells(
      ParsedKey first, ParsedKey second, int keyIndex) {
    if (first.canonicalCells.get(keyIndex).equals(second.canonicalCells.get(keyIndex))) {
      return classifyDifference(
          first.cells.get(keyIndex).toString(), second.cells.get(keyIndex).toString());
    }
    Optional<KeyDate> firstDate = first.dates.get(keyIndex);
    Optional<KeyDate> secondDate = second.dates.get(keyIndex);
    return firstDate.isEmpty() || secondDate.isEmpty()
        ? null
        : dateComparisons
            .get(keyIndex)
            .compareDates(
                firstDate.get(),
                first.message.getStored(),
                secondDate.get(),
                second.message.getStored());
  }

  private static SpellingDifference describePair(
      ComparedKey first, ComparedKey second, int keyIndex, SpellingDifference.Kind kind) {
    String firstText = first.getCells(keyIndex).toStringUtf8();
    String secondText = second.getCells(keyIndex).toStringUtf8();
    long cellPairHash = hashText(first.getCells(keyIndex)) + hashText(second.getCells(keyIndex));
    SpellingDifference.Builder difference =
        SpellingDifference.newBuilder().setKeyIndex(keyIndex).setKind(kind);
    if (second.getStored() || first.getLoaded()) {
      return difference
          .setDistinctPairCount(1)
          .addDistinctCellPairs(cellPairHash)
          .setHasStoredPair(second.getStored())
          .setHasLoadedPair(first.getLoaded() && second.getLoaded())
          .build();
    }
    return difference
        .setConflictCount(1)
        .addConflictingCellPairs(cellPairHash)
        .setStoredKey(first)
        .setInsertedKey(second)
        .setMaxCounter(
            Math.max(KeySpellings.parseCounter(firstText), KeySpellings.parseCounter(secondText)))
        .setInsertsShorterText(secondText.length() < firstText.length())
        .build();
  }

  private static long hashText(ByteString cell) {
    return Hashes.hashStable(cell.toByteArray(), 0, cell.size());
  }

  private static SpellingDifference.Kind classifyDifference(String first, String second) {
    CharMatcher zero = CharMatcher.is('0');
    if (zero.trimLeadingFrom(first).equals(zero.trimLeadingFrom(second))) {
      return SpellingDifference.Kind.LEADING_ZEROS;
    }
    return KeySpellings.parseCounter(first) > 0
            && KeySpellings.parseCounter(second) > 0
            && zero.trimTrailingFrom(first).equals(zero.trimTrailingFrom(second))
        ? SpellingDifference.Kind.COUNTER
        : SpellingDifference.Kind.OTHER;
  }

  private CompletableFuture<KeyCheckResponse> readIndex(
      int shard, KeyCheckRequest.Builder request) {
    return KeySpellingCheck.runStep(
        context.controller(),
        LoadMethods.READ_KEY_INDEX,
        request.setId(id).setShard(shard).build());
  }
}
