package dev.fdrepair.client.load;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Map;

/**
 * Opens rows on the nodes, so that no single machine carries the table. Nodes find providers with
 * {@link java.util.ServiceLoader}. Opening a source must be cheap, and all sources with the same
 * arguments must have the same columns.
 */
public interface RowSourceProvider {
  /** Returns the name by which a {@link NodeSource} selects this provider. */
  String getName();

  /** Opens the rows that node {@code part} of {@code partCount} reads. They go to any shard. */
  RowSource openPart(Map<String, String> arguments, int part, int partCount);

  /** Opens exactly the rows of {@code shard}, which its leader loads without sending them. */
  default RowSource openShard(Map<String, String> arguments, int shard, int shardCount) {
    throw new FdRepairException(
        ErrorCode.UNSUPPORTED, "the row source " + getName() + " cannot produce a single shard");
  }
}
