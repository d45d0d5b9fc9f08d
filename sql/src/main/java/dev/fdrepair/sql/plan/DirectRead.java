package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers a query without the engine if it selects only columns, constants or a row count. */
final class DirectRead {
  private interface CellGetter {
    @Nullable Value getCell(List<@Nullable Value> row);
  }

  private DirectRead() {}

  /** Returns null if {@code block} needs the engine. */
  static @Nullable RowStream tryRead(Block block) {
    ScanSource scan = block.from().findOnlyScan();
    Block.Grouping grouping = block.grouping();
    if ((scan == null && !block.from().sources().isEmpty())
        || !block.conjuncts().isEmpty()
        || block.isDistinct()
        || !block.distinctKeys().isEmpty()
        || !block.order().isEmpty()
        || block.offset() > 0
        || (grouping != null
            && !(grouping.keys().isEmpty() && grouping.having().equals(Term.Constant.TRUE)))) {
      return null;
    }
    Map<Integer, Integer> indexesByColumn = new LinkedHashMap<>();
    List<CellGetter> getters = new ArrayList<>(block.outputs().size());
    for (Term output : block.outputs()) {
      if (output instanceof Term.Column column && isSentAsStored(column.type())) {
        int index = indexesByColumn.computeIfAbsent(column.index(), _ -> indexesByColumn.size());
        getters.add(row -> row.get(index));
      } else if (output instanceof Term.Constant constant && !constant.type().isNamedObjectId()) {
        Value value = formatConstant(constant);
        getters.add(_ -> value);
      } else if (output instanceof Term.Call call && call.operator().equals(Operator.COUNT_ROWS)) {
        getters.add(List::getFirst);
      } else {
        return null;
      }
    }
    RowStream rows;
    if (scan == null || grouping != null) {
      long rowCount = scan == null ? 1 : scan.getRelation().countRows(scan.getSelection());
      rows = RowStream.of(List.of(SqlType.formatRow(rowCount))).limitRows(block.limit());
    } else {
      rows = scan.readRows(List.copyOf(indexesByColumn.keySet()), block.limit());
    }
    return indexesByColumn.size() == getters.size()
        ? rows
        : rows.mapRows(row -> projectRow(getters, row));
  }

  private static List<@Nullable Value> projectRow(
      List<CellGetter> getters, List<@Nullable Value> row) {
    return Lists.<CellGetter, @Nullable Value>transform(getters, getter -> getter.getCell(row));
  }

  private static boolean isSentAsStored(SqlType type) {
    return !type.isArray() && type != SqlType.TIMESTAMPTZ;
  }

  private static @Nullable Value formatConstant(Term.Constant constant) {
    String text = constant.text();
    return Value.ofNullable(
        text != null && constant.type().isNumber()
            ? TextFormat.normalizeText(text, constant.type(), ZoneOffset.UTC)
            : text);
  }
}
