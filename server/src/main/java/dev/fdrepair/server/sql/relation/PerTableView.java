package dev.fdrepair.server.sql.relation;

import com.google.common.collect.FluentIterable;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view that concatenates rows about each table, and skips the tables that a filter excludes. */
abstract class PerTableView implements Relation {
  static final String TABLE_COLUMN = "table_name";
  static final String PASS_COLUMN = "pass";

  final FdRepairClient client;

  PerTableView(FdRepairClient client) {
    this.client = client;
  }

  /** Returns at least those rows about {@code table} that match {@code filter}. */
  abstract Iterable<List<@Nullable Value>> listRows(TableDescriptor table, Filter filter);

  @Override
  public final RowStream readRows(Selection selection, List<Integer> columns, long limit) {
    Filter filter = selection.filter();
    Iterable<List<@Nullable Value>> rows =
        FluentIterable.from(client.getAdminClient().listTables())
            .filter(table -> canMatch(filter, TABLE_COLUMN, table.getName()))
            .transformAndConcat(table -> listRows(table, filter));
    return RowStream.of(getColumns().scanRows(rows.iterator(), columns, filter)).limitRows(limit);
  }

  final FluentIterable<Pass> listPasses(TableDescriptor table, Filter filter) {
    return FluentIterable.from(client.getPassClient().listPasses(table.getName()).getPassesList())
        .filter(pass -> canMatch(filter, PASS_COLUMN, Integer.toString(pass.getNumber())));
  }

  private static boolean canMatch(Filter filter, String column, String text) {
    return filter
        .findPossibleValues(column)
        .map(values -> values.contains(Value.of(text)))
        .orElse(true);
  }
}
