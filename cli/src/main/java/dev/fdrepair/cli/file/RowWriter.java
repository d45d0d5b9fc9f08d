package dev.fdrepair.cli.file;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends rows to one file, on one thread at a time. */
public interface RowWriter extends AutoCloseable {
  void writeRow(List<@Nullable Value> cells);

  @Override
  void close();
}
