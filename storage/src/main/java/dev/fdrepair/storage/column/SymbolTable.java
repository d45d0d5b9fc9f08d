package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.LittleEndian;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import java.util.List;

/**
 * Up to 255 frequent substrings, each replaced by a one-byte code in compressed text; any other
 * byte follows an escape code. This is the FSST scheme of Boncz, Neumann and Leis. Unlike a block
 * compressor it decodes one dictionary entry without its neighbours. Immutable.
 */
final class SymbolTable {
  static final int MAX_SYMBOL_COUNT = 255;
  static final int ESCAPE_CODE = 255;

  /** The tables hold the byte b at this index plus b, so that decoding needs no branch. */
  private static final int LITERAL_BASE = ESCAPE_CODE + 1;

  private final int symbolCount;
  private final long[] words;
  private final byte[] lengths;

  SymbolTable(SectionReader input) {
    symbolCount = input.readCount(MAX_SYMBOL_COUNT);
    words = new long[symbolCount == 0 ? 0 : 2 * LITERAL_BASE];
    lengths = new byte[words.length];
    for (int index = LITERAL_BASE; index < words.length; index++) {
      words[index] = (long) index - LITERAL_BASE;
      lengths[index] = 1;
    }
    for (int code = 0; code < symbolCount; code++) {
      words[code] = input.readSlice(Long.BYTES).get(LittleEndian.LONG, 0);
      lengths[code] = (byte) input.readCount(Symbol.MAX_LENGTH);
    }
  }

  static void writeSymbols(List<Symbol> symbols, SectionBuffer output) {
    output.appendInt(symbols.size());
    for (Symbol symbol : symbols) {
      output.appendLong(symbol.word());
      output.appendInt(symbol.length());
    }
  }

  boolean isEmpty() {
    return symbolCount == 0;
  }

  /**
   * Decodes any number of adjacent strings in one loop, which avoids a mispredicted branch at the
   * end of each.
   *
   * @param output has a capacity of {@code length * Symbol.MAX_LENGTH}
   * @param outputOffsets receives, at the input offset of each code and at {@code length}, the
   *     corresponding offset in {@code output}
   */
  void decodeBytes(byte[] input, int length, byte[] output, int[] outputOffsets) {
    int outputOffset = 0;
    int literalBase = 0;
    for (int offset = 0; offset < length; offset++) {
      outputOffsets[offset] = outputOffset;
      int code = Byte.toUnsignedInt(input[offset]);
      ByteStrings.storeWord(output, outputOffset, words[literalBase + code]);
      outputOffset += lengths[literalBase + code];
      // LITERAL_BASE after an escape code that is not itself a literal, and otherwise 0.
      literalBase = (code + 1) & ~literalBase & LITERAL_BASE;
    }
    outputOffsets[length] = outputOffset;
  }
}
