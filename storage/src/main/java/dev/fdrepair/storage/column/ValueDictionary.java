package dev.fdrepair.storage.column;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.file.LittleEndian;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The distinct values of a column, indexed by code. Entry 0 is empty and is NULL. Immutable. */
final class ValueDictionary {
  private static final int BLOCK_ENTRY_COUNT = 32;
  private static final int CHUNK_ENTRY_COUNT = 32;
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final double MAX_COMPRESSED_SHARE = 0.9;

  private final int size;
  private final SymbolTable symbols;
  private final PackedInts blockOffsets;
  private final PackedInts relativeOffsets;
  private final MemorySegment entryBytes;

  ValueDictionary(SectionReader input, int rowCount) {
    size = input.readCount(rowCount + 1);
    input.checkFormat(size > 0, "a dictionary has no entry for NULL");
    symbols = new SymbolTable(input);
    blockOffsets = new PackedInts(input);
    relativeOffsets = new PackedInts(input);
    entryBytes = input.readSlice((long) input.readCount(Integer.MAX_VALUE) + Long.BYTES);
  }

  static void writeEntries(ByteStrings entries, Compression compression, SectionBuffer output) {
    if (compression == Compression.SYMBOL_TABLE && entries.getByteCount() >= MIN_COMPRESSED_BYTES) {
      SymbolEncoder encoder = SymbolTrainer.trainEncoder(entries);
      ByteStrings encoded = encoder.encodeStrings(entries);
      if (encoded.getByteCount() <= MAX_COMPRESSED_SHARE * entries.getByteCount()) {
        writeEncodedEntries(encoded, encoder.getSymbols(), output);
        return;
      }
    }
    writeEncodedEntries(entries, List.of(), output);
  }

  private static void writeEncodedEntries(
      ByteStrings entries, List<Symbol> symbols, SectionBuffer output) {
    int[] blockOffsets = new int[entries.getCount() / BLOCK_ENTRY_COUNT + 1];
    int[] relativeOffsets = new int[entries.getCount() + 1];
    Arrays.setAll(blockOffsets, block -> entries.getOffset(block * BLOCK_ENTRY_COUNT));
    for (int code = 0; code < relativeOffsets.length; code++) {
      relativeOffsets[code] = entries.getOffset(code) - blockOffsets[code / BLOCK_ENTRY_COUNT];
    }
    output.appendInt(entries.getCount());
    SymbolTable.writeSymbols(symbols, output);
    PackedInts.writeValues(blockOffsets, blockOffsets.length, output);
    PackedInts.writeValues(relativeOffsets, relativeOffsets.length, output);
    output.appendInt(entries.getByteCount());
    output.appendBytes(entries.getBytes(), entries.getByteCount());
    output.appendLong(0);
  }

  int getSize() {
    return size;
  }

  byte[] decodeEntry(int code) {
    int start = getOffset(Objects.checkIndex(code, size));
    int length = getLength(code, start);
    byte[] stored = new byte[length];
    MemorySegment.copy(entryBytes, ValueLayout.JAVA_BYTE, start, stored, 0, length);
    if (symbols.isEmpty()) {
      return stored;
    }
    byte[] decoded = new byte[length * Symbol.MAX_LENGTH];
    int[] decodedOffsets = new int[length + 1];
    symbols.decodeBytes(stored, length, decoded, decodedOffsets);
    return Arrays.copyOf(decoded, decodedOffsets[length]);
  }

  /** Sets {@code hashes[i]} to the hash of entry {@code codes[i]}, or to 0 for NULL. */
  void hashEntries(Hasher64 hasher, int[] codes, int codeCount, long[] hashes) {
    var decoder = new ChunkDecoder(codes);
    for (int first = 0; first < codeCount; first += CHUNK_ENTRY_COUNT) {
      decoder.decodeChunk(first, Math.min(CHUNK_ENTRY_COUNT, codeCount - first));
      decoder.hashChunk(hasher, hashes);
    }
  }

  private int getOffset(int code) {
    return blockOffsets.get(code / BLOCK_ENTRY_COUNT) + relativeOffsets.get(code);
  }

  /** Returns an entry's stored length, which is checked because it sizes an allocation. */
  private int getLength(int code, int start) {
    int end = getOffset(code + 1);
    Objects.checkFromToIndex(start, end, entryBytes.byteSize());
    return end - start;
  }

  /**
   * Locates, copies, decodes and hashes a chunk of entries in four separate loops. Short loops let
   * the cache misses of many entries overlap.
   */
  private final class ChunkDecoder {
    private final int[] codes;
    private final int[] sourceOffsets = new int[CHUNK_ENTRY_COUNT];
    private final int[] entryOffsets = new int[CHUNK_ENTRY_COUNT + 1];
    private byte[] stored = ByteArrays.EMPTY_ARRAY;
    private byte[] decoded = ByteArrays.EMPTY_ARRAY;
    private int[] decodedOffsets = IntArrays.EMPTY_ARRAY;
    private int firstIndex;
    private int entryCount;

    ChunkDecoder(int[] codes) {
      this.codes = codes;
    }

    /** Leaves the entries in {@code decoded}, between the {@code entryOffsets}. */
    void decodeChunk(int firstIndex, int entryCount) {
      this.firstIndex = firstIndex;
      this.entryCount = entryCount;
      locateEntries();
      copyEntries();
      if (symbols.isEmpty()) {
        decoded = stored;
      } else {
        expandSymbols();
      }
    }

    void hashChunk(Hasher64 hasher, long[] hashes) {
      for (int i = 0; i < entryCount; i++) {
        int length = entryOffsets[i + 1] - entryOffsets[i];
        boolean isNull = codes[firstIndex + i] == ColumnVector.NULL_CODE;
        hashes[firstIndex + i] =
            isNull ? 0 : hasher.hashBytesToLong(decoded, entryOffsets[i], length);
      }
    }

    private void locateEntries() {
      for (int i = 0; i < entryCount; i++) {
        int code = codes[firstIndex + i];
        sourceOffsets[i] = getOffset(code);
        entryOffsets[i + 1] = entryOffsets[i] + getLength(code, sourceOffsets[i]);
      }
    }

    private void copyEntries() {
      stored = ByteArrays.grow(stored, entryOffsets[entryCount] + Long.BYTES, 0);
      for (int i = 0; i < entryCount; i++) {
        long source = sourceOffsets[i];
        int target = entryOffsets[i];
        do {
          ByteStrings.storeWord(stored, target, entryBytes.get(LittleEndian.LONG, source));
          source += Long.BYTES;
          target += Long.BYTES;
        } while (target < entryOffsets[i + 1]);
      }
    }

    private void expandSymbols() {
      int length = entryOffsets[entryCount];
      decoded = ByteArrays.grow(decoded, length * Symbol.MAX_LENGTH, 0);
      decodedOffsets = IntArrays.grow(decodedOffsets, length + 1, 0);
      symbols.decodeBytes(stored, length, decoded, decodedOffsets);
      for (int i = 0; i <= entryCount; i++) {
        entryOffsets[i] = decodedOffsets[entryOffsets[i]];
      }
    }
  }
}
