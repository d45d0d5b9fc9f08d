package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps the engine's optimizer from combining two states of a table in one result. */
public final class SingleScan {
  private SingleScan() {}

  /** Returns {@code input}, whose rows can change, as an input that refuses a second scan. */
  public static EngineQuery.Input restrictInput(EngineQuery.Input input) {
    var isScanned = new AtomicBoolean();
    return new EngineQuery.Input(
        input.columnCount(),
        columns -> {
          if (isScanned.getAndSet(true)) {
            throw SqlException.ofUnsupported(
                "a query whose plan scans one reference to a table twice");
          }
          return input.opener().apply(columns);
        });
  }
}
