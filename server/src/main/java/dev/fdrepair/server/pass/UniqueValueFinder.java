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
    List<CellVersions> histories = table.getReviewReader().readWholeRowHistory(key).getCellsList();
    for (int column = 0; column < histories.size(); column++) {
      for (CellVersion version : Iterables.skip(histories.get(column).getVersionsList(), 1)) {
        if (version.hasValue()) {
          examineCell(column, Value.of(version.getValue()));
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

  /** Decisions show only the start of a long value, which is secret only if that is unique too. */
  private void examineCell(int column, @Nullable Value value) {
    if (value == null || !markExamined(column, value.toString())) {
      return;
    }
    String name = schema.getColumnName(column);
    String text = value.toString();
    String truncation = ReviewMessages.truncateValue(value);
    Optional<String> prefix = ReviewMessages.findTruncatedPrefix(truncation);
    if (prefix.isPresent() && !matchesOtherRow(createPrefixFilter(name, prefix.get()))) {
      values.addTruncation(column, truncation);
      return;
    }
    // A history of version 8 has only the truncation, which then stands for other rows' values too.
    boolean isSharedTruncation = prefix.isPresent() && text.equals(truncation);
    if (!isSharedTruncation && !matchesOtherRow(Filter.equalTo(name, text))) {
      values.addValue(column, text);
    }
  }

  private static Filter createPrefixFilter(String columnName, String prefix) {
    return Filter.allOf(
        List.of(
            Filter.atLeast(columnName, prefix), Filter.atMost(columnName, prefix + MAX_CHARACTER)));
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
