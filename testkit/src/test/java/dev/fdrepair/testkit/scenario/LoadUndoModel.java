package dev.fdrepair.testkit.scenario;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table that remembers who last wrote each cell, and what each load replaced. */
final class LoadUndoModel {
  private static final int CLIENT = 0;
  private static final List<String> COLUMNS = List.of("note", "amount");

  private final Map<String, ModelRow> rows = new TreeMap<>();
  private final Map<String, Integer> deletersById = new HashMap<>();
  private final NavigableMap<Integer, List<Change>> changesByLoad = new TreeMap<>();
  private final Set<Integer> undoneLoads = new HashSet<>();

  /**
   * {@code inserter} is the negated number of the load if that load's undo has inserted the row.
   */
  private static final class ModelRow {
    final int inserter;
    final Map<String, String> cells = new HashMap<>();
    final Map<String, Integer> writers = new HashMap<>();

    /** The clients and loads that have written or changed the row, as far as it remembers. */
    final Set<Integer> changers = new HashSet<>();

    int lastLoad;

    ModelRow(int inserter) {
      this.inserter = inserter;
      lastLoad = inserter;
    }

    int getWriter(String column) {
      return writers.getOrDefault(column, inserter);
    }
  }

  /** A null map is an absent row. */
  private record Change(
      String id, @Nullable Map<String, String> before, @Nullable Map<String, String> after) {}

  Map<String, List<@Nullable String>> getRows() {
    return new TreeMap<>(
        Maps.transformValues(
            rows, row -> new ArrayList<>(Lists.transform(COLUMNS, row.cells::get))));
  }

  void writeCell(String id, String column, String value) {
    ModelRow row = rows.computeIfAbsent(id, _ -> new ModelRow(CLIENT));
    row.cells.put(column, value);
    row.writers.put(column, CLIENT);
    row.changers.add(CLIENT);
  }

  void deleteRow(String id) {
    if (rows.remove(id) != null) {
      deletersById.put(id, CLIENT);
    }
  }

  void applyLoad(int load, Map<String, Map<String, String>> upserts, Set<String> deletions) {
    List<Change> changes = new ArrayList<>();
    for (String id : deletions) {
      ModelRow row = rows.remove(id);
      if (row != null) {
        changes.add(new Change(id, Map.copyOf(row.cells), null));
        deletersById.put(id, load);
      }
    }
    upserts.forEach((id, cells) -> {
      Map<String, String> before = rows.containsKey(id) ? Map.copyOf(rows.get(id).cells) : null;
      ModelRow row = rows.computeIfAbsent(id, _ -> new ModelRow(load));
      row.cells.putAll(cells);
      row.lastLoad = load;
      cells.keySet().forEach(column -> row.writers.put(column, load));
      if (before != null && !before.equals(row.cells)) {
        row.changers.add(load);
      }
      changes.add(new Change(id, before, Map.copyOf(row.cells)));
    });
    changesByLoad.put(load, changes);
  }

  /** Returns a load that is not undone, half of the time the latest. */
  Optional<Integer> pickLoad(SplittableRandom random) {
    List<Integer> loads = List.copyOf(Sets.difference(changesByLoad.keySet(), undoneLoads));
    return loads.isEmpty()
        ? Optional.empty()
        : Optional.of(
            random.nextBoolean() ? loads.getLast() : loads.get(random.nextInt(loads.size())));
  }

  void undoLoad(int load) {
    undoneLoads.add(load);
    IntPredicate isUndone = writer -> writer >= load && undoneLoads.contains(writer);
    for (Change change : changesByLoad.get(load)) {
      ModelRow row = rows.get(change.id());
      if (change.after() == null) {
        if (row == null && isUndone.test(deletersById.get(change.id()))) {
          var restored = new ModelRow(-load);
          restored.cells.putAll(change.before());
          rows.put(change.id(), restored);
        }
      } else if (row != null && change.before() == null) {
        if (row.inserter == load
            && isUndone.test(row.lastLoad)
            && Stream.concat(row.writers.values().stream(), row.changers.stream())
                .allMatch(isUndone::test)) {
          rows.remove(change.id());
        }
      } else if (row != null) {
        for (String column : COLUMNS) {
          String loaded = change.after().get(column);
          if (!Objects.equals(loaded, change.before().get(column))
              && isUndone.test(Math.abs(row.getWriter(column)))
              && Objects.equals(row.cells.get(column), loaded)) {
            row.cells.compute(column, (_, _) -> change.before().get(column));
          }
        }
      }
    }
  }
}
