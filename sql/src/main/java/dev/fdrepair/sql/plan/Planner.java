package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.engine.EngineQuery;
import dev.fdrepair.sql.engine.PureFunctions;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of binding and running one statement. Closing it ends the statement's reads. */
public final class Planner implements AutoCloseable {
  /** An item of WITH, BETWEEN and a simple CASE bind a part of the text repeatedly. */
  private static final int MAX_STEPS = 300_000;

  private static final int MAX_QUERY_DEPTH = 32;
  private static final int MAX_SCANS = 100;
  private static final int MAX_SQL_LENGTH = 4 << 20;

  /** Counts a parameter once for each reference to it. */
  private static final int MAX_TOTAL_VALUE_LENGTH = 8 << 20;

  /** A step beyond those that the statement's tokens have paid for. */
  private static final int HEAP_BYTES_PER_STEP = 100;

  private static final int STEPS_PER_RESERVATION = 4_096;

  private final PlanContext context;
  private final List<Datum> parameters;
  private final boolean isDescribing;
  private final Casts casts;
  private final Map<List<@Nullable String>, Relation> relationsByName = new HashMap<>();
  private final List<ScanSource> scans = new ArrayList<>();
  private @Nullable Inputs inputs;
  private @Nullable SubqueryResults sharedResults;
  private int sourceCount;
  private int stepCount;
  private int queryDepth;
  private boolean hasSubplan;
  private boolean mayRepeatScans;
  private long totalValueLength;
  private final Expansion expansion;

  /** A planner that {@code isDescribing} reads no row and calls no function. */
  public Planner(PlanContext context, List<Datum> parameters, boolean isDescribing) {
    this.context = context;
    this.parameters = parameters;
    this.isDescribing = isDescribing;
    this.casts = new Casts(context);
    this.expansion = new Expansion(context::getMemory, parameters);
  }

  /** Makes this planner one of several that evaluate the same expressions for a statement. */
  public Planner shareSubqueries(SubqueryResults results) {
    sharedResults = results;
    return this;
  }

  public QueryPlan planQuery(QueryTree query) {
    return new QueryPlan(this, new QueryBinder(this).bindTypedQuery(query, Scope.createRoot()));
  }

  /**
   * Plans a select list and a condition on {@code relation}.
   *
   * @param excludedRow the columns that the qualifier {@code excluded} has, with their values
   */
  public QueryPlan planProjection(
      Relation relation,
      String alias,
      List<QueryTree.Item> items,
      Expression where,
      Map<String, @Nullable Value> excludedRow) {
    List<Scope.Entry> excludedColumns = new ArrayList<>();
    excludedRow.forEach((name, value) ->
        excludedColumns.add(
            new Scope.Entry(
                "excluded",
                name,
                new Term.Constant(Objects.toString(value, null), SqlType.TEXT),
                true)));
    FromClause from =
        new FromBinder(this).bindRelation(relation, new QueryTree.Alias(alias, List.of()));
    Block block =
        new SelectBinder(this, from, new Scope(null, excludedColumns))
            .bindSelect(
                new QueryTree.Select(false, List.of(), items, null, where, List.of(), null),
                List.of());
    block.outputs().forEach(output -> QueryBinder.checkRowLevel(output, "SET or RETURNING"));
    return new QueryPlan(this, block.mapResultTerms(casts::resolveUnknown));
  }

  /** Returns the cells that {@code values} store. A numeric literal stays as it was written. */
  public List<@Nullable Value> evaluateCells(List<Expression> values) {
    List<Term> terms = new ExpressionBinder(this, Scope.createRoot()).bindAll(values);
    terms.replaceAll(term -> casts.cast(term, SqlType.TEXT));
    return isDescribing ? Collections.nCopies(terms.size(), null) : evaluateTerms(terms);
  }

  /**
   * Returns a relation for each scan that has been bound, and twice if the scan may be repeated.
   */
  public List<Relation> listReads() {
    return scans.stream()
        .flatMap(scan -> Collections.nCopies(mayRepeatScans ? 2 : 1, scan.getRelation()).stream())
        .toList();
  }

  /**
   * Notes a subquery or a recursion, whose scans can run several times, and before the binding
   * ends.
   */
  void recordRepeatedPlan() {
    hasSubplan = true;
    mayRepeatScans = true;
  }

  /** Returns the types that binding has given to the untyped parameters, by index. */
  public Map<Integer, SqlType> getParameterTypes() {
    return casts.getParameterTypes();
  }

  @Override
  public void close() {
    scans.forEach(scan -> scan.getRelation().close());
    relationsByName.values().forEach(Relation::close);
  }

  /** Returns the columns of {@code table} that the bound scans name. */
  public List<Integer> listReferencedColumns(Relation table) {
    return scans.stream()
        .filter(scan -> scan.getRelation().hasSameTable(table))
        .flatMap(scan -> scan.listReferencedColumns().stream())
        .distinct()
        .toList();
  }

  /**
   * Throws if a bound scan reads a split of {@code table}. A write takes its conditions from the
   * current rows, so it would overwrite what has been written since that split was created.
   */
  public void checkNoSplit(Relation table) {
    if (scans.stream().anyMatch(scan -> scan.isSplit() && scan.getRelation().hasSameTable(table))) {
      throw SqlException.ofUnsupported(
          "changing rows by a query of a split of their own table",
          "put fdrepair.in_split into the WHERE of an UPDATE or a DELETE");
    }
  }

  /** Returns {@code scan}, and the other scans of its table. */
  List<ScanSource> listScansOfTable(ScanSource scan) {
    return scans.stream()
        .filter(other -> other.equals(scan) || other.getRelation().hasSameTable(scan.getRelation()))
        .toList();
  }

  static void checkSqlLength(int length) {
    RowLimits.checkLimit("the length of the translated query", length, MAX_SQL_LENGTH);
  }

  boolean isDescribing() {
    return isDescribing;
  }

  @Nullable SubqueryResults getSharedResults() {
    return sharedResults;
  }

  Casts getCasts() {
    return casts;
  }

  Expansion getExpansion() {
    return expansion;
  }

  Inputs getInputs() {
    if (inputs == null) {
      inputs = new Inputs(context);
    }
    return inputs;
  }

  void countStep() {
    RowLimits.checkLimit("the size of the expanded statement", ++stepCount, MAX_STEPS);
    if (stepCount % STEPS_PER_RESERVATION == 0) {
      context.getMemory().reserveBytes(STEPS_PER_RESERVATION * HEAP_BYTES_PER_STEP);
    }
  }

  void enterQuery() {
    RowLimits.checkLimit(
        "the nesting depth of subqueries and set operations", ++queryDepth, MAX_QUERY_DEPTH);
  }

  void leaveQuery() {
    queryDepth--;
  }

  Term bindParameter(int index) {
    Datum datum = parameters.get(index);
    Term constant = createConstant(datum, datum.type() == SqlType.UNKNOWN ? index : -1);
    // Only the engine knows the canonical text of an interval.
    return datum.type() == SqlType.INTERVAL
        ? Operator.of("$0").apply(SqlType.INTERVAL, constant)
        : constant;
  }

  Term createConstant(Datum datum, int parameterIndex) {
    totalValueLength += datum.getLength();
    RowLimits.checkLimit(
        "the total length of the statement's values", totalValueLength, MAX_TOTAL_VALUE_LENGTH);
    return new Term.Constant(datum, parameterIndex);
  }

  Source createSource() {
    return new Source(sourceCount++);
  }

  Relation openRelation(@Nullable String schema, String name) {
    return relationsByName.computeIfAbsent(
        Arrays.asList(
            RelationName.TABLE_SCHEMA.equals(schema) && !name.startsWith("pg_") ? null : schema,
            name),
        _ -> context.openRelation(schema, name));
  }

  Relation openChanges(String table, @Nullable String cursor) {
    return relationsByName.computeIfAbsent(
        Arrays.asList(RelationName.VIEW_SCHEMA, table, cursor),
        _ -> context.openChanges(table, cursor));
  }

  ScanSource createScan(Relation relation) {
    RowLimits.checkLimit(
        "the number of references to tables and views", scans.size() + 1L, MAX_SCANS);
    scans.add(new ScanSource(sourceCount++, relation));
    return scans.getLast();
  }

  @Nullable String callFunction(String name, List<String> arguments) {
    return PureFunctions.isPure(name)
        ? PureFunctions.callFunction(name, arguments)
        : context.callSessionFunction(name, arguments);
  }

  List<@Nullable Value> evaluateTerms(List<Term> terms) {
    if (terms.stream().allMatch(Term.Constant.class::isInstance)) {
      return terms.stream()
          .<@Nullable Value>map(term -> Value.ofNullable(((Term.Constant) term).text()))
          .toList();
    }
    terms.forEach(term -> QueryBinder.checkRowLevel(term, "VALUES or LIMIT"));
    try (RowStream rows = execute(Block.ofProjection(FromClause.EMPTY, List.of(), terms))) {
      return rows.iterator().next();
    }
  }

  /** Returns the SQL that the session's node runs for {@code block}. */
  String translate(Block block) {
    hasSubplan = true;
    return divideBlock(block).toSql();
  }

  /** Returns the rows of {@code block}, in PostgreSQL's text formats. */
  RowStream execute(Block block) {
    retainVersions();
    RowStream directRows = DirectRead.tryRead(block);
    return directRows != null ? directRows : executeInEngine(TextOutputs.encodeBlock(block));
  }

  private RowStream executeInEngine(Block block) {
    Block finalStage = divideBlock(block);
    if (finalStage.isProjection() && finalStage.from().sources().size() == 1) {
      getInputs().markStreamed(finalStage.from().sources().getFirst());
    }
    FromClause result =
        new FromBinder(this)
            .wrapSql(
                "(" + finalStage.toSql() + ")",
                new QueryTree.Alias("", List.of()),
                block.names(),
                Lists.transform(block.outputs(), TextOutputs::removeMarker));
    String sql =
        Block.ofProjection(
                result,
                List.of(),
                result.columns().stream().map(column -> Casts.toEngineText(column.term())).toList())
            .toSql();
    scans.forEach(getInputs()::addScan);
    context.getMemory().reserveBytes(2L * sql.length());
    List<Term> outputs = block.outputs();
    var query =
        new EngineQuery(
            sql, getInputs().toMap(mayRepeatScans), context.getTimeZone(), this::callFunction);
    return getInputs()
        .startQuery(() -> context.getExecutor().engine().execute(query))
        .mapRows(row -> formatRow(row, outputs));
  }

  private Block divideBlock(Block block) {
    if (isDescribing) {
      return block;
    }
    retainVersions();
    return Pushdown.divideBlock(this, block);
  }

  /**
   * A statement with several scans reads all tables in one cut. So does a subplan, after which
   * further scans may be bound, and so does each further planner of the statement.
   */
  private void retainVersions() {
    if (scans.size() > 1 || hasSubplan || context.hasStatementCut()) {
      scans.forEach(scan -> scan.getRelation().retainVersion());
    }
  }

  private static List<@Nullable Value> formatRow(List<@Nullable Value> row, List<Term> outputs) {
    for (int index = 0; index < row.size(); index++) {
      Term output = outputs.get(index);
      Value cell = row.get(index);
      if (cell != null && !output.type().isString()) {
        row.set(
            index,
            Value.of(
                PureFunctions.formatValue(
                    cell.toString(), output.type(), output.scale().digitCount())));
      }
    }
    return row;
  }
}
