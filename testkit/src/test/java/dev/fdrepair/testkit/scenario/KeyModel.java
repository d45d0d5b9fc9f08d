package dev.fdrepair.testkit.scenario;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One key of a table, with every write that it has ever had. A load applies its events one by one.
 * An undo repeats the load without the undone files, and keeps what anybody else has written.
 */
final class KeyModel {
  static final String SEQUENCE_COLUMN = "lsn";
  static final List<String> COLUMNS = List.of(SEQUENCE_COLUMN, "note", "amount");
  private static final int CLIENT = 0;

  private State state = new State(null, null);
  private final List<Write> writes = new ArrayList<>();
  private final Map<Integer, AppliedLoad> loads = new HashMap<>();

  /** {@code cells} lacks the unchanged ones. */
  record Event(int file, boolean isDeletion, Map<String, String> cells) {
    int getSequence() {
      return parseSequence(cells);
    }
  }

  record Options(boolean isIfNewer, boolean isUpdateOnly, boolean keepsFirst) {}

  /** {@code earlier} is the last deletion under {@code --if-newer}, unless this is one. */
  private record Tombstone(
      int author, int sequence, boolean isConditional, @Nullable Tombstone earlier) {
    Tombstone withEarlier(@Nullable Tombstone previous) {
      return new Tombstone(
          author,
          sequence,
          false,
          previous == null || previous.isConditional ? previous : previous.earlier);
    }

    int getMaxSequence() {
      return earlier == null ? sequence : Math.max(sequence, earlier.sequence);
    }
  }

  private record State(@Nullable Map<String, String> cells, @Nullable Tombstone tombstone) {}

  /** A write without a file is that of a whole row, which only its actual reversal removes. */
  private record Write(int author, OptionalInt file, Set<String> columns) {}

  private record AppliedLoad(
      State before,
      List<Event> events,
      Options options,
      boolean hasDiscardedFile,
      Set<Integer> undoneFiles) {}

  @Nullable Map<String, String> getCells() {
    return state.cells;
  }

  void writeCell(String column, String value) {
    Map<String, String> cells = new HashMap<>(requireNonNullElse(state.cells, Map.of()));
    cells.put(column, value);
    writes.add(
        new Write(
            CLIENT,
            OptionalInt.empty(),
            state.cells == null ? Set.copyOf(COLUMNS) : Set.of(column)));
    state = new State(cells, state.tombstone);
  }

  void deleteRow() {
    if (state.cells != null) {
      state =
          new State(
              null,
              new Tombstone(CLIENT, parseSequence(state.cells), false, null)
                  .withEarlier(state.tombstone));
      writes.add(new Write(CLIENT, OptionalInt.empty(), Set.copyOf(COLUMNS)));
    }
  }

  /** {@code input} is in the order of files and lines. */
  void applyLoad(int load, List<Event> input, Options options) {
    ToIntFunction<Event> order = event -> options.isIfNewer ? event.getSequence() : 0;
    List<Event> events = new ArrayList<>();
    boolean hasDiscardedFile = false;
    for (Event event : input.stream().sorted(Comparator.comparingInt(order)).toList()) {
      if (!options.keepsFirst
          || events.isEmpty()
          || order.applyAsInt(events.getLast()) != order.applyAsInt(event)) {
        events.add(event);
      } else {
        hasDiscardedFile |= event.file != events.getLast().file;
      }
    }
    State before = state;
    List<Event> applied =
        events.stream().dropWhile(event -> !isNewer(event, before, options)).toList();
    loads.put(load, new AppliedLoad(before, applied, options, hasDiscardedFile, new HashSet<>()));
    state = replayLoad(load);
    for (Event event : applied) {
      writes.add(
          new Write(
              load,
              OptionalInt.of(event.file),
              event.isDeletion ? Set.copyOf(COLUMNS) : event.cells.keySet()));
    }
    if (state.cells != null
        && (before.cells == null
            || (!Objects.equals(before.tombstone, state.tombstone)
                && !before.cells.equals(state.cells)))) {
      writes.add(new Write(load, OptionalInt.empty(), Set.copyOf(COLUMNS)));
    }
    // The load's own writes may all be removed, so an empty one marks its position.
    writes.add(new Write(load, OptionalInt.empty(), Set.of()));
  }

  /**
   * {@code files} are all that have been undone, including now. A key that has lost a file's row as
   * a duplicate is skipped until those are all of the load's files.
   */
  void undoFiles(int load, Set<Integer> files, boolean areAllFiles) {
    if (!loads.containsKey(load) || (loads.get(load).hasDiscardedFile && !areAllFiles)) {
      return;
    }
    State current = replayLoad(load);
    loads.get(load).undoneFiles.addAll(files);
    State target = replayLoad(load);
    Set<String> laterColumns = new HashSet<>();
    writes.reversed().stream()
        .takeWhile(write -> write.author != load)
        .forEach(write -> laterColumns.addAll(write.columns));
    writes.removeIf(write -> write.author == load && write.file.stream().anyMatch(files::contains));
    boolean hasDeletion = !Objects.equals(current.tombstone, target.tombstone);
    Map<String, String> cells = state.cells;
    if (current.cells == null) {
      if (cells == null && (state.tombstone == null || state.tombstone.author == load)) {
        cells = target.cells;
      }
    } else if (cells != null
        && (laterColumns.isEmpty() || (target.cells != null && !hasDeletion))) {
      cells =
          target.cells == null
              ? null
              : restoreCells(cells, current.cells, target.cells, laterColumns);
    }
    if (!Objects.equals(cells, state.cells)
        && (cells == null) == (loads.get(load).before.cells == null)) {
      writes.removeIf(
          write -> write.author == load && write.file.isEmpty() && !write.columns.isEmpty());
    }
    Tombstone tombstone = state.tombstone;
    if (hasDeletion && tombstone != null && tombstone.author == load) {
      tombstone = target.tombstone;
    } else if (hasDeletion
        && tombstone != null
        && tombstone.earlier != null
        && tombstone.earlier.author == load) {
      tombstone = tombstone.withEarlier(target.tombstone);
    }
    state = new State(cells, tombstone);
  }

  @Override
  public String toString() {
    return state + " after " + writes + " of " + loads;
  }

  private static Map<String, String> restoreCells(
      Map<String, String> cells,
      Map<String, String> current,
      Map<String, String> target,
      Set<String> laterColumns) {
    Map<String, String> restored = new HashMap<>(cells);
    for (String column : COLUMNS) {
      if (!Objects.equals(current.get(column), target.get(column))
          && !laterColumns.contains(column)) {
        restored.compute(column, (_, _) -> target.get(column));
      }
    }
    return restored;
  }

  private State replayLoad(int number) {
    AppliedLoad load = loads.get(number);
    Map<String, String> cells = load.before.cells;
    Tombstone tombstone = load.before.tombstone;
    for (Event event :
        load.events.stream()
            .filter(event -> !load.undoneFiles.contains(event.file))
            .dropWhile(event -> !isNewer(event, load.before, load.options))
            .toList()) {
      if (!event.isDeletion) {
        if (cells != null || !load.options.isUpdateOnly) {
          cells = new HashMap<>(requireNonNullElse(cells, Map.of()));
          cells.putAll(event.cells);
        }
      } else if (load.options.isIfNewer) {
        tombstone = new Tombstone(number, event.getSequence(), true, null);
        cells = null;
      } else if (cells != null) {
        tombstone = new Tombstone(number, parseSequence(cells), false, null).withEarlier(tombstone);
        cells = null;
      }
    }
    return new State(cells, tombstone);
  }

  private static boolean isNewer(Event event, State stored, Options options) {
    if (!options.isIfNewer) {
      return true;
    }
    if (stored.cells == null) {
      return stored.tombstone == null || event.getSequence() > stored.tombstone.getMaxSequence();
    }
    return event.getSequence() > parseSequence(stored.cells) - (event.isDeletion ? 1 : 0);
  }

  private static int parseSequence(Map<String, String> cells) {
    return Integer.parseInt(cells.getOrDefault(SEQUENCE_COLUMN, "-1"));
  }
}
