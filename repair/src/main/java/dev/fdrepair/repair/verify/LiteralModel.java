package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A prefix code for the next byte of a value in each <em>context</em>, which is the low bits of the
 * two preceding bytes. Different values therefore have different bit strings. Immutable.
 */
final class LiteralModel {
  static final int INITIAL_CONTEXT = 0;

  private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;

  /** Precedes the context-free code of a byte that the sample lacks in this context. */
  private static final int ESCAPE = BYTE_VALUE_COUNT;

  private static final int MAX_CODE_BITS = 12;
  private static final int CONTEXT_BITS_PER_BYTE = 6;
  private static final int MAX_CONTEXT_COUNT = 1 << (2 * CONTEXT_BITS_PER_BYTE);
  private static final int SAMPLE_BYTES_PER_CONTEXT = 32;

  /** Not a power of two, which would map the digits of all contexts to a few cache sets. */
  private static final int CONTEXT_STRIDE = BYTE_VALUE_COUNT + 16;

  private final int contextMask;
  private final int[] codes;

  LiteralModel(List<Value> sample) {
    int byteCount = sample.stream().mapToInt(Value::getLength).sum();
    int contextCount =
        Integer.highestOneBit(
            Math.clamp(byteCount / SAMPLE_BYTES_PER_CONTEXT, 1, MAX_CONTEXT_COUNT));
    contextMask = contextCount - 1;
    codes = new int[contextCount * CONTEXT_STRIDE];
    int[] contextFreeCounts = new int[BYTE_VALUE_COUNT];
    Arrays.fill(contextFreeCounts, 1);
    var usedContexts = new BitSet();
    for (Value value : sample) {
      int context = INITIAL_CONTEXT;
      for (byte next : value.getBytes()) {
        codes[getIndex(context, next)]++;
        usedContexts.set(context & contextMask);
        contextFreeCounts[Byte.toUnsignedInt(next)]++;
        context = getNextContext(context, next);
      }
    }
    int[] contextFreeCodes = HuffmanCodes.buildCodes(contextFreeCounts, MAX_CODE_BITS);
    for (int context = 0; context < contextCount; context++) {
      int start = context * CONTEXT_STRIDE;
      int[] contextCodes =
          usedContexts.get(context)
              ? buildCodes(Arrays.copyOfRange(codes, start, start + ESCAPE + 1), contextFreeCodes)
              : contextFreeCodes;
      System.arraycopy(contextCodes, 0, codes, start, BYTE_VALUE_COUNT);
    }
  }

  static int getNextContext(int context, byte next) {
    // The offset separates the lower-case letters from the digits.
    int lowBits = (next + (next >> CONTEXT_BITS_PER_BYTE) * 32) & ~(-1 << CONTEXT_BITS_PER_BYTE);
    return (context << CONTEXT_BITS_PER_BYTE) | lowBits;
  }

  /** Returns the code of {@code next} as a {@linkplain Bits chunk}. */
  int getCode(int context, byte next) {
    return codes[getIndex(context, next)];
  }

  private int getIndex(int context, byte next) {
    return (context & contextMask) * CONTEXT_STRIDE + Byte.toUnsignedInt(next);
  }

  private static int[] buildCodes(int[] counts, int[] contextFreeCodes) {
    // The Good-Turing estimate: unseen bytes are as frequent as those that were seen once.
    counts[ESCAPE] = 1 + (int) Arrays.stream(counts).filter(count -> count == 1).count();
    int[] contextCodes = HuffmanCodes.buildCodes(counts, MAX_CODE_BITS);
    for (int next = 0; next < BYTE_VALUE_COUNT; next++) {
      if (counts[next] == 0) {
        contextCodes[next] =
            (int) Bits.concatenateChunks(contextCodes[ESCAPE], contextFreeCodes[next]);
      }
    }
    return contextCodes;
  }
}
