package dev.fdrepair.server.sql.relation;

import com.google.common.collect.FluentIterable;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.stream.Stream;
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
    PassClient passes = client.getPassClient();
    return filter
        .findPossibleValues(PASS_COLUMN)
        .map(numbers ->
            FluentIterable.from(
                    numbers.stream()
                        .flatMap(number -> Stream.ofNullable(Ints.tryParse(number.toString())))
                        .distinct()
                        .sorted()
                        .toList())
                .transformAndConcat(number -> findPass(table, number)))
        .orElseGet(() -> FluentIterable.from(passes.readAllPasses(table.getName())));
  }

  private List<Pass> findPass(TableDescriptor table, int number) {
    try {
      return List.of(client.getPassClient().getPass(table.getName(), number));
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return List.of();
    }
  }

  private static boolean canMatch(Filter filter, String column, String text) {
    return filter
        .findPossibleValues(column)
        .map(values -> values.contains(Value.of(text)))
        .orElse(true);
  }
}
