package dev.fdrepair.sql.relation;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.FluentIterable;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import java.util.Iterator;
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
            .transformAndConcat(table -> () -> readTable(table, filter));
    return RowStream.of(getColumns().scanRows(rows.iterator(), columns, filter)).limitRows(limit);
  }

  /**
   * Omits a table that is dropped before its first row. After that, the result would be partial.
   */
  private Iterator<List<@Nullable Value>> readTable(TableDescriptor table, Filter filter) {
    return new AbstractIterator<>() {
      private @Nullable Iterator<List<@Nullable Value>> rows;

      @Override
      protected @Nullable List<@Nullable Value> computeNext() {
        boolean isFirstRow = rows == null;
        try {
          if (rows == null) {
            rows = listRows(table, filter).iterator();
          }
          return rows.hasNext() ? rows.next() : endOfData();
        } catch (FdRepairException failure) {
          if (isFirstRow && failure.getCode() == ErrorCode.TABLE_NOT_FOUND) {
            return endOfData();
          }
          throw SqlException.translateMissingTable(failure, table.getName());
        }
      }
    };
  }

  private PassClient getPassClient(TableDescriptor table) {
    return client.getAdminClient().withExpectedTable(ExpectedTable.of(table)).getPassClient();
  }

  final FluentIterable<Pass> listPasses(TableDescriptor table, Filter filter) {
    PassClient passes = getPassClient(table);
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
      return List.of(getPassClient(table).getPass(table.getName(), number));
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
