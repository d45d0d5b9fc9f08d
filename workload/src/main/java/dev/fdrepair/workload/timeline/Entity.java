package dev.fdrepair.workload.timeline;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A mutable record of the normalized ground truth. An entity with the cell {@code id} is a row of
 * the table, whose true cells are the join over its references.
 */
final class Entity {
  static final String KEY_COLUMN = "id";

  private final Map<String, String> cells = new HashMap<>();
  private final Map<String, Entity> references = new LinkedHashMap<>();
  private final Set<Entity> referrers = new LinkedHashSet<>();

  @CanIgnoreReturnValue
  Entity setCell(String column, String value) {
    cells.put(column, value);
    return this;
  }

  @CanIgnoreReturnValue
  Entity setReference(String role, Entity target) {
    Entity previous = references.put(role, target);
    if (previous != null) {
      previous.referrers.remove(this);
    }
    target.referrers.add(this);
    return this;
  }

  Entity getReference(String role) {
    return Objects.requireNonNull(references.get(role), role);
  }

  /** Returns a cell of this entity or of one that it refers to, directly or indirectly. */
  String getCell(String column) {
    String value = cells.get(column);
    return value != null ? value : Objects.requireNonNull(joinCells().get(column), column);
  }

  Map<String, String> joinCells() {
    Map<String, String> joined = new HashMap<>(cells);
    references.values().forEach(target -> joined.putAll(target.joinCells()));
    return joined;
  }

  int getRowId() {
    return Integer.parseInt(getCell(KEY_COLUMN));
  }

  /** Returns the rows that contain this entity's cells. */
  List<Entity> listRows() {
    return cells.containsKey(KEY_COLUMN)
        ? List.of(this)
        : referrers.stream().flatMap(referrer -> referrer.listRows().stream()).distinct().toList();
  }
}
