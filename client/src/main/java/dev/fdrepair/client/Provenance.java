package dev.fdrepair.client;

import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.GroupFilter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.RewriteLogReader.RowRewrites;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.CellVersion;
import dev.fdrepair.client.table.proto.RowHistoryResponse;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RewriteReason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds where the cells of one table came from. Reads block. Thread-safe. */
public final class Provenance {
  private static final int MAX_SUPPORTING_ROWS = 5;

  /** What gave a cell a value. */
  public enum Origin {
    LOAD,
    CLIENT,
    PASS
  }

  /**
   * One value that a cell has or had.
   *
   * @param value truncated to 200 characters; null for NULL, and unless {@code isValueKnown}
   * @param load the load's number, unless it has left the history of loads
   * @param file unknown for a load of several files that is older than its changes, or that filled
   *     an empty table with 8,192 rows or more per shard
   * @param pass the pass's number, unless its log has been deleted
   * @param time the commit of that load or pass. Any other time is converted from the logical time,
   *     which omits the periods in which the whole cluster was down. Null for data of release 0.2.0
   */
  public record Version(
      @Nullable String value,
      boolean isValueKnown,
      Origin origin,
      @Nullable Integer load,
      @Nullable String file,
      @Nullable Integer pass,
      @Nullable Instant time) {}

  /**
   * The retained {@code versions} of a cell, from the current one to that of the row's insertion.
   */
  public record Cell(String column, List<Version> versions) {}

  private record LoggedChange(Pass pass, RewriteEntry entry) {}

  private final Table table;
  private final NavigableMap<Long, LoadRecord> loadsByTime = new TreeMap<>();

  /** It knows the loads that have committed by now. */
  public Provenance(FdRepairClient client, Table table) {
    this.table = table;
    client
        .getAdminClient()
        .withExpectedTable(ExpectedTable.of(table.getDescriptor()))
        .getLoadHistory(table.getDescriptor().getName())
        .getLoadsList()
        .stream()
        .filter(load -> load.getLogicalTime() != 0)
        .forEach(load -> loadsByTime.put(load.getLogicalTime(), load));
  }

  /** Returns the row's cells in column order, or none if no row has {@code key}. */
  public List<Cell> readCells(Key key) {
    RowHistoryResponse row = table.getReviewReader().readRowHistory(key, List.of());
    List<Long> loadIds =
        row.getCellsList().stream()
            .flatMap(cell -> cell.getVersionsList().stream())
            .flatMap(version -> Stream.ofNullable(findLoad(version)))
            .filter(load -> load.getFilesCount() > 1)
            .map(LoadRecord::getOperationId)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .limit(ReviewMessages.MAX_SEARCHED_LOAD_COUNT)
            .toList();
    if (!loadIds.isEmpty()) {
      row = table.getReviewReader().readRowHistory(key, loadIds);
    }
    List<RowRewrites> rewrites = table.getRewriteLog().findRewritesByPass(key);
    List<Cell> cells = new ArrayList<>();
    for (int column = 0;
        column < Math.min(row.getCellsCount(), table.getSchema().getColumnCount());
        column++) {
      Iterator<LoggedChange> logged = listLoggedChanges(rewrites, column).reversed().iterator();
      List<Version> versions = new ArrayList<>();
      for (CellVersion version : row.getCells(column).getVersionsList()) {
        versions.add(describeVersion(row, version, logged));
      }
      cells.add(new Cell(table.getSchema().getColumnName(column), versions));
    }
    return cells;
  }

  /**
   * Returns the latest version of one cell up to {@code maxTime} that has {@code value}, if the
   * history retains one. It takes one request, and so finds neither a pass nor one of a load's
   * several files.
   */
  public Optional<Version> findVersion(
      Key key, int column, @Nullable Value value, Instant maxTime) {
    RowHistoryResponse row = table.getReviewReader().readRowHistory(key, List.of());
    String text = value == null ? null : ReviewMessages.truncateValue(value);
    return row.getCellsList().stream()
        .skip(column)
        .limit(1)
        .flatMap(cell -> cell.getVersionsList().stream())
        .map(version -> describeVersion(row, version, Collections.emptyIterator()))
        .filter(version -> version.isValueKnown() && Objects.equals(version.value(), text))
        .filter(version -> version.time() == null || !version.time().isAfter(maxTime))
        .findFirst();
  }

  /** Like {@link #findVersion(Key, int, Value, Instant)}, at any time. */
  public Optional<Version> findVersion(Key key, int column, @Nullable Value value) {
    return findVersion(key, column, value, Instant.MAX);
  }

  /**
   * Returns the keys of up to 5 rows of the rewritten row's group that had the new value in the
   * pass's snapshot. There are none once that has been released, nor for a rewrite that is no vote.
   */
  public static List<Key> findSupportingRows(PassLog log, RewriteEntry entry) {
    if (entry.reason() != RewriteReason.VOTE || !log.pass().getSnapshotRetained()) {
      return List.of();
    }
    Rule rule = log.rules().get(entry.ruleIndex());
    Schema schema = log.table().getSchema();
    try (TableView before = log.table().openBeforePass(entry.pass());
        TableView after = log.table().openAfterPass(entry.pass())) {
      List<Value> key =
          after.get(entry.key()).stream()
              .flatMap(row ->
                  rule.determinant().stream()
                      .flatMap(column -> Stream.ofNullable(row.values().get(column))))
              .toList();
      if (key.size() < rule.determinant().size()) {
        return List.of();
      }
      String column = schema.getColumnName(entry.column());
      Value value = entry.newValue();
      Filter filter =
          GroupFilter.createFilter(schema, rule, key)
              .and(
                  value == null ? Filter.isNull(column) : Filter.equalTo(column, value.toString()));
      return before
          .scan(
              Scan.ALL
                  .withColumns(schema.getKeyNames())
                  .withFilter(filter)
                  .withLimit(MAX_SUPPORTING_ROWS))
          .toList()
          .stream()
          .map(row -> new Key(row.values().stream().map(Objects::requireNonNull).toList()))
          .sorted(PassLog.KEY_ORDER)
          .toList();
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
        throw failure;
      }
      return List.of();
    }
  }

  private static List<LoggedChange> listLoggedChanges(List<RowRewrites> rewrites, int column) {
    return rewrites.stream()
        .filter(RowRewrites::isCommitted)
        .flatMap(group ->
            group.entries().stream()
                .filter(entry -> entry.column() == column && !entry.superseded())
                .map(entry -> new LoggedChange(group.pass(), entry)))
        .toList();
  }

  /**
   * {@code logged} has the cell's log lines that no later version has matched, the latest first.
   */
  private Version describeVersion(
      RowHistoryResponse row, CellVersion version, Iterator<LoggedChange> logged) {
    String value = version.hasValue() ? version.getValue() : null;
    boolean isKnown = !version.getIsValueUnknown();
    CellOrigin origin = CellOrigin.valueOf(version.getOrigin());
    if (origin.isMadeByPass()) {
      Pass pass = findPass(logged, value);
      return pass == null
          ? new Version(value, isKnown, Origin.PASS, null, null, null, convertTime(row, version))
          : new Version(
              value,
              isKnown,
              Origin.PASS,
              null,
              null,
              pass.getNumber(),
              Instant.ofEpochMilli(pass.getEndTimeMillis()));
    }
    LoadRecord load = findLoad(version);
    if (load == null) {
      return new Version(
          value,
          isKnown,
          origin == CellOrigin.LOAD ? Origin.LOAD : Origin.CLIENT,
          null,
          null,
          null,
          convertTime(row, version));
    }
    boolean hasFile =
        (version.hasFile() || load.getFilesCount() == 1)
            && version.getFile() < load.getFilesCount();
    return new Version(
        value,
        isKnown,
        Origin.LOAD,
        load.getNumber(),
        hasFile ? load.getFiles(version.getFile()) : null,
        null,
        Instant.ofEpochMilli(load.getTimeMillis()));
  }

  /** An undo removes a version, and so is not the origin of the one that it uncovers. */
  private static @Nullable Pass findPass(Iterator<LoggedChange> logged, @Nullable String value) {
    while (logged.hasNext()) {
      LoggedChange change = logged.next();
      Value newValue = change.entry().newValue();
      RewriteReason reason = change.entry().reason();
      if ((reason.isRepair() || reason == RewriteReason.RESOLVE)
          && Objects.equals(
              newValue == null ? null : ReviewMessages.truncateValue(newValue), value)) {
        return change.pass();
      }
    }
    return null;
  }

  private @Nullable LoadRecord findLoad(CellVersion version) {
    return CellOrigin.valueOf(version.getOrigin()) == CellOrigin.LOAD
        ? loadsByTime.get(version.getLogicalTime())
        : null;
  }

  /** Counts back from the next load, or from now, so that later downtimes do not shift the time. */
  private @Nullable Instant convertTime(RowHistoryResponse row, CellVersion version) {
    long time = version.getLogicalTime();
    Map.Entry<Long, LoadRecord> next = loadsByTime.ceilingEntry(time);
    long offset =
        next == null
            ? row.getTimeMillis() - row.getLogicalTime()
            : next.getValue().getTimeMillis() - next.getKey();
    return time == 0 ? null : Instant.ofEpochMilli(time + offset);
  }
}
