package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Up to 255 frequent substrings, each replaced by a one-byte code in compressed text; any other
 * byte follows an escape code. This is the FSST scheme of Boncz, Neumann and Leis. Unlike a block
 * compressor it decodes one dictionary entry without its neighbours. Immutable.
 */
final class SymbolTable {
  static final int MAX_SYMBOL_COUNT = 255;
  static final int ESCAPE_CODE = 255;

  private final int symbolCount;
  private final long[] words;
  private final byte[] lengths;

  SymbolTable(SectionReader input) {
    symbolCount = input.readCount(MAX_SYMBOL_COUNT);
    words = new long[symbolCount == 0 ? 0 : MAX_SYMBOL_COUNT];
    lengths = new byte[words.length];
    for (int code = 0; code < symbolCount; code++) {
      words[code] = input.readLong();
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

  List<Symbol> listSymbols() {
    return IntStream.range(0, symbolCount)
        .mapToObj(code -> new Symbol(words[code], lengths[code]))
        .toList();
  }

  int estimateHeapBytes() {
    return words.length * Long.BYTES + lengths.length;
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
    outputOffsets[0] = 0;
    int offset = decodeSymbols(input, 0, length, output, outputOffsets);
    while (offset < length) {
      output[outputOffsets[offset]] = input[offset + 1];
      outputOffsets[offset + 2] = outputOffsets[offset] + 1;
      offset = decodeSymbols(input, offset + 2, length, output, outputOffsets);
    }
  }

  int computeDecodedLength(byte[] input, int length) {
    int decodedLength = 0;
    int offset = 0;
    while (offset < length) {
      int code = Byte.toUnsignedInt(input[offset]);
      decodedLength += code == ESCAPE_CODE ? 1 : lengths[code];
      offset += code == ESCAPE_CODE ? 2 : 1;
    }
    return decodedLength;
  }

  /**
   * Decodes {@code input[start..end)} to {@code outputStart}, and returns the end of the output.
   *
   * @param output has {@link Symbol#MAX_LENGTH} bytes of room after that end
   */
  int decodeString(byte[] input, int start, int end, byte[] output, int outputStart) {
    int outputOffset = outputStart;
    int offset = start;
    while (offset < end) {
      int code = Byte.toUnsignedInt(input[offset++]);
      if (code == ESCAPE_CODE) {
        output[outputOffset++] = input[offset++];
      } else {
        ByteStrings.storeWord(output, outputOffset, words[code]);
        outputOffset += lengths[code];
      }
    }
    return outputOffset;
  }

  /** Returns the offset of the first escape code from {@code start} on, or {@code end}. */
  private int decodeSymbols(byte[] input, int start, int end, byte[] output, int[] outputOffsets) {
    long[] symbolWords = words;
    byte[] symbolLengths = lengths;
    int outputOffset = outputOffsets[start];
    int offset = start;
    for (; offset < end; offset++) {
      int code = Byte.toUnsignedInt(input[offset]);
      if (code == ESCAPE_CODE) {
        break;
      }
      outputOffsets[offset] = outputOffset;
      ByteStrings.storeWord(output, outputOffset, symbolWords[code]);
      outputOffset += symbolLengths[code];
    }
    outputOffsets[offset] = outputOffset;
    return offset;
  }
}
