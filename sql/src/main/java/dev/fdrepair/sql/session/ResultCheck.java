package dev.fdrepair.sql.session;

import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a write's result must pass before the commit, after which the statement must not fail. */
@FunctionalInterface
public interface ResultCheck {
  /** Accepts every result. */
  ResultCheck NONE = (_, _) -> {};

  /** Throws the error that sending {@code rows} to the client would cause. */
  void checkRows(List<Field> fields, List<List<@Nullable Value>> rows);
}
