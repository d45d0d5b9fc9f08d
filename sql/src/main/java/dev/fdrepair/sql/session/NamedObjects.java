package dev.fdrepair.sql.session;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A session's prepared statements or portals, which keep the memory of their messages. */
public final class NamedObjects<T> {
  private static final int MAX_STATEMENTS = 2_000;

  private static final int MAX_PORTALS = 16;

  /** Covers a statement whose message was too short to need admission. */
  private static final long OBJECT_OVERHEAD_BYTES = 1 << 10;

  /** A driver prepares its COMMIT and ROLLBACK, which must not be refused. */
  private static final int MAX_UNRESERVED_COUNT = 16;

  private final Kind kind;
  private final SessionMemory memory;
  private final Consumer<T> closeAction;
  private final Map<String, SizedObject<T>> objects = new HashMap<>();

  private record Kind(String label, int maxCount, SqlState missingState, SqlState duplicateState) {}

  private record SizedObject<T>(T object, MemoryAccount account) {}

  private NamedObjects(SessionMemory memory, Kind kind, Consumer<T> closeAction) {
    this.memory = memory;
    this.kind = kind;
    this.closeAction = closeAction;
  }

  static NamedObjects<PreparedStatement> forStatements(SessionMemory memory) {
    return new NamedObjects<>(
        memory,
        new Kind(
            "prepared statement",
            MAX_STATEMENTS,
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT),
        _ -> {});
  }

  static NamedObjects<Portal> forPortals(SessionMemory memory) {
    return new NamedObjects<>(
        memory,
        new Kind("cursor", MAX_PORTALS, SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR),
        Portal::close);
  }

  /** Adds an object that the current message has created. The unnamed one is replaced. */
  public void add(String name, T object) {
    if (name.isEmpty()) {
      remove(name);
      objects.put(name, new SizedObject<>(object, memory.detachMessageAccount()));
      return;
    }
    if (objects.containsKey(name)) {
      throw new SqlException(kind.duplicateState(), "%s \"%s\" already exists", kind.label(), name);
    }
    if (objects.size() >= kind.maxCount()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have %d %ss",
          kind.maxCount(),
          kind.label());
    }
    if (objects.size() >= MAX_UNRESERVED_COUNT) {
      memory.getMessageAccount().reserveBytes(OBJECT_OVERHEAD_BYTES);
    }
    objects.put(name, new SizedObject<>(object, memory.detachMessageAccount()));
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
      entry.account().close();
      closeAction.accept(entry.object());
    }
  }

  void removeIf(Predicate<T> condition) {
    List.copyOf(Maps.filterValues(objects, entry -> condition.test(entry.object())).keySet())
        .forEach(this::remove);
  }

  public void clear() {
    List.copyOf(objects.keySet()).forEach(this::remove);
  }
}
