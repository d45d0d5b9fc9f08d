package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the cells of one column as self-delimiting bit strings. All workers build it from the
 * same arguments, so two cells are equal exactly if their encodings are. Nothing decodes a cell.
 * Immutable.
 *
 * <p>A cell starts with the Huffman code of a tag:
 *
 * <pre>
 * tag             followed by
 * n below 256     a literal of n bits: the {@link LiteralModel}'s codes of the value's bytes
 * EXPLICIT_LENGTH 5 bits of a width w, w bits of a length n, and a literal of n bits
 * FIRST_RANK + k  the low k bits of a dictionary rank whose highest set bit is bit k
 * NULL            nothing
 * </pre>
 */
final class CellCodec {
  private static final int EXPLICIT_LENGTH_TAG = 256;
  private static final int NULL_TAG = 257;
  private static final int FIRST_RANK_TAG = 258;
  private static final int TAG_COUNT = FIRST_RANK_TAG + Integer.SIZE;
  private static final int MAX_TAG_BITS = 9;
  private static final int WIDTH_BITS = 5;

  /** Ranks start at 1. */
  private final Object2IntMap<ByteSlice> ranksByValue;

  private final LiteralModel literalModel;

  /** The code of each tag as a chunk, or 0 for a literal length that the sample lacks. */
  private final int[] tagCodes;

  /** A cell's bit count by its first bits, or the negated length of the explicit length's tag. */
  private final short[] bitCountsByPrefix = new short[1 << MAX_TAG_BITS];

  /**
   * @param dictionary values by descending frequency
   * @param sample cells whose frequencies determine the code lengths
   */
  CellCodec(List<Value> dictionary, List<@Nullable Value> sample) {
    ranksByValue =
        new Object2IntOpenCustomHashMap<>(
            dictionary.size(), Hash.FAST_LOAD_FACTOR, new ContentEquality());
    int[] tagCounts = new int[TAG_COUNT];
    tagCounts[EXPLICIT_LENGTH_TAG] = 1;
    tagCounts[NULL_TAG] = 1;
    for (int rank = 1; rank <= dictionary.size(); rank++) {
      ranksByValue.put(ByteSlice.of(dictionary.get(rank - 1).getBytes()), rank);
      tagCounts[FIRST_RANK_TAG + getHighestBitIndex(rank)] = 1;
    }
    literalModel = new LiteralModel(sample.stream().filter(Objects::nonNull).toList());
    sample.forEach(value -> tagCounts[findTag(value)]++);
    tagCodes = HuffmanCodes.buildCodes(tagCounts, MAX_TAG_BITS);
    for (int tag = 0; tag < TAG_COUNT; tag++) {
      if (tagCodes[tag] != 0) {
        indexBitCount(tag);
      }
    }
  }

  /** Returns the bit offset after the cell that starts at {@code bitOffset}. */
  int skipCell(byte[] bytes, int bitOffset) {
    int bitCount = bitCountsByPrefix[(int) Bits.loadBits(bytes, bitOffset, MAX_TAG_BITS)];
    return bitCount > 0 ? bitOffset + bitCount : skipExplicitLiteral(bytes, bitOffset - bitCount);
  }

  long encodeNull() {
    return tagCodes[NULL_TAG];
  }

  /**
   * Returns a value's cell as one {@linkplain Bits chunk} if it fits. Otherwise appends its chunks
   * and a 0 to {@code overflow}, and returns the complement of their first index.
   */
  long encodeValue(byte[] bytes, int start, int end, LongArrayList overflow) {
    int rank = ranksByValue.isEmpty() ? 0 : ranksByValue.getInt(new ByteSlice(bytes, start, end));
    if (rank == 0) {
      return encodeLiteral(bytes, start, end, overflow);
    }
    int bitCount = getHighestBitIndex(rank);
    return Bits.concatenateChunks(
        tagCodes[FIRST_RANK_TAG + bitCount], Bits.createChunk(rank ^ (1L << bitCount), bitCount));
  }

  /** Appends a result of {@link #encodeValue} or {@link #encodeNull} to {@code output}. */
  static void writeCell(long cell, LongArrayList overflow, ByteOutput output) {
    if (cell >= 0) {
      output.writeChunk(cell);
    } else {
      long[] chunks = overflow.elements();
      for (int i = (int) ~cell; chunks[i] != 0; i++) {
        output.writeChunk(chunks[i]);
      }
    }
  }

  /** Returns a new output that holds the cell of {@code value}. */
  ByteOutput encodeCell(@Nullable Value value) {
    var overflow = new LongArrayList();
    var output = new ByteOutput();
    long cell =
        value == null
            ? encodeNull()
            : encodeValue(value.getBytes(), 0, value.getLength(), overflow);
    writeCell(cell, overflow, output);
    return output;
  }

  private long encodeLiteral(byte[] bytes, int start, int end, LongArrayList overflow) {
    int headerIndex = overflow.size();
    int overflowBitCount = 0;
    long bits = 0;
    int bitCount = 0;
    int context = LiteralModel.INITIAL_CONTEXT;
    int index = start;
    while (true) {
      // This loop has no calls, so the compiler keeps the model in registers.
      for (; index < end; index++) {
        int code = literalModel.getCode(context, bytes[index]);
        if (bitCount + Bits.getBitCount(code) > Bits.MAX_CHUNK_BITS) {
          break;
        }
        context = LiteralModel.getNextContext(context, bytes[index]);
        bits |= Bits.getBits(code) << bitCount;
        bitCount += Bits.getBitCount(code);
      }
      if (index >= end) {
        break;
      }
      appendChunk(Bits.createChunk(bits, bitCount), headerIndex, overflow);
      overflowBitCount += bitCount;
      bits = 0;
      bitCount = 0;
    }
    long header = encodeLength(overflowBitCount + bitCount);
    if (overflowBitCount == 0 && Bits.getBitCount(header) + bitCount <= Bits.MAX_CHUNK_BITS) {
      return Bits.concatenateChunks(header, Bits.createChunk(bits, bitCount));
    }
    appendChunk(Bits.createChunk(bits, bitCount), headerIndex, overflow);
    overflow.set(headerIndex, header);
    overflow.add(0);
    return ~headerIndex;
  }

  /** Reserves the element at {@code headerIndex} before a cell's first chunk. */
  private static void appendChunk(long chunk, int headerIndex, LongArrayList overflow) {
    if (overflow.size() == headerIndex) {
      overflow.add(0);
    }
    overflow.add(chunk);
  }

  private long encodeLength(int bitCount) {
    if (bitCount < EXPLICIT_LENGTH_TAG && tagCodes[bitCount] != 0) {
      return tagCodes[bitCount];
    }
    int width = getHighestBitIndex(bitCount) + 1;
    return Bits.concatenateChunks(
        tagCodes[EXPLICIT_LENGTH_TAG],
        Bits.createChunk(((long) bitCount << WIDTH_BITS) | width, WIDTH_BITS + width));
  }

  private static int skipExplicitLiteral(byte[] bytes, int widthOffset) {
    int width = (int) Bits.loadBits(bytes, widthOffset, WIDTH_BITS);
    int lengthOffset = widthOffset + WIDTH_BITS;
    return Math.toIntExact(Bits.loadBits(bytes, lengthOffset, width) + lengthOffset + width);
  }

  private int findTag(@Nullable Value value) {
    if (value == null) {
      return NULL_TAG;
    }
    int rank = ranksByValue.getInt(ByteSlice.of(value.getBytes()));
    if (rank > 0) {
      return FIRST_RANK_TAG + getHighestBitIndex(rank);
    }
    int bitCount = 0;
    int context = LiteralModel.INITIAL_CONTEXT;
    for (byte next : value.getBytes()) {
      bitCount += Bits.getBitCount(literalModel.getCode(context, next));
      context = LiteralModel.getNextContext(context, next);
    }
    return Math.min(bitCount, EXPLICIT_LENGTH_TAG);
  }

  private void indexBitCount(int tag) {
    int tagBitCount = Bits.getBitCount(tagCodes[tag]);
    int bitCount =
        switch (tag) {
          case EXPLICIT_LENGTH_TAG -> -tagBitCount;
          case NULL_TAG -> tagBitCount;
          default -> tagBitCount + (tag < FIRST_RANK_TAG ? tag : tag - FIRST_RANK_TAG);
        };
    for (int prefix = (int) Bits.getBits(tagCodes[tag]);
        prefix < bitCountsByPrefix.length;
        prefix += 1 << tagBitCount) {
      bitCountsByPrefix[prefix] = (short) bitCount;
    }
  }

  private static int getHighestBitIndex(int number) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number);
  }

  private static final class ContentEquality implements Hash.Strategy<ByteSlice> {
    @Override
    public int hashCode(ByteSlice slice) {
      return Long.hashCode(slice.hashBytes());
    }

    @Override
    public boolean equals(ByteSlice left, @Nullable ByteSlice right) {
      return right != null && left.hasSameBytes(right);
    }
  }
}
