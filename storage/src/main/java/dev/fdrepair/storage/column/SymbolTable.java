package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.LittleEndian;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Up to 255 frequent substrings, each replaced by a one-byte code in compressed text; any other
 * byte follows an escape code. This is the FSST scheme of Boncz, Neumann and Leis. Unlike a block
 * compressor it decodes one dictionary entry without its neighbours. Immutable.
 */
final class SymbolTable {
  static final int MAX_SYMBOL_COUNT = 255;
  static final int ESCAPE_CODE = 255;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final int symbolCount;
  private final long[] words;
  private final byte[] lengths;

  SymbolTable(SectionReader input) {
    symbolCount = input.readCount(MAX_SYMBOL_COUNT);
    words = new long[symbolCount == 0 ? 0 : ESCAPE_CODE + 1];
    lengths = new byte[words.length];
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

  /** Returns how many bytes {@link #decodeString} may write for {@code length} stored bytes. */
  int getRequiredCapacity(int length) {
    return (length + Long.BYTES) * (symbolCount == 0 ? 1 : Symbol.MAX_LENGTH);
  }

  /**
   * Decodes a string, which a table without symbols just copies. Returns its end in {@code output}.
   *
   * @param input extends at least 8 bytes beyond the string
   */
  int decodeString(MemorySegment input, int offset, int length, byte[] output, int outputOffset) {
    int end = outputOffset;
    int readCount = 0;
    while (readCount < length) {
      int codeCount = Math.min(Long.BYTES, length - readCount);
      long mask = ByteStrings.getPrefixMask(codeCount);
      long codes = input.get(LittleEndian.LONG, (long) offset + readCount) & mask;
      if (symbolCount == 0) {
        ByteStrings.storeWord(output, end, codes);
        end += codeCount;
      } else if ((codes & ESCAPE_CODE) == ESCAPE_CODE) {
        output[end++] = (byte) (codes >>> Byte.SIZE);
        codeCount = 2;
      } else {
        long escapes = (~codes - LOW_BITS) & codes & HIGH_BITS;
        if (escapes != 0) {
          codeCount = Long.numberOfTrailingZeros(escapes) / Byte.SIZE;
          mask = ByteStrings.getPrefixMask(codeCount);
        }
        end = decodeWord(codes | ~mask, output, end);
      }
      readCount += codeCount;
    }
    return end;
  }

  /**
   * Expands eight codes without a branch. The escape code pads the word, and expands to nothing.
   */
  private int decodeWord(long codes, byte[] output, int outputOffset) {
    int end = outputOffset;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      int code = Byte.toUnsignedInt((byte) (codes >>> shift));
      ByteStrings.storeWord(output, end, words[code]);
      end += lengths[code];
    }
    return end;
  }
}
