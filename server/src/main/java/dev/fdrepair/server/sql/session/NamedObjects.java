package dev.fdrepair.server.sql.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A session's prepared statements or portals, with a bounded number and a bounded total size. */
public final class NamedObjects<T> {
  private static final int MAX_STATEMENTS = 2_000;

  /** Each open scan holds several pages. */
  private static final int MAX_PORTALS = 16;

  private static final long MAX_TOTAL_BYTES = 2 << 20;

  private final Kind kind;
  private final Consumer<T> closeAction;
  private final Map<String, SizedObject<T>> objects = new HashMap<>();
  private long totalBytes;

  private record Kind(String label, int maxCount, SqlState missingState, SqlState duplicateState) {}

  private record SizedObject<T>(T object, long byteCount) {}

  private NamedObjects(Kind kind, Consumer<T> closeAction) {
    this.kind = kind;
    this.closeAction = closeAction;
  }

  static NamedObjects<PreparedStatement> forStatements() {
    return new NamedObjects<>(
        new Kind(
            "prepared statement",
            MAX_STATEMENTS,
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT),
        _ -> {});
  }

  static NamedObjects<Portal> forPortals() {
    return new NamedObjects<>(
        new Kind("cursor", MAX_PORTALS, SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR),
        Portal::close);
  }

  /**
   * Adds an object that came from {@code byteCount} bytes. The unnamed one is replaced, and has no
   * size limit of its own.
   */
  public void add(String name, T object, long byteCount) {
    if (name.isEmpty()) {
      remove(name);
      objects.put(name, new SizedObject<>(object, 0));
      return;
    }
    if (objects.containsKey(name)) {
      throw new SqlException(kind.duplicateState(), "%s \"%s\" already exists", kind.label(), name);
    }
    if (objects.size() >= kind.maxCount() || totalBytes + byteCount > MAX_TOTAL_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have %d %ss of %d bytes in total",
          kind.maxCount(),
          kind.label(),
          MAX_TOTAL_BYTES);
    }
    objects.put(name, new SizedObject<>(object, byteCount));
    totalBytes += byteCount;
  }

  @CanIgnoreReturnValue
  public T getOrThrow(String name) {
    SizedObject<T> entry = objects.get(name);
    if (entry == null) {
      throw new SqlException(kind.missingState(), "%s \"%s\" does not exist", kind.label(), name);
    }
    return entry.object();
  }

  public void remove(String name) {
    SizedObject<T> entry = objects.remove(name);
    if (entry != null) {
      totalBytes -= entry.byteCount();
      closeAction.accept(entry.object());
    }
  }

  public void clear() {
    objects.values().forEach(entry -> closeAction.accept(entry.object()));
    objects.clear();
    totalBytes = 0;
  }
}
