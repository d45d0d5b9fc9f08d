package dev.fdrepair.formats.parquet;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the text of the dictionary entries of one flat column chunk, so that each is converted and
 * checked once. It learns the entry of a row as the converter of the chunk's reader. Not
 * thread-safe.
 */
final class DictionaryCells extends PrimitiveConverter {
  /** An entry is its dictionary id plus 1. */
  private static final int NO_ENTRY = 0;

  private static final int MAX_TEXT_BYTES = 2 << 20;

  /** Nothing reserves the text, so that of all columns has one part in so many of the heap. */
  private static final int HEAP_DIVISOR = 64;

  /** Further entries are converted for every row. */
  private final int maxTextBytes;

  private final int maxDefinitionLevel;
  private int entry;

  /** The start and the end of each entry's text. An end of 0 marks one that is not kept. */
  private int[] bounds = new int[2];

  private byte[] text = new byte[1];
  private int textLength = 1;

  @SuppressWarnings("UnusedVariable") // The compiler would otherwise remove the load.
  private byte prefetchedByte;

  DictionaryCells(Type type, int columnCount) {
    maxTextBytes =
        (int)
            Math.min(MAX_TEXT_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / columnCount);
    maxDefinitionLevel = type.isRepetition(Type.Repetition.REQUIRED) ? 0 : 1;
  }

  /** Finds the entry of the reader's current value, which it does not consume. */
  void findEntry(ColumnReader reader) {
    entry = NO_ENTRY;
    if (reader.getCurrentDefinitionLevel() == maxDefinitionLevel) {
      reader.writeCurrentValueToConverter();
    }
  }

  /** Loads the entry's text into the cache. The misses of all columns overlap in a short loop. */
  void prefetchCell() {
    prefetchedByte = text[bounds[2 * entry]];
  }

  /** Adds the entry's text to {@code row}, unless it is not kept. */
  boolean tryCopyCell(RowBuilder row) {
    int end = bounds[2 * entry + 1];
    if (end > 0) {
      row.addCell(text, bounds[2 * entry], end - bounds[2 * entry]);
    }
    return end > 0;
  }

  void keepCell(@Nullable Value cell) {
    if (cell == null || entry == NO_ENTRY || cell.getLength() > maxTextBytes - textLength) {
      return;
    }
    text = ByteArrays.grow(text, textLength + cell.getLength() + 1);
    System.arraycopy(cell.getBytes(), 0, text, textLength, cell.getLength());
    bounds[2 * entry] = textLength;
    textLength += cell.getLength();
    bounds[2 * entry + 1] = textLength;
  }

  @Override
  public boolean hasDictionarySupport() {
    return true;
  }

  @Override
  public void setDictionary(Dictionary dictionary) {
    bounds = new int[2 * (1 + Math.min(dictionary.getMaxId() + 1, maxTextBytes / Long.BYTES))];
  }

  @Override
  public void addValueFromDictionary(int dictionaryId) {
    entry = dictionaryId >= 0 && dictionaryId < bounds.length / 2 - 1 ? dictionaryId + 1 : NO_ENTRY;
  }

  // The reader calls these for a page without a dictionary, and keeps the value for the codec.

  @Override
  public void addBinary(Binary value) {}

  @Override
  public void addBoolean(boolean value) {}

  @Override
  public void addDouble(double value) {}

  @Override
  public void addFloat(float value) {}

  @Override
  public void addInt(int value) {}

  @Override
  public void addLong(long value) {}
}
