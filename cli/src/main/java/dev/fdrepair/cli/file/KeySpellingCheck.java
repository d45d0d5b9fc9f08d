package dev.fdrepair.cli.file;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.file.proto.ReadReport;
import dev.fdrepair.cli.file.proto.SampledKey;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a feed that would insert a key whose value the table has in another notation, such as
 * {@code 7} and {@code 007}.
 */
public final class KeySpellingCheck {
  private static final int MAX_SPELLINGS_PER_KEY = 256;
  private static final int KEYS_PER_READ = 1_000;

  private final Table table;
  private final List<String> keyColumns;
  private final List<KeySpellings> spellingsByColumn;

  public KeySpellingCheck(Table table, Map<String, List<String>> storedValuesByKeyColumn) {
    this.table = table;
    keyColumns =
        table.getSchema().keyColumns().stream().map(table.getSchema()::getColumnName).toList();
    spellingsByColumn =
        keyColumns.stream()
            .map(name -> new KeySpellings(storedValuesByKeyColumn.getOrDefault(name, List.of())))
            .toList();
  }

  /** Throws INVALID_INPUT if a key of {@code report} is stored only in another notation. */
  public void checkKeys(ReadReport report) {
    Set<Integer> counterColumns = findCounterColumns(report);
    Lists.partition(report.getUnusualKeysList(), KEYS_PER_READ)
        .forEach(keys -> checkBatch(keys, counterColumns));
  }

  private void checkBatch(List<SampledKey> keys, Set<Integer> counterColumns) {
    List<List<Key>> spellingsByKey =
        keys.stream().map(key -> listSpellings(key, counterColumns)).toList();
    Set<Key> storedKeys =
        findStoredKeys(
            spellingsByKey.stream()
                .filter(spellings -> spellings.size() > 1)
                .flatMap(List::stream)
                .toList());
    for (int index = 0; index < keys.size(); index++) {
      Key key = spellingsByKey.get(index).getFirst();
      Key storedKey =
          spellingsByKey.get(index).stream().filter(storedKeys::contains).findFirst().orElse(key);
      if (!storedKey.equals(key)) {
        throw FileErrors.createError(
            keys.get(index).getLocation(),
            ("the table has '%s' in the key column \"%s\", but this file writes it as '%s', which would be another row;"
                    + " write the keys as the table does, or insert this row with `put` first if it is a different one")
                .formatted(formatKey(storedKey), String.join(",", keyColumns), formatKey(key)));
      }
    }
  }

  private Set<Integer> findCounterColumns(ReadReport report) {
    Set<Integer> columns = new HashSet<>();
    for (int column = 0; column < keyColumns.size(); column++) {
      String name = keyColumns.get(column);
      List<String> cells =
          Stream.concat(report.getUnusualKeysList().stream(), report.getUsualCellsList().stream())
              .map(key -> key.getCellsOrDefault(name, ""))
              .toList();
      if (spellingsByColumn.get(column).hasDottedCounters(cells)) {
        columns.add(column);
      }
    }
    return columns;
  }

  /** The first element is the key as the file has it. */
  private List<Key> listSpellings(SampledKey key, Set<Integer> counterColumns) {
    List<List<Value>> cells = new ArrayList<>();
    int spellingCount = 1;
    for (int column = 0; column < keyColumns.size(); column++) {
      String text = key.getCellsOrDefault(keyColumns.get(column), "");
      boolean hasCounters = counterColumns.contains(column);
      cells.add(
          spellingsByColumn.get(column).listSpellings(text).stream()
              .filter(spelling ->
                  !hasCounters
                      || KeySpellings.getCounter(spelling).equals(KeySpellings.getCounter(text)))
              .limit(MAX_SPELLINGS_PER_KEY / spellingCount)
              .map(Value::of)
              .toList());
      spellingCount *= cells.getLast().size();
    }
    return Lists.cartesianProduct(cells).stream().map(Key::new).toList();
  }

  private Set<Key> findStoredKeys(List<Key> keys) {
    Set<Key> storedKeys = new HashSet<>();
    for (List<Key> batch : Lists.partition(keys, KEYS_PER_READ)) {
      storedKeys.addAll(table.getAll(batch, keyColumns.getFirst()).keySet());
    }
    return storedKeys;
  }

  private static String formatKey(Key key) {
    return Joiner.on(',').join(key.values());
  }
}
