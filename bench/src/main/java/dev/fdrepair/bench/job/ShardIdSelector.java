package dev.fdrepair.bench.job;

import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.Hashes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;

/**
 * Selects the decimal ids that {@link Partitioner} maps to one shard.
 *
 * <p>Every shard hashes every id of the table, which with 800 shards takes longer than generating
 * its rows. So this class specializes the partition hash, komihash 5.0, for consecutive numbers of
 * up to 15 digits, which it keeps in two registers.
 */
final class ShardIdSelector {
  private static final long PI_WORD_1 = 0x243F6A8885A308D3L;
  private static final long PI_WORD_5 = 0x452821E638D01377L;
  private static final long HIGH_SEED = PI_WORD_5 + Math.unsignedMultiplyHigh(PI_WORD_1, PI_WORD_5);

  @SuppressWarnings("ConstantOverflow") // The low half of the product.
  private static final long LOW_SEED = HIGH_SEED ^ (PI_WORD_1 * PI_WORD_5);

  /** The ids of a run differ only in their last two digits. */
  private static final int RUN_LENGTH = 100;

  private ShardIdSelector() {}

  /** Returns the ids in {@code [fromId, toId)} that belong to {@code shard}, in ascending order. */
  static long[] selectIds(long fromId, long toId, int shard, int shardCount) {
    LongStream.Builder ids = LongStream.builder();
    for (long id = fromId; id < toId; ) {
      int runLength = id < RUN_LENGTH ? 10 : RUN_LENGTH;
      long firstId = id - id % runLength;
      byte[] digits = Long.toString(firstId).getBytes(StandardCharsets.UTF_8);
      ByteBuffer padded =
          ByteBuffer.allocate(2 * Long.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(digits)
              .put((byte) 1);
      long lowWord = padded.getLong(0);
      long highWord = padded.getLong(Long.BYTES);
      long lowOne = getDigitUnit(digits.length - 1);
      long highOne = getDigitUnit(digits.length - 1 - Long.BYTES);
      long lowTen = getDigitUnit(digits.length - 2);
      long highTen = getDigitUnit(digits.length - 2 - Long.BYTES);
      for (int tens = 0; tens < runLength / 10; tens++) {
        for (int ones = 0; ones < 10; ones++) {
          long hash =
              hashWords(
                  lowWord + tens * lowTen + ones * lowOne,
                  highWord + tens * highTen + ones * highOne);
          if (Hashes.getBucket(hash, shardCount) == shard) {
            ids.add(firstId + 10L * tens + ones);
          }
        }
      }
      id = firstId + runLength;
    }
    return ids.build().filter(id -> id >= fromId && id < toId).toArray();
  }

  /** Returns the word whose byte {@code byteIndex} is 1, or 0 if the word has no such byte. */
  private static long getDigitUnit(int byteIndex) {
    return byteIndex >= 0 && byteIndex < Long.BYTES ? 1L << (Byte.SIZE * byteIndex) : 0;
  }

  private static long hashWords(long lowWord, long highWord) {
    long left = LOW_SEED ^ lowWord;
    long right = HIGH_SEED ^ highWord;
    long high = HIGH_SEED + Math.unsignedMultiplyHigh(left, right);
    long low = high ^ (left * right);
    return (high + Math.unsignedMultiplyHigh(low, high)) ^ (low * high);
  }
}
