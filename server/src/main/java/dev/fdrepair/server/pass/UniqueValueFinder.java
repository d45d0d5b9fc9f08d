package dev.fdrepair.server.pass;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.CellVersion;
import dev.fdrepair.client.table.proto.CellVersions;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.PurgedValues;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that a row has or had, and that no other row now has in the same column. It
 * holds one version of the row at a time. Methods block, and one thread calls them at a time.
 */
final class UniqueValueFinder {
  /** Follows every continuation of a prefix in the order of UTF-8 bytes, apart from its own. */
  private static final String MAX_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  private final Table table;
  private final Schema schema;
  private final Key key;
  private final Cancellation cancellation;
  private final PurgedValues values = new PurgedValues();
  private final Set<CellHash> examinedCells = new HashSet<>();

  private boolean hasLogLines;

  private record CellHash(int column, HashCode hash) {}

  UniqueValueFinder(Table table, Key key, Cancellation cancellation) {
    this.table = table;
    this.schema = table.getSchema();
    this.key = key;
    this.cancellation = cancellation;
  }

  /** A row that has already been deleted has values only in its logs and in snapshots. */
  PurgedValues findValues(List<Pass> passes) {
    table.get(key).ifPresent(this::examineRow);
    table
        .getRewriteLog()
        .visitRewrites(
            key,
            entry -> {
              hasLogLines = true;
              examineCell(entry.column(), entry.oldValue());
              examineCell(entry.column(), entry.newValue());
            });
    for (Pass pass : Iterables.filter(passes, Pass::getSnapshotRetained)) {
      try (TableView snapshot = table.openBeforePass(pass.getNumber())) {
        snapshot.get(key).ifPresent(this::examineRow);
      } catch (FdRepairException failure) {
        // A promoted shard that has missed the pass has no such snapshot.
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED
            || pass.getOperationId() > table.getDescriptor().getRecoveryOperationId()) {
          throw failure;
        }
      }
    }
    List<CellVersions> histories =
        table.getReviewReader().readRowHistory(key, List.of()).getCellsList();
    for (int column = 0; column < histories.size(); column++) {
      for (CellVersion version : Iterables.skip(histories.get(column).getVersionsList(), 1)) {
        if (version.hasValue()) {
          examineHistoryText(column, version.getValue());
        }
      }
    }
    return values;
  }

  /** Whether {@link #findValues} has seen the key in a rewrite log. */
  boolean hasLogLines() {
    return hasLogLines;
  }

  boolean appliesToOtherRows(Resolution resolution) {
    return matchesOtherRow(
        Filter.allOf(
            Streams.zip(
                    resolution.getDeterminantList().stream().map(schema::getColumnName),
                    resolution.getKeyList().stream(),
                    Filter::equalTo)
                .toList()));
  }

  private void examineRow(Row row) {
    for (int column = 0; column < row.values().size(); column++) {
      examineCell(column, row.values().get(column));
    }
  }

  private void examineCell(int column, @Nullable Value value) {
    if (value == null) {
      return;
    }
    String text = value.toString();
    if (markExamined(column, text)
        && !matchesOtherRow(Filter.equalTo(schema.getColumnName(column), text))) {
      values.addValue(column, PurgedValues.Prefix.fromValue(text));
    }
  }

  /** A history shows only the start of a long value, so that start must be unique. */
  private void examineHistoryText(int column, String text) {
    Optional<String> prefix = ReviewMessages.findTruncatedPrefix(text);
    if (prefix.isEmpty()) {
      examineCell(column, Value.of(text));
      return;
    }
    String name = schema.getColumnName(column);
    Filter hasPrefix =
        Filter.allOf(
            List.of(
                Filter.atLeast(name, prefix.get()),
                Filter.atMost(name, prefix.get() + MAX_CHARACTER)));
    if (markExamined(column, text) && !matchesOtherRow(hasPrefix)) {
      values.addValue(column, new PurgedValues.Prefix(prefix.get(), false));
    }
  }

  /** Returns false for a cell of the key, which stays, and for one that has been examined. */
  private boolean markExamined(int column, String text) {
    return !schema.isKeyColumn(column)
        && examinedCells.add(new CellHash(column, Hashing.sha256().hashString(text, UTF_8)));
  }

  private boolean matchesOtherRow(Filter filter) {
    cancellation.throwIfCancelled();
    Scan scan = Scan.ALL.withColumns(schema.getKeyNames()).withFilter(filter).withLimit(2);
    return table.scan(scan).toList().stream().anyMatch(row -> !row.values().equals(key.values()));
  }
}
