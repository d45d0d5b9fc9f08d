package dev.fdrepair.sql.statement;

import com.google.common.base.Suppliers;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.copy.CopyHeader;
import dev.fdrepair.sql.copy.CopySource;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import java.util.List;
import java.util.function.Supplier;

/** COPY FROM STDIN: a bulk load, and so an atomic upsert that raises the table's version. */
public record CopyFromStatement(RelationName target, List<String> columnNames, CopyFormat format)
    implements Statement {
  /** The parser's buffers and the unacknowledged blocks. A smaller input needs less. */
  private static final long MAX_LOAD_BYTES = 24 << 20;

  @Override
  public Result execute(Session session, List<Datum> arguments) {
    session.checkWriteAccess("COPY FROM", Role.WRITER);
    session.clearTableCache();
    OpenTable table = session.openTable(target);
    List<Integer> targetColumns = table.columns().resolveDistinctColumns(columnNames);
    Supplier<Boolean> isOrderTrusted =
        Suppliers.memoize(() -> !columnNames.isEmpty() || isEmpty(table));
    var header =
        new CopyHeader(
            table.columns().getSchema().columnNames(),
            table.columns().getNames(targetColumns),
            isOrderTrusted::get);
    return new Result.CopyIn(
        targetColumns.size(),
        chunks -> {
          var source =
              new CopySource(session.createSpool(), format, table.columns(), targetColumns, header);
          chunks.forEachRemaining(source.spool()::appendChunk);
          long loadBytes = Math.min(MAX_LOAD_BYTES, (1 << 20) + 3 * source.spool().getSize());
          session.getMemory().getMessageAccount().resizeTo(loadBytes);
          long rowCount = source.validateRows(notice -> session.addNotices(List.of(notice)));
          LoadRequest request = LoadRequest.of(table.getName(), List.of(), List.of());
          session
              .getTransaction()
              .submitOperation(
                  table.table().getDescriptor(),
                  expectedTable -> {
                    session.getMemory().getMessageAccount().resizeTo(loadBytes);
                    session.addNotices(
                        session
                            .getClient()
                            .getLoader()
                            .withExpectedTable(expectedTable)
                            .loadRows(request, source, _ -> {})
                            .notices());
                  });
          return rowCount;
        });
  }

  private static boolean isEmpty(OpenTable table) {
    var scan = new Scan(table.columns().getSchema().getKeyNames(), Filter.ALL, 1);
    try (RowCursor rows = table.table().scan(scan)) {
      return !rows.iterator().hasNext();
    }
  }
}
