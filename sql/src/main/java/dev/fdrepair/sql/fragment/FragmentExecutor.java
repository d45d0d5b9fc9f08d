package dev.fdrepair.sql.fragment;

import com.google.common.collect.Iterators;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.ChunkCursor;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.engine.BatchReader;
import dev.fdrepair.sql.engine.Engine;
import dev.fdrepair.sql.engine.EngineQuery;
import dev.fdrepair.sql.engine.PureFunctions;
import dev.fdrepair.sql.engine.SingleScan;
import dev.fdrepair.sql.fragment.proto.Fragment;
import dev.fdrepair.sql.fragment.proto.SmallInput;
import dev.fdrepair.sql.relation.RowStream;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Executes a fragment on this node. Its scan is local if this node leads the shard. */
public record FragmentExecutor(FdRepairClient client, Engine engine, int nodeId) {
  RowStream execute(Fragment fragment, MemoryAccount memory) {
    Table table = client.openTable(fragment.getTable()).withResultMemory(() -> memory);
    Map<Integer, EngineQuery.Input> inputs = new HashMap<>();
    fragment
        .getSmallInputsMap()
        .forEach((index, input) ->
            inputs.put(
                index,
                new EngineQuery.Input(
                    input.getColumnCount(), columns -> readSmallInput(input, columns))));
    inputs.put(
        fragment.getScanIndex(),
        SingleScan.restrictInput(
            new EngineQuery.Input(
                table.getSchema().getColumnCount(),
                columns -> scanShard(table, fragment.getScan(), columns))));
    return engine.execute(
        new EngineQuery(
            fragment.getSql(),
            inputs,
            ZoneId.of(fragment.getTimeZone()),
            PureFunctions::callFunction));
  }

  private static BatchReader readSmallInput(SmallInput input, List<Integer> columns) {
    return BatchReader.ofRows(
        RowStream.of(RowLists.decodeRows(input.getRows())),
        columns.stream().map(input.getColumnsList()::indexOf).toList());
  }

  private static BatchReader scanShard(Table table, ScanRequest scan, List<Integer> columns) {
    ChunkCursor chunks = table.scanChunks(scan.toBuilder().addAllColumns(columns).build());
    return new BatchReader(
        Iterators.concat(Iterators.transform(chunks, FragmentExecutor::decodeChunk)),
        chunks::close);
  }

  /** Only a chunk without columns, which is a count, can exceed a batch. */
  private static Iterator<BatchReader.Batch> decodeChunk(RowChunk chunk) {
    List<ColumnCells> columns = chunk.getColumnsList().stream().map(ColumnCells::new).toList();
    return IntStream.iterate(
            chunk.getRowCount(),
            remaining -> remaining > 0,
            remaining -> remaining - BatchReader.MAX_BATCH_ROWS)
        .mapToObj(remaining ->
            new BatchReader.Batch(Math.min(remaining, BatchReader.MAX_BATCH_ROWS), columns))
        .iterator();
  }
}
