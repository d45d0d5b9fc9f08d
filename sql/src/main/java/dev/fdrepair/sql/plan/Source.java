package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An item of FROM, whose columns are {@code c0, c1, ...} in the generated SQL. */
class Source {
  private final int id;

  /** {@code id} is unique in the statement. */
  Source(int id) {
    this.id = id;
  }

  final int getId() {
    return id;
  }

  final String getAlias() {
    return "t" + id;
  }

  /** Returns the value of each column, given the {@code terms} that output them. */
  final List<Term> createColumns(List<Term> terms) {
    return IntStream.range(0, terms.size())
        .<Term>mapToObj(index ->
            TextOutputs.decodeResult(
                terms.get(index),
                new Term.Column(this, index, terms.get(index).type(), terms.get(index).scale())))
        .toList();
  }

  /** Returns the item of FROM that reads the input with this source's id as {@code types}. */
  final String formatScan(List<SqlType> types) {
    String scan = EngineSql.formatScan(id);
    if (types.stream().allMatch(SqlType::isString)) {
      return scan + " " + getAlias();
    }
    return IntStream.range(0, types.size())
        .mapToObj(index -> EngineSql.formatCast("c" + index, types.get(index)) + " AS c" + index)
        .collect(Collectors.joining(", ", "(SELECT ", " FROM " + scan + ") " + getAlias()));
  }
}
