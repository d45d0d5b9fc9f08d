package dev.fdrepair.client.load;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the rows of a split that its reader cannot pass to a {@link RowSink}. */
@FunctionalInterface
public interface BadRowListener {
  /** Receives the row at {@code position}, with those of its {@code cells} that are known. */
  void addBadRow(long position, String cause, List<@Nullable Value> cells);
}
