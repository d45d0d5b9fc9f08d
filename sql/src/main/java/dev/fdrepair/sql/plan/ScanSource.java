package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.type.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A table or a view in FROM, with the conditions that have been pushed into its scan. */
final class ScanSource extends Source {
  private Relation relation;
  private final List<Filter> filters = new ArrayList<>();

  /** What the shards evaluate in the engine. The query evaluates it again, so it is optional. */
  private final List<Term> conditions = new ArrayList<>();

  private final BitSet referencedColumns = new BitSet();
  private final BitSet listedKeyColumns = new BitSet();
  private int filterTermCount;
  private boolean isSplit;

  ScanSource(int id, Relation relation) {
    super(id);
    this.relation = relation;
  }

  Relation getRelation() {
    return relation;
  }

  /** Whether a condition that is in no {@link #getSelection} restricts the scan to one split. */
  boolean isSplit() {
    return isSplit;
  }

  Schema getSchema() {
    return relation.getColumns().getSchema();
  }

  Term.Column getColumn(int index) {
    return new Term.Column(
        this, index, relation.getColumns().getFields().get(index).type(), Scale.ZERO);
  }

  boolean isKeyColumn(int index) {
    return relation.isTable() && getSchema().isKeyColumn(index);
  }

  void markReferenced(int column) {
    referencedColumns.set(column);
  }

  /** Returns the columns that the statement has named so far. */
  List<Integer> listReferencedColumns() {
    return referencedColumns.stream().boxed().toList();
  }

  /**
   * Restricts the scan to the split that {@code conjunct} names, and returns whether it names one.
   */
  boolean pushSplit(Term conjunct) {
    if (!(conjunct instanceof Term.Call call
        && call.operator().equals(Operator.IN_SPLIT)
        && call.operands().getFirst() instanceof Term.Constant token)) {
      return false;
    }
    String text = token.text();
    if (text == null) {
      filters.add(Filter.NONE);
    } else {
      relation = relation.openSplit(text);
      isSplit = true;
    }
    return true;
  }

  /** Pushes {@code conjunct} if it tests only this source. Returns whether a filter replaces it. */
  @CanIgnoreReturnValue
  boolean pushCondition(Term conjunct) {
    var converter = new FilterConverter(this);
    Filter filter = converter.convert(conjunct, false);
    if (filter == null
        || filterTermCount + converter.getTermCount() >= RowLimits.MAX_FILTER_TERMS) {
      if (Pushdown.isPortable(conjunct, List.of(this))) {
        conditions.add(conjunct);
      }
      return false;
    }
    filters.add(filter);
    filterTermCount += converter.getTermCount();
    if (conjunct instanceof Term.Call call
        && call.operator().equals(Operator.IN)
        && call.operands().getFirst() instanceof Term.Column column
        && isKeyColumn(column.index())) {
      listedKeyColumns.set(column.index());
    }
    return true;
  }

  List<Term> getConditions() {
    return conditions;
  }

  Selection getSelection() {
    int keyCount = getSchema().keyColumns().size();
    return new Selection(
        Filter.allOf(filters),
        filters.size() == keyCount && listedKeyColumns.cardinality() == keyCount);
  }

  /** Returns the rows that pass the filter. If {@code columns} is empty, they have some cell. */
  RowStream readRows(List<Integer> columns, long limit) {
    return relation.readRows(getSelection(), columns.isEmpty() ? List.of(0) : columns, limit);
  }

  String toSql() {
    return formatScan(Lists.transform(relation.getColumns().getFields(), Field::type));
  }
}
