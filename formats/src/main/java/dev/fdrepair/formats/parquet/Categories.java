package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter.PlainBinaryDictionaryValuesWriter;
import org.apache.parquet.io.api.Binary;

/**
 * The dictionary of a categorical column that is encoded again. Arrow takes the categories and
 * their order from each row group's dictionary page.
 */
public final class Categories {
  /** Beyond this, unordered categories are not worth repeating in every row group. */
  private static final int MAX_UNORDERED_COUNT = Short.MAX_VALUE;

  private final String columnName;
  private final boolean isOrdered;
  private final Set<Binary> values = new LinkedHashSet<>();
  private final AtomicInteger maxDictionarySize = new AtomicInteger();

  public Categories(String columnName, boolean isOrdered) {
    this.columnName = columnName;
    this.isOrdered = isOrdered;
  }

  /** Adds a dictionary of the input. All calls precede {@link #createWriter}. */
  public void addDictionary(List<Binary> dictionary) {
    if (!isOrdered) {
      if (values.size() <= MAX_UNORDERED_COUNT) {
        values.addAll(dictionary);
      }
    } else if (isSubsequence(values, dictionary)) {
      values.clear();
      values.addAll(dictionary);
    } else if (!isSubsequence(new LinkedHashSet<>(dictionary), values)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the row groups differ in the ordered categories of the column \"%s\"; write CSV instead"
              .formatted(columnName));
    }
  }

  /** Returns a writer whose dictionary starts with these categories. Any thread may call this. */
  Optional<ValuesWriter> createWriter() {
    if (values.isEmpty() || (!isOrdered && values.size() > MAX_UNORDERED_COUNT)) {
      maxDictionarySize.set(Integer.MAX_VALUE);
      return Optional.empty();
    }
    var writer = new CategoryWriter();
    values.forEach(writer::writeBytes);
    // This discards the indexes and keeps the dictionary.
    writer.reset();
    return Optional.of(writer);
  }

  /** Returns an upper bound on the entries of each dictionary that has been written. */
  public int getMaxDictionarySize() {
    return maxDictionarySize.get();
  }

  private static boolean isSubsequence(Set<Binary> part, Collection<Binary> whole) {
    return Iterables.elementsEqual(part, Iterables.filter(whole, part::contains));
  }

  private final class CategoryWriter extends PlainBinaryDictionaryValuesWriter {
    CategoryWriter() {
      super(
          Integer.MAX_VALUE,
          Encoding.RLE_DICTIONARY,
          Encoding.PLAIN,
          HeapByteBufferAllocator.getInstance());
    }

    @Override
    public void writeBytes(Binary value) {
      checkArgument(!isOrdered || values.contains(value), "expected one of the ordered categories");
      super.writeBytes(value);
    }

    @Override
    public DictionaryPage toDictPageAndClose() {
      maxDictionarySize.accumulateAndGet(getDictionarySize(), Math::max);
      return super.toDictPageAndClose();
    }
  }
}
