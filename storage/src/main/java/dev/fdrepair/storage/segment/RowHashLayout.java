package dev.fdrepair.storage.segment;

import dev.fdrepair.core.Schema;
import java.util.BitSet;

/**
 * Defines the {@link dev.fdrepair.core.table.RowHashes} that a table's segments store.
 *
 * @param columns the summed columns, which nobody modifies
 */
public record RowHashLayout(long seed, BitSet columns) {
  /** Sums all columns outside the primary key, so the hashes do not depend on the table's rules. */
  public static RowHashLayout ofTable(Schema schema, long seed) {
    var columns = new BitSet();
    columns.set(0, schema.getColumnCount());
    schema.keyColumns().forEach(columns::clear);
    return new RowHashLayout(seed, columns);
  }
}
