package dev.fdrepair.server.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.KeySpellingCheck;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.SpellingDifferences;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.ComparedKey;
import dev.fdrepair.client.load.proto.KeyCheckRequest;
import dev.fdrepair.client.load.proto.KeyCheckResponse;
import dev.fdrepair.client.load.proto.SpellingDifference;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.KeySpellings;
import dev.fdrepair.storage.CanonicalKeyIndex;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the keys of all shards that are spellings of each other, within one shard's share of the
 * hashes of {@link CanonicalKeyIndex}. It fetches a bounded range of hashes at a time, and then
 * only the keys whose hash is repeated. One task owns it.
 */
final class KeySpellingJoin {
  private static final long HASHES_PER_RANGE = 1 << 16;
  private static final int HASHES_PER_KEY_READ = 2_048;
  private static final long RESERVED_BYTES = 4 << 20;

  private final LoadContext context;
  private final AttemptId id;
  private final MemoryAccount memory;
  private final SpellingDifferences differences = new SpellingDifferences();

  KeySpellingJoin(LoadContext context, AttemptId id, MemoryAccount memory) {
    this.context = context;
    this.id = id;
    this.memory = memory;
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
    long[] hashes =
        shards.stream()
            .flatMap(shard -> shard.getHashesList().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    List<Long> repeatedHashes =
        IntStream.range(1, hashes.length)
            .filter(index -> hashes[index] == hashes[index - 1])
            .mapToObj(index -> hashes[index])
            .distinct()
            .toList();
    for (List<Long> batch : Lists.partition(repeatedHashes, HASHES_PER_KEY_READ)) {
      compareKeys(shards, new LongOpenHashSet(batch));
    }
  }

  private void compareKeys(List<KeyCheckResponse> shards, LongSet hashes) {
    List<CompletableFuture<KeyCheckResponse>> responses = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Long> shardHashes =
          shards.get(shard).getHashesList().stream()
              .filter(hash -> hashes.contains(hash.longValue()))
              .distinct()
              .toList();
      if (!shardHashes.isEmpty()) {
        KeyCheckRequest.Builder request = KeyCheckRequest.newBuilder();
        request.getKeyHashesBuilder().addAllHashes(shardHashes);
        responses.add(readIndex(shard, request));
      }
    }
    ListMultimap<List<Value>, ComparedKey> keysByValue =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (KeyCheckResponse response : context.calls().awaitAll(responses)) {
      for (ComparedKey key : response.getKeysList()) {
        keysByValue.put(
            key.getCellsList().stream()
                .map(cell -> KeySpellings.canonicalizeCell(Value.wrap(cell.toByteArray())))
                .toList(),
            key);
      }
    }
    for (List<ComparedKey> spellings : Multimaps.asMap(keysByValue).values()) {
      for (int index = 1; index < spellings.size(); index++) {
        for (ComparedKey earlier : spellings.subList(0, index)) {
          differences.addDifference(comparePair(earlier, spellings.get(index)));
        }
      }
    }
  }

  private static SpellingDifference comparePair(ComparedKey first, ComparedKey second) {
    ComparedKey stored = first.getStored() ? first : second;
    ComparedKey inserted = first.getStored() ? second : first;
    int keyIndex = 0;
    while (stored.getCells(keyIndex).equals(inserted.getCells(keyIndex))) {
      keyIndex++;
    }
    String storedText = stored.getCells(keyIndex).toStringUtf8();
    String insertedText = inserted.getCells(keyIndex).toStringUtf8();
    SpellingDifference.Builder difference =
        SpellingDifference.newBuilder()
            .setKeyIndex(keyIndex)
            .setKind(classifyDifference(storedText, insertedText));
    if (inserted.getStored() || stored.getLoaded()) {
      return difference.setDistinctPairCount(1).build();
    }
    return difference
        .setConflictCount(1)
        .setStoredKey(stored)
        .setInsertedKey(inserted)
        .setMaxInsertedCounter(
            insertedText.length() > storedText.length()
                ? KeySpellings.parseCounter(insertedText)
                : Long.MAX_VALUE)
        .build();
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
