package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Divides a block into a fragment, which runs on each shard of its largest table, and a final stage
 * on the session's node. The fragment joins the shard's rows with the block's other, small tables,
 * filters them, and computes partial aggregates, distinct rows or the first rows in order.
 */
final class Pushdown {
  private final Planner planner;
  private final Block block;
  private final Source partialSource;

  /** The fragment's outputs, which are the columns of {@link #partialSource}. */
  private final List<Term> partialTerms = new ArrayList<>();

  private final List<Term> partialKeys = new ArrayList<>();
  private boolean isDivisible = true;

  private Pushdown(Planner planner, Block block) {
    this.planner = planner;
    this.block = block;
    this.partialSource = planner.createSource();
  }

  /** Whether a shard that has {@code sources} can evaluate {@code term}. */
  static boolean isPortable(Term term, List<? extends Source> sources) {
    return !term.contains(part ->
        switch (part) {
          case Term.Column column -> !sources.contains(column.source());
          case Term.Subquery _ -> true;
          case Term.Call call ->
              call.operator().kind() != Operator.Kind.SCALAR && !call.isAggregate();
          case Term.Constant _ -> false;
        });
  }

  /** Returns the final stage, or {@code block} itself if a fragment cannot reduce its rows. */
  static Block divideBlock(Planner planner, Block block) {
    FromClause from = block.from();
    boolean reducesRows =
        block.grouping() != null
            || block.isDistinct()
            || !block.distinctKeys().isEmpty()
            || (!block.order().isEmpty() && block.limit() != Block.NO_LIMIT)
            || from.sources().size() > 1;
    boolean hasPortableInput =
        from.sources().stream().allMatch(ScanSource.class::isInstance)
            && from.preservedSources().stream()
                .anyMatch(source -> ((ScanSource) source).getRelation().isTable())
            && Stream.concat(block.conjuncts().stream(), from.joinConditions().stream())
                .allMatch(term -> isPortable(term, from.sources()));
    return reducesRows && hasPortableInput ? new Pushdown(planner, block).divide() : block;
  }

  private Block divide() {
    Block.Grouping grouping = block.grouping();
    if (grouping != null) {
      grouping.keys().forEach(this::addKey);
    }
    Block finalStage =
        block.mapResultTerms(grouping == null ? this::shipTerm : this::splitAggregates);
    if (!isDivisible || !planner.getInputs().addFragment(partialSource, createFragment())) {
      return block;
    }
    List<SqlType> types = Lists.transform(partialTerms, Term::type);
    return finalStage.withInput(
        FromClause.ofSource(partialSource, () -> partialSource.formatScan(types), List.of()),
        List.of(),
        grouping == null
            ? null
            : new Block.Grouping(
                grouping.keys().stream().map(this::addOutput).toList(),
                requireNonNull(finalStage.grouping()).having()));
  }

  private Block createFragment() {
    if (partialTerms.isEmpty()) {
      addOutput(
          block.grouping() == null
              ? Term.Constant.TRUE
              : Operator.COUNT_ROWS.apply(SqlType.BIGINT));
    }
    if (block.grouping() != null) {
      return Block.ofProjection(block.from(), block.conjuncts(), partialTerms)
          .withInput(
              block.from(), block.conjuncts(), new Block.Grouping(partialKeys, Term.Constant.TRUE));
    }
    // The final stage sees no duplicates or late rows only if the shards evaluate every term.
    if (!block
        .streamResultTerms()
        .allMatch(term -> isPortable(term, block.from().sources()) && isTransferable(term))) {
      return Block.ofProjection(block.from(), block.conjuncts(), partialTerms);
    }
    Block fragment = block.withOutputs(partialTerms).withRange(block.getRangeEnd(), 0);
    return block.limit() == Block.NO_LIMIT && block.distinctKeys().isEmpty()
        ? fragment.withoutOrder()
        : fragment;
  }

  /** Replaces the largest parts of {@code term} that a shard can evaluate. */
  private Term shipTerm(Term term) {
    if (term instanceof Term.Constant) {
      return term;
    }
    if (isPortable(term, block.from().sources()) && isTransferable(term)) {
      return addOutput(term);
    }
    return mapOperands(term, this::shipTerm);
  }

  private Term splitAggregates(Term term) {
    if (requireNonNull(block.grouping()).keys().contains(term)) {
      return addOutput(term);
    }
    if (!(term instanceof Term.Call call) || !call.isAggregate()) {
      return mapOperands(term, this::splitAggregates);
    }
    if (call.hasKind(Operator.Kind.DISTINCT_AGGREGATE)) {
      // Without a key, a shard would yield a row even if it has none.
      addKey(call.operands().getFirst());
      return call.mapOperands(
          operand -> operand instanceof Term.Constant ? operand : addKey(operand));
    }
    isDivisible &= call.hasKind(Operator.Kind.MERGEABLE_AGGREGATE);
    return Operator.of(
            EngineSql.formatCast(call.operator().mergeTemplate(), call.type()),
            Operator.Kind.AGGREGATE)
        .apply(call.type(), addOutput(call));
  }

  /** The final stage has no column of the block's sources, to which a subquery may refer. */
  private Term mapOperands(Term term, UnaryOperator<Term> function) {
    if ((term instanceof Term.Subquery subquery && subquery.isCorrelated())
        || term instanceof Term.Column) {
      isDivisible = false;
    }
    return term instanceof Term.Call call ? call.mapOperands(function) : term;
  }

  @CanIgnoreReturnValue
  private Term addKey(Term key) {
    if (!partialKeys.contains(key)) {
      partialKeys.add(key);
    }
    return addOutput(key);
  }

  @CanIgnoreReturnValue
  private Term addOutput(Term term) {
    isDivisible &= isPortable(term, block.from().sources()) && isTransferable(term);
    if (!partialTerms.contains(term)) {
      partialTerms.add(term);
    }
    return new Term.Column(partialSource, partialTerms.indexOf(term), term.type(), term.scale());
  }

  /** Whether the engine parses its own text of the value exactly. */
  private static boolean isTransferable(Term term) {
    return !term.type().isArray() && term.type() != SqlType.RECORD;
  }
}
