package dev.fdrepair.sql.statement;

import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.Datum;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** An item of a select list. */
public sealed interface Output {
  /** {@code *} */
  record Wildcard() implements Output {}

  /** A column of the relation. */
  record Cell(String column, @Nullable String alias) implements Output {}

  /** {@code count(*)} */
  record RowCount(String name) implements Output {}

  /** A value that is the same in every row. */
  record Constant(String name, BiFunction<Session, List<Datum>, Datum> function)
      implements Output {}
}
