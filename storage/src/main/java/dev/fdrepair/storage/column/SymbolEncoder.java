package dev.fdrepair.storage.column;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compresses strings for a {@link SymbolTable} by greedy longest match.
 *
 * <p>A match is a symbol's code in the low byte and its length above it. Symbols of three or more
 * bytes are found by a hash of their first three bytes, so no two of them can share a hash slot.
 * Confined to one thread.
 */
final class SymbolEncoder {
  private static final int HASHED_PREFIX_BYTES = 3;
  private static final int HASH_BITS = 11;
  private static final int HASH_MULTIPLIER = 0x9E3779B1;
  private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;

  private final List<Symbol> symbols = new ArrayList<>();

  /** For each byte, its match at the end of a string. */
  private final char[] byteMatches = new char[BYTE_VALUE_COUNT];

  /** For each two-byte prefix, the longest match of at most two bytes. */
  private final char[] shortMatches = new char[BYTE_VALUE_COUNT * BYTE_VALUE_COUNT];

  private final char[] longMatches = new char[1 << HASH_BITS];
  private final long[] longWords = new long[1 << HASH_BITS];
  private final long[] longMasks = new long[1 << HASH_BITS];

  /** Accepts {@code candidates} in order until the table is full, skipping hash collisions. */
  SymbolEncoder(List<Symbol> candidates) {
    Arrays.fill(byteMatches, createMatch(SymbolTable.ESCAPE_CODE, 1));
    Arrays.fill(shortMatches, createMatch(SymbolTable.ESCAPE_CODE, 1));
    Arrays.fill(longWords, -1); // With its mask of 0, an empty slot matches no input.
    for (int i = 0; i < candidates.size() && symbols.size() < SymbolTable.MAX_SYMBOL_COUNT; i++) {
      Symbol symbol = candidates.get(i);
      if (symbol.length() < HASHED_PREFIX_BYTES) {
        addShortSymbol(symbol);
      } else {
        addLongSymbol(symbol);
      }
    }
  }

  static int getMatchCode(int match) {
    return match & (BYTE_VALUE_COUNT - 1);
  }

  static int getMatchLength(int match) {
    return match >>> Byte.SIZE;
  }

  /** Returns the accepted symbols, indexed by code. */
  List<Symbol> getSymbols() {
    return symbols;
  }

  ByteStrings encodeStrings(ByteStrings strings) {
    var encoded = new ByteStrings(strings.getCount(), strings.getByteCount() / 2);
    for (int i = 0; i < strings.getCount(); i++) {
      encodeString(strings.getBytes(), strings.getOffset(i), strings.getOffset(i + 1), encoded);
    }
    return encoded;
  }

  /** Returns the longest match at {@code offset} that ends by {@code end}, or an escape. */
  int findMatch(byte[] bytes, int offset, int end) {
    long word = ByteStrings.loadWord(bytes, offset);
    int slot = getSlot(word);
    if ((word & longMasks[slot]) == longWords[slot]
        && getMatchLength(longMatches[slot]) <= end - offset) {
      return longMatches[slot];
    }
    return end - offset > 1
        ? shortMatches[(char) word]
        : byteMatches[Byte.toUnsignedInt((byte) word)];
  }

  private void encodeString(byte[] bytes, int start, int end, ByteStrings encoded) {
    byte[] output = encoded.reserveBytes(2 * (end - start));
    int outputOffset = encoded.getByteCount();
    int offset = start;
    while (offset < end) {
      int match = findMatch(bytes, offset, end);
      output[outputOffset++] = (byte) match;
      if (getMatchCode(match) == SymbolTable.ESCAPE_CODE) {
        output[outputOffset++] = bytes[offset];
      }
      offset += getMatchLength(match);
    }
    encoded.endString(outputOffset);
  }

  private void addShortSymbol(Symbol symbol) {
    char match = createMatch(symbols.size(), symbol.length());
    symbols.add(symbol);
    if (symbol.length() == 2) {
      shortMatches[(int) symbol.word()] = match;
      return;
    }
    byteMatches[(int) symbol.word()] = match;
    for (int prefix = (int) symbol.word();
        prefix < shortMatches.length;
        prefix += BYTE_VALUE_COUNT) {
      if (getMatchLength(shortMatches[prefix]) == 1) {
        shortMatches[prefix] = match;
      }
    }
  }

  private void addLongSymbol(Symbol symbol) {
    int slot = getSlot(symbol.word());
    if (longMasks[slot] == 0) {
      longMatches[slot] = createMatch(symbols.size(), symbol.length());
      longWords[slot] = symbol.word();
      longMasks[slot] = -1L >>> (Long.SIZE - Byte.SIZE * symbol.length());
      symbols.add(symbol);
    }
  }

  private static char createMatch(int code, int length) {
    return (char) (code | (length << Byte.SIZE));
  }

  private static int getSlot(long word) {
    int prefix = (int) word & ((1 << (Byte.SIZE * HASHED_PREFIX_BYTES)) - 1);
    return (prefix * HASH_MULTIPLIER) >>> (Integer.SIZE - HASH_BITS);
  }
}
