package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A bound query. Its rows can be read until its planner is closed. */
public final class QueryPlan {
  private final Planner planner;
  private final Block block;

  QueryPlan(Planner planner, Block block) {
    this.planner = planner;
    this.block = block;
  }

  public List<Field> getFields() {
    List<Field> fields = new ArrayList<>(block.outputs().size());
    for (int index = 0; index < block.outputs().size(); index++) {
      fields.add(new Field(block.names().get(index), block.outputs().get(index).type()));
    }
    return fields;
  }

  public RowStream readRows() {
    return planner.execute(block);
  }

  /** Returns the plan of the cells that this plan's values store. */
  public QueryPlan castToText() {
    Block input =
        block.isDistinct() || block.outputs().stream().anyMatch(block::isRandomKey)
            ? selectAll()
            : block;
    return new QueryPlan(
        planner,
        TextOutputs.aggregateKeyDigits(
            input.withOutputs(
                input.outputs().stream()
                    .map(output -> planner.getCasts().cast(output, SqlType.TEXT))
                    .toList())));
  }

  /**
   * Returns the indexes of the outputs in their table, if they are distinct columns of the only
   * one.
   */
  public Optional<List<Integer>> findStoredColumns() {
    ScanSource scan = block.from().findOnlyScan();
    if (scan == null
        || !scan.getRelation().isTable()
        || !block.outputs().stream().allMatch(Term.Column.class::isInstance)) {
      return Optional.empty();
    }
    List<Integer> columns =
        block.outputs().stream().map(output -> ((Term.Column) output).index()).distinct().toList();
    return Optional.of(columns)
        .filter(_ -> !columns.isEmpty() && columns.size() == block.outputs().size());
  }

  /** Returns the outputs if all are constant. */
  public Optional<List<@Nullable Value>> findConstants() {
    return block.outputs().stream().allMatch(Term.Constant.class::isInstance)
        ? Optional.of(planner.evaluateTerms(block.outputs()))
        : Optional.empty();
  }

  /**
   * Returns the rows of a {@link Planner#planProjection}, if a shard's filter finds exactly those,
   * and no subquery reads their table.
   */
  public Optional<Selection> findSelection() {
    return block.conjuncts().isEmpty()
            && !getScan().isSplit()
            && planner.listScansOfTable(getScan()).size() == 1
        ? Optional.of(getScan().getSelection())
        : Optional.empty();
  }

  /**
   * Returns the columns of its table that a {@link Planner#planProjection} names, also in
   * subqueries.
   */
  public List<Integer> listReferencedColumns() {
    return planner.listScansOfTable(getScan()).stream()
        .flatMap(scan -> scan.listReferencedColumns().stream())
        .distinct()
        .toList();
  }

  /** Throws if a subquery of a {@link Planner#planProjection} has older rows of its table. */
  public void checkNoOlderRows() {
    if (!getScan().isSplit()) {
      planner.checkNoSplit(getScan().getRelation());
    }
  }

  /** Returns a {@link Planner#planProjection} that has these columns after its outputs. */
  public QueryPlan appendColumns(List<Integer> columns, long limit) {
    List<Term> outputs = new ArrayList<>(block.outputs());
    columns.forEach(column -> outputs.add(getScan().getColumn(column)));
    return new QueryPlan(
        planner, Block.ofProjection(block.from(), block.conjuncts(), outputs).withRange(limit, 0));
  }

  private Block selectAll() {
    FromClause rows = new FromBinder(planner).wrapBlock(block, new QueryTree.Alias("", List.of()));
    return Block.ofProjection(rows, List.of(), Lists.transform(rows.columns(), Scope.Entry::term));
  }

  private ScanSource getScan() {
    return requireNonNull(block.from().findOnlyScan());
  }
}
