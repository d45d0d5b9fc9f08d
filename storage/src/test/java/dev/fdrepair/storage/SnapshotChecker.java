package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Compares everything that a scan of a snapshot can read with a {@link TableModel}. */
record SnapshotChecker(StoreFixture fixture, TableModel expected, SplittableRandom random) {
  void checkSnapshot(TableSnapshot snapshot) {
    checkUnmergedLookups(snapshot);
    assertThat(checkRows(snapshot)).hasSize(expected.rows.size());
    assertThat(
            new SnapshotChecker(fixture, expected, new SplittableRandom(fixture.position))
                .checkRows(snapshot.withCommonOrder()))
        .hasSize(expected.rows.size());
  }

  private void checkUnmergedLookups(TableSnapshot snapshot) {
    List<List<String>> rows = expected.rows.keySet().stream().map(expected::getRow).toList();
    var allColumns = new BitSet();
    allColumns.set(0, fixture.allColumns.size());
    for (int column : rows.isEmpty() ? List.<Integer>of() : fixture.allColumns) {
      String value = rows.get((int) (fixture.position + column) % rows.size()).get(column);
      if (value == null) {
        continue;
      }
      snapshot
          .findUnmergedRows(column, Set.of(Value.of(value)), allColumns)
          .ifPresent(batches ->
              assertThat(fixture.scanRows(batches))
                  .doesNotHaveDuplicates()
                  .isSubsetOf(rows)
                  .containsAll(
                      rows.stream().filter(row -> value.equals(row.get(column))).toList()));
    }
  }

  /** Returns the keys of the snapshot's batches. */
  private Set<List<Value>> checkRows(TableSnapshot snapshot) {
    long baseline = random.nextLong(fixture.position + 1);
    List<BitSet> changedRows = snapshot.getRowsChangedAfter(baseline);
    List<List<BitSet>> changedCells = snapshot.getCellsWrittenAfter(baseline);
    Set<List<Value>> scannedKeys = new HashSet<>();
    for (int i = 0; i < changedRows.size(); i++) {
      RowBatch batch = snapshot.getBatches().get(i);
      int column = random.nextInt(fixture.allColumns.size());
      var expectedChangedRows = new BitSet();
      var expectedChangedCells = new BitSet();
      for (int row : StoreFixture.streamLiveRows(batch).toArray()) {
        List<Value> key = fixture.readKey(batch, row);
        assertThat(scannedKeys.add(key)).isTrue();
        assertThat(fixture.readRow(batch, row)).isEqualTo(expected.getRow(key));
        List<TableModel.ModelCell> cells = expected.rows.get(key);
        checkHistory(batch, row, cells);
        expectedChangedRows.set(
            row,
            cells.stream()
                .anyMatch(
                    cell -> Math.max(cell.changePosition(), cell.rewritePosition()) > baseline));
        expectedChangedCells.set(row, cells.get(column).changePosition() > baseline);
      }
      assertThat(changedRows.get(i)).isEqualTo(expectedChangedRows);
      assertThat(changedCells.get(i).get(column)).isEqualTo(expectedChangedCells);
      checkBulkReads(batch, column);
      checkIndex(batch, column);
    }
    assertThat(snapshot.getRowCount()).isEqualTo(scannedKeys.size());
    return scannedKeys;
  }

  private void checkHistory(RowBatch batch, int row, List<TableModel.ModelCell> cells) {
    RowHistory history = batch.getHistory(row);
    assertThat(Lists.transform(fixture.allColumns, history::getCell))
        .isEqualTo(
            Lists.transform(
                cells,
                cell -> cell.history().withNew(cell.changePosition() > expected.repairPosition)));
    List<RowHistory.Feature> features = List.of(RowHistory.Feature.values());
    RowHistory.Feature feature = features.get(random.nextInt(features.size()));
    assertThat(batch.findRowsWithHistory(feature).get(row)).isEqualTo(history.hasFeature(feature));
  }

  private void checkBulkReads(RowBatch batch, int column) {
    ColumnVector vector = batch.getColumn(column);
    int firstRow = random.nextInt(batch.getRowCount());
    int[] codes = new int[random.nextInt(batch.getRowCount() - firstRow) + 1];
    vector.readCodes(firstRow, codes.length, codes);
    assertThat(codes)
        .isEqualTo(
            IntStream.range(firstRow, firstRow + codes.length).map(vector::getCode).toArray());
    int[] rows = random.ints(codes.length, 0, batch.getRowCount()).toArray();
    vector.gatherCodes(rows, rows.length, codes);
    assertThat(codes).isEqualTo(IntStream.of(rows).map(vector::getCode).toArray());
    vector.visitValues(
        codes,
        codes.length,
        (index, bytes, offset, length) ->
            assertThat(new String(bytes, offset, length, StandardCharsets.UTF_8))
                .isEqualTo(Objects.toString(vector.getValue(rows[index]), "")));
    int[] columns = random.ints(rows.length, 0, fixture.allColumns.size()).toArray();
    assertThat(batch.getValues(rows, columns))
        .isEqualTo(
            IntStream.range(0, rows.length)
                .mapToObj(i -> batch.getColumn(columns[i]).getValue(rows[i]))
                .toArray());
    assertThat(batch.getHistories(rows))
        .isEqualTo(IntStream.of(rows).mapToObj(batch::getHistory).toArray());
    Arrays.sort(rows);
    assertThat(StoreFixture.visitCells(vector, rows))
        .isEqualTo(IntStream.of(rows).mapToObj(vector::getValue).toList());
    BitSet overlaidRows = batch.getOverlaidRows(column);
    assertThat(IntStream.of(rows).filter(row -> !overlaidRows.get(row)))
        .allMatch(row -> vector.getCode(row) == batch.getBase().getColumn(column).getCode(row));
  }

  private void checkIndex(RowBatch batch, int column) {
    ColumnIndex index = batch.findIndex(column);
    Value value = batch.getColumn(column).getValue(random.nextInt(batch.getRowCount()));
    if (index != null && value != null) {
      List<Integer> candidates = new ArrayList<>();
      index.visitCandidateRows(
          new int[] {ColumnIndex.hashValue(value)}, 1, (_, row) -> candidates.add(row));
      assertThat(candidates)
          .doesNotHaveDuplicates()
          .containsAll(
              StoreFixture.streamLiveRows(batch)
                  .filter(row -> value.equals(batch.getColumn(column).getValue(row)))
                  .boxed()
                  .toList());
    }
  }
}
