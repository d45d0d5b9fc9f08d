package dev.fdrepair.testkit.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a history's row requests through the Java client. */
public final class JavaHistoryClient implements HistoryClient {
  private final Table table;

  public JavaHistoryClient(Table table) {
    this.table = table;
  }

  @Override
  public CompletableFuture<Boolean> writeRow(RowWrite write) {
    Key key = createKey(write.row());
    Mutation mutation =
        switch (write.kind()) {
          case PUT -> Mutation.put(key).set(HistoryTable.ZIP, HistoryTable.getZip(write.row()));
          case INSERT ->
              Mutation.insert(key).set(HistoryTable.ZIP, HistoryTable.getZip(write.row()));
          case UPDATE -> Mutation.update(key);
          case COMPARE_AND_SET -> Mutation.update(key).onlyIf(matchNote(write.expectedNote()));
          case DELETE -> Mutation.delete(key);
        };
    if (write.kind() != RowWrite.Kind.DELETE) {
      mutation.set(HistoryTable.NOTE, write.note());
    }
    if (write.city() != null) {
      mutation.set(HistoryTable.CITY, write.city());
    }
    return table.writeAsync(mutation);
  }

  @Override
  public CompletableFuture<RowState> readRow(int row) {
    return table
        .getAsync(createKey(row), List.of())
        .thenApply(found -> found.map(JavaHistoryClient::decodeRow).orElse(RowState.ABSENT));
  }

  @Override
  public CompletableFuture<Map<Integer, RowState>> readRows(List<Integer> rows) {
    return table
        .getAllAsync(Lists.transform(rows, JavaHistoryClient::createKey), List.of())
        .thenApply(found -> decodeRows(found.values()));
  }

  @Override
  public Map<Integer, RowState> scanRows() {
    return decodeRows(table.scan(Scan.ALL).toList());
  }

  /** Indexes {@code rows}, and throws IllegalStateException if a key occurs twice. */
  static Map<Integer, RowState> decodeRows(Collection<Row> rows) {
    return rows.stream()
        .collect(
            Collectors.toMap(
                row -> Integer.valueOf(requireNonNull(row.getText(HistoryTable.ID))),
                JavaHistoryClient::decodeRow));
  }

  private static RowState decodeRow(Row row) {
    return new RowState(
        row.getText(HistoryTable.ZIP),
        row.getText(HistoryTable.CITY),
        row.getText(HistoryTable.NOTE));
  }

  private static Filter matchNote(@Nullable String note) {
    return note == null
        ? Filter.isNull(HistoryTable.NOTE)
        : Filter.equalTo(HistoryTable.NOTE, note);
  }

  private static Key createKey(int row) {
    return Key.of(Integer.toString(row));
  }
}
