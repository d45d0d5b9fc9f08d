package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.fdrepair.sql.engine.BatchReader;
import dev.fdrepair.sql.engine.EngineQuery;
import dev.fdrepair.sql.engine.GatherAdmission;
import dev.fdrepair.sql.engine.SingleScan;
import dev.fdrepair.sql.fragment.FragmentReader;
import dev.fdrepair.sql.fragment.RowLists;
import dev.fdrepair.sql.fragment.proto.Fragment;
import dev.fdrepair.sql.fragment.proto.SmallInput;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.ShardedTable;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The engine's inputs for one statement: scans and fragments, by the id of their source. */
final class Inputs {
  /** The rows of tables that a statement's sorts, joins and aggregates may bring to one node. */
  private static final long MAX_GATHERED_ROWS = 10_000_000;

  /** The used columns of a join's other tables, which every shard receives. */
  private static final int MAX_SMALL_INPUT_BYTES = 1 << 20;

  /** What the engine needs for a gathered row, and for each of its cells besides the text. */
  private static final long GATHERED_CELL_BYTES = 32;

  /** A sort has each text in its key and in its row. */
  private static final long TEXT_COPY_COUNT = 2;

  private final PlanContext context;
  private final Map<Integer, EngineQuery.Input> inputsById = new HashMap<>();
  private final Set<Integer> streamedIds = new HashSet<>();
  private long gatheredRowCount;
  private long gatheredBytes;
  private GatherAdmission.@Nullable Ticket ticket;

  Inputs(PlanContext context) {
    this.context = context;
  }

  /** {@code isRepeatable} says whether the statement's cut gives a second scan the same rows. */
  Map<Integer, EngineQuery.Input> toMap(boolean isRepeatable) {
    return isRepeatable
        ? inputsById
        : ImmutableMap.copyOf(Maps.transformValues(inputsById, SingleScan::restrictInput));
  }

  /** Calls {@code starter}, whose query waits for its turn before it gathers many rows. */
  RowStream startQuery(Supplier<RowStream> starter) {
    GatherAdmission.Ticket newTicket =
        context.getExecutor().engine().getGatherAdmission().openTicket();
    ticket = newTicket;
    gatheredBytes = 0;
    try {
      RowStream rows = starter.get();
      newTicket.startOutput();
      return rows.withCloseAction(newTicket::close);
    } catch (RuntimeException | Error failure) {
      newTicket.close();
      throw failure;
    }
  }

  /** Says that the client receives the rows as they arrive, so that their number has no limit. */
  void markStreamed(Source source) {
    streamedIds.add(source.getId());
  }

  void addScan(ScanSource scan) {
    inputsById.put(
        scan.getId(),
        new EngineQuery.Input(
            scan.getSchema().getColumnCount(), columns -> openScan(scan, columns)));
  }

  /** Returns false if no table of {@code fragment} is worth it, or if two are large. */
  boolean addFragment(Source source, Block fragment) {
    Map<ScanSource, ShardedTable> tables = new LinkedHashMap<>();
    for (Source candidate : fragment.from().preservedSources()) {
      var scan = (ScanSource) candidate;
      scan.getRelation()
          .findShardedTable(scan.getSelection())
          .ifPresent(table -> tables.put(scan, table));
    }
    if (tables.isEmpty()) {
      return false;
    }
    Map<ScanSource, Long> rowCounts =
        Maps.toMap(
            tables.keySet(),
            scan -> tables.size() == 1 ? 0 : scan.getRelation().countRows(scan.getSelection()));
    ScanSource largest = Collections.max(tables.keySet(), Comparator.comparing(rowCounts::get));
    Fragment.Builder message = createMessage(fragment, largest);
    int remainingBytes = MAX_SMALL_INPUT_BYTES;
    for (Source other : fragment.from().sources()) {
      if (!other.equals(largest)) {
        SmallInput input = readSmallInput((ScanSource) other, remainingBytes);
        remainingBytes -= input.getRows().getCells().size();
        if (remainingBytes <= 0) {
          return false;
        }
        message.putSmallInputs(other.getId(), input);
      }
    }
    context.getMemory().reserveBytes(MAX_SMALL_INPUT_BYTES - remainingBytes);
    ShardedTable table = requireNonNull(tables.get(largest));
    inputsById.put(
        source.getId(),
        new EngineQuery.Input(
            fragment.outputs().size(),
            columns ->
                limitRows(
                    source,
                    BatchReader.ofRows(readFragment(source, largest, table, message), columns))));
    return true;
  }

  /** Has only the columns that the statement names. */
  private static SmallInput readSmallInput(ScanSource scan, int maxBytes) {
    List<Integer> columns = scan.listReferencedColumns();
    try (RowStream rows = scan.readRows(columns, Block.NO_LIMIT)) {
      return SmallInput.newBuilder()
          .setColumnCount(scan.getSchema().getColumnCount())
          .addAllColumns(columns)
          .setRows(RowLists.encodeRows(rows.iterator(), maxBytes))
          .build();
    }
  }

  private BatchReader openScan(ScanSource scan, List<Integer> columns) {
    Relation relation = scan.getRelation();
    List<Integer> indexes = IntStream.range(0, columns.size()).boxed().toList();
    boolean isLimited = relation.isTable() && !streamedIds.contains(scan.getId());
    Optional<ShardedTable> table =
        isLimited || !scan.getConditions().isEmpty()
            ? relation.findShardedTable(scan.getSelection())
            : Optional.empty();
    if (table.isPresent() && !scan.getConditions().isEmpty()) {
      List<Term> outputs =
          columns.isEmpty()
              ? List.of(Term.Constant.TRUE)
              : columns.stream().<Term>map(scan::getColumn).toList();
      Block fragment =
          Block.ofProjection(
              FromClause.ofSource(scan, scan::toSql, List.of()), scan.getConditions(), outputs);
      return limitRows(
          scan,
          BatchReader.ofRows(
              readFragment(scan, scan, table.get(), createMessage(fragment, scan)), indexes));
    }
    if (table.isPresent()) {
      return openCountedScan(scan, columns, indexes);
    }
    BatchReader reader = BatchReader.ofRows(scan.readRows(columns, Block.NO_LIMIT), indexes);
    return isLimited ? limitRows(scan, reader) : reader;
  }

  /** Asks for the memory of all rows at once, and again as the batches show their length. */
  private BatchReader openCountedScan(
      ScanSource scan, List<Integer> columns, List<Integer> indexes) {
    long rowCount = scan.getRelation().countRows(scan.getSelection());
    long firstRow = gatheredRowCount;
    long firstByte = gatheredBytes;
    checkGatheredRows(firstRow + rowCount);
    // A query that waits here has no scan open, and holds no pages.
    requireNonNull(ticket).awaitBytes(firstByte + estimateRowBytes(rowCount, columns.size()));
    return BatchReader.ofRows(scan.readRows(columns, Block.NO_LIMIT), indexes)
        .peekBatches(batch -> {
          countBatch(batch);
          long rowBytes = (gatheredBytes - firstByte) / (gatheredRowCount - firstRow);
          requireNonNull(ticket)
              .awaitBytes(Math.max(gatheredBytes, firstByte + rowCount * rowBytes));
        });
  }

  private Fragment.Builder createMessage(Block fragment, ScanSource scan) {
    String columns =
        IntStream.range(0, fragment.outputs().size())
            .mapToObj(
                index -> Casts.formatEngineText("c" + index, fragment.outputs().get(index).type()))
            .collect(Collectors.joining(", "));
    return Fragment.newBuilder()
        .setSql("SELECT " + columns + " FROM (" + fragment.toSql() + ")")
        .setTimeZone(context.getTimeZone().getId())
        .setScanIndex(scan.getId());
  }

  private RowStream readFragment(
      Source source, ScanSource scan, ShardedTable table, Fragment.Builder message) {
    if (!streamedIds.contains(source.getId())) {
      requireNonNull(ticket).awaitFragments();
    }
    return FragmentReader.readRows(
        context.getExecutor(), table, scan.getSelection().filter(), message, context.getMemory());
  }

  private BatchReader limitRows(Source source, BatchReader reader) {
    return streamedIds.contains(source.getId())
        ? reader
        : reader.peekBatches(batch -> {
          countBatch(batch);
          requireNonNull(ticket).awaitGrowth(gatheredBytes);
        });
  }

  private void countBatch(BatchReader.Batch batch) {
    gatheredRowCount += batch.rowCount();
    checkGatheredRows(gatheredRowCount);
    gatheredBytes +=
        estimateRowBytes(batch.rowCount(), batch.columns().size())
            + TEXT_COPY_COUNT * batch.countCellBytes();
  }

  private static long estimateRowBytes(long rowCount, int columnCount) {
    return rowCount * (1 + columnCount) * GATHERED_CELL_BYTES;
  }

  private static void checkGatheredRows(long rowCount) {
    if (rowCount > MAX_GATHERED_ROWS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the query would bring at least %d rows to one node to sort, group or join them; the limit is %d. Add a WHERE or a LIMIT, or group by fewer values",
          rowCount,
          MAX_GATHERED_ROWS);
    }
  }
}
