package dev.fdrepair.storage.base;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the sum that {@link RowHashes} store for a row. Immutable. */
final class RowHasher {
  private record HasherKey(long seed, int columnCount) {}

  /** All segments of a table have one seed. */
  private static final LoadingCache<HasherKey, List<CellHasher>> HASHERS =
      CacheBuilder.newBuilder()
          .maximumSize(16)
          .build(
              CacheLoader.from(key ->
                  IntStream.range(0, key.columnCount())
                      .mapToObj(column -> new CellHasher(key.seed(), column))
                      .toList()));

  private final BitSet columns;
  private final List<CellHasher> hashers;

  RowHasher(RowHashes hashes, int columnCount) {
    columns = hashes.getColumns();
    hashers = HASHERS.getUnchecked(new HasherKey(hashes.getSeed(), columnCount));
  }

  long hashRow(@Nullable Value[] cells) {
    long sum = 0;
    for (int column = 0; column < hashers.size(); column++) {
      Value cell = cells[column];
      if (cell != null && columns.get(column)) {
        sum += hashers.get(column).hashCell(cell.getBytes(), 0, cell.getLength());
      }
    }
    return sum;
  }
}
