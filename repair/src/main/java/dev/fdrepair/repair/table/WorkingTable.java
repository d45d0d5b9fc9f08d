package dev.fdrepair.repair.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RuleSet.PreferEdits;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.PreferMajority;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of the snapshot, read through the pass's patch. A row is an int index.
 *
 * <p>The pass task owns it. Other threads may read it while that task makes no change.
 */
public final class WorkingTable {
  /** A new value for a cell that holds {@code currentValue}. */
  public record CellRewrite(
      int column, @Nullable Value currentValue, @Nullable Value newValue, RewriteCause cause) {}

  private static final int TYPICAL_ROW_BYTES = 192;

  private final Schema schema;
  private final RuleSet ruleSet;
  private final Snapshot snapshot;
  private final @Nullable TouchedCells touchedCells;
  private final Set<Condition> ignoredValues;
  private final ChangeLog changeLog;
  private final Supplier<ExceptedCells> exceptedCells;
  private final Map<Integer, Integer> mixedTimeColumnsByDependent = new HashMap<>();
  private final Map<Integer, Predicate<Value>> unorderedCellsByColumn = new HashMap<>();
  private final Map<Integer, Function<Value, Optional<SequenceValue>>> timeParsersByColumn =
      new HashMap<>();
  private final MessageWriter valueWriter = new MessageWriter();

  private final ValueDomain[] domains;

  private Set<Condition> realKeys = new HashSet<>();
  private Set<Condition> isolatedKeys = new HashSet<>();

  /** A job that decides nothing needs no exact order, and keeps this one. */
  private ToLongFunction<BigDecimal> latestOrder =
      number -> Math.clamp(number.longValue(), 1, Recency.MAX_LATEST);

  /** Creates the table of a full pass. */
  public WorkingTable(Schema schema, RuleSet ruleSet, List<? extends RowBatch> batches) {
    this(schema, ruleSet, batches, null);
  }

  /** Creates a table whose changes are not bounded by a memory budget. */
  public WorkingTable(
      Schema schema,
      RuleSet ruleSet,
      List<? extends RowBatch> batches,
      @Nullable TouchedCells touchedCells) {
    this(
        schema,
        ruleSet,
        batches,
        touchedCells,
        new ChangeLog(Long.MAX_VALUE, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
  }

  /**
   * Creates the table of a full or an incremental pass.
   *
   * @param touchedCells null for a full pass; either null on all workers or on none
   */
  public WorkingTable(
      Schema schema,
      RuleSet ruleSet,
      List<? extends RowBatch> batches,
      @Nullable TouchedCells touchedCells,
      ChangeLog changeLog) {
    this.changeLog = changeLog;
    this.schema = schema;
    this.ruleSet = ruleSet;
    this.snapshot = new Snapshot(batches);
    exceptedCells = Suppliers.memoize(() -> ExceptedCells.findCells(snapshot));
    this.touchedCells = touchedCells;
    domains = new ValueDomain[schema.getColumnCount()];
    Arrays.fill(domains, ValueDomain.UNKNOWN);

    this.ignoredValues = Set.copyOf(ruleSet.ignoredValues());
  }

  public Schema getSchema() {
    return schema;
  }

  public RuleSet getRuleSet() {
    return ruleSet;
  }

  /** Returns the rows without the patch. */
  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns null in a full pass. */
  public @Nullable TouchedCells getTouchedCells() {
    return touchedCells;
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  /** Returns the cell's current value. */
  public @Nullable Value getValue(int row, int column) {
    int change = findChange(row, column);
    return change == ChangeLog.NO_CHANGE
        ? snapshot.getValue(row, column)
        : changeLog.getValue(change);
  }

  /** Like {@link Snapshot#getValues}, for the current values. */
  public @Nullable Value[] getValues(int[] rows, int[] columns) {
    @Nullable Value[] values = snapshot.getValues(rows, columns);
    for (int i = 0; i < rows.length; i++) {
      int change = findChange(rows[i], columns[i]);
      if (change != ChangeLog.NO_CHANGE) {
        values[i] = changeLog.getValue(change);
      }
    }
    return values;
  }

  /** Returns the cells that {@code row} has now, given its snapshot cells. */
  public RowCells applyPatch(int row, RowCells snapshotCells) {
    int rowChange = changeLog.findLatestChange(row);
    if (rowChange == ChangeLog.NO_CHANGE) {
      return snapshotCells;
    }
    return column -> {
      int change = changeLog.findCellChange(rowChange, column);
      return change == ChangeLog.NO_CHANGE
          ? snapshotCells.getValue(column)
          : changeLog.getValue(change);
    };
  }

  /** Returns why the cell differs from its snapshot value, or null if it does not. */
  public @Nullable RewriteCause getCause(int row, int column) {
    int change = findChange(row, column);
    if (!changeLog.isRewrite(change)) {
      return null;
    }
    CauseStore causes = changeLog.getCauses();
    int causeIndex = changeLog.getCauseIndex(change);
    return causes.decodeCause(causeIndex, causes.getDecision(causeIndex).decodeDecision());
  }

  /**
   * Rewrites a cell of a live row. Setting its current value does nothing, and setting its snapshot
   * value removes it from the patch.
   */
  public void setValue(int row, int column, @Nullable Value value, RewriteCause cause) {
    replaceValue(row, column, getValue(row, column), value, cause);
  }

  /** Like {@link #setValue}, but does not read the cell, which must hold {@code currentValue}. */
  public void replaceValue(
      int row,
      int column,
      @Nullable Value currentValue,
      @Nullable Value newValue,
      RewriteCause cause) {
    if (!Objects.equals(newValue, currentValue)) {
      valueWriter.clear();
      valueWriter.writeValue(newValue);
      int causeIndex = changeLog.getCauses().addCause(cause);
      addChange(row, column, currentValue == null, valueWriter.asSlice(), causeIndex);
    }
  }

  /**
   * Encodes the rewrites of {@code row} for {@link #applyRewrites}. Any thread may call this at any
   * time.
   *
   * @param cells the causes of all have the same decision
   * @param isSingleRow see {@link EncodedDecision#isSingleRow}
   */
  public byte[] encodeRewrites(int row, List<CellRewrite> cells, boolean isSingleRow) {
    return encodeRewrites(row, cells, isSingleRow, true);
  }

  /** A false {@code mayHaveClientWrite} saves reading the row's history again for the patch. */
  public byte[] encodeRewrites(
      int row, List<CellRewrite> cells, boolean isSingleRow, boolean mayHaveClientWrite) {
    var writer = new MessageWriter(TYPICAL_ROW_BYTES);
    var field = new MessageWriter(TYPICAL_ROW_BYTES / 2);
    writer.writeVarint(row);
    writer.writeBoolean(mayHaveClientWrite);
    EncodedDecision.writeDecision(cells.getFirst().cause().decision(), isSingleRow, field);
    writer.writeByteString(field);
    for (int i = 0; i < cells.size(); i++) {
      CellRewrite cell = cells.get(i);
      if (!Objects.equals(cell.newValue(), cell.currentValue())) {
        writer.writeVarint(cell.column());
        writer.writeBoolean(cell.currentValue() == null);
        writer.writeValue(cell.newValue());
        field.clear();
        changeLog.getCauses().getCodec().writeCause(cell.cause(), field);
        writer.writeByteString(field);
      }
    }
    return writer.toByteArray();
  }

  /** Like {@link #replaceValue} for each cell of a result of {@link #encodeRewrites}. */
  public void applyRewrites(ByteSlice rewrites) {
    CauseStore causes = changeLog.getCauses();
    MessageReader reader = rewrites.openReader();
    int row = reader.readInt();
    if (!reader.readBoolean()) {
      changeLog.getRowsWithoutClientWrite().set(row);
    }
    int decisionIndex = causes.addDecision(reader.readSlice());
    while (reader.hasRemaining()) {
      addChange(
          row,
          reader.readInt(),
          reader.readBoolean(),
          reader.readEncodedValue(),
          causes.addCause(reader.readSlice(), decisionIndex));
    }
  }

  /** Returns the cells that now differ from the snapshot. */
  public PatchRewrites collectRewrites() {
    return PatchRewrites.collectRewrites(snapshot, changeLog);
  }

  public ChangeLogReader createChangeReader() {
    return new ChangeLogReader(snapshot, changeLog);
  }

  /** Returns the patch as one list per batch, each ordered by row and column. */
  public List<List<Rewrite>> getRewrites() {
    return collectRewrites().listByBatch();
  }

  /** Whether {@code column} is neither protected nor part of the primary key. */
  public boolean isRewritable(int column) {
    return !schema.isKeyColumn(column) && !ruleSet.protectedColumns().contains(column);
  }

  public ExceptedCells getExceptedCells() {
    return exceptedCells.get();
  }

  /** Whether {@code row} has an exception in a column that {@code rule} names. */
  public boolean isExempt(int row, Rule rule) {
    ExceptedCells cells = getExceptedCells();
    return cells.hasExceptedCell(row)
        && Iterables.any(rule.listColumns(), column -> cells.isExcepted(row, column));
  }

  /** Whether an {@code ignore} directive names {@code value} in {@code column}. */
  public boolean isIgnored(int column, @Nullable Value value) {
    return value != null
        && !ignoredValues.isEmpty()
        && ignoredValues.contains(new Condition(column, value));
  }

  /**
   * Returns the current cells of {@code keyColumns}, or null if the row is in no group: a cell is
   * NULL or ignored, or the row fails one of {@code conditions}.
   */
  public @Nullable List<Value> getKey(
      int row, List<Integer> keyColumns, List<ColumnPredicate> conditions) {
    return getKey(column -> getValue(row, column), keyColumns, conditions);
  }

  /** Like {@link #getKey(int, List, List)}, for any version of a row. */
  public @Nullable List<Value> getKey(
      RowCells cells, List<Integer> keyColumns, List<ColumnPredicate> conditions) {
    for (ColumnPredicate condition : conditions) {
      if (!condition.matchesCell(cells.getValue(condition.column()))) {
        return null;
      }
    }
    var key = new Value[keyColumns.size()];
    for (int i = 0; i < key.length; i++) {
      int column = keyColumns.get(i);
      Value value = cells.getValue(column);
      if (value == null || isIgnored(column, value)) {
        return null;
      }
      key[i] = value;
    }
    return List.of(key);
  }

  /** Returns the key of the row's group under {@code rule}, or null if it is exempt or in none. */
  public @Nullable List<Value> getKey(int row, Rule rule) {
    return isExempt(row, rule) ? null : getKey(row, rule.determinant(), rule.conditions());
  }

  /** Returns the weight of the row's votes under the rules' {@code trust} directives. */
  public int getWeight(int row) {
    return getWeight(row, ruleSet.trusts());
  }

  /** Returns the largest weight among the {@code trusts} that the snapshot row matches, or 1. */
  public int getWeight(int row, List<Trust> trusts) {
    int weight = -1;
    for (Trust trust : trusts) {
      Condition condition = trust.condition();
      if (condition.value().equals(snapshot.getValue(row, condition.column()))) {
        weight = Math.max(weight, trust.weight());
      }
    }
    return weight < 0 ? 1 : weight;
  }

  /**
   * Returns the {@link Recency} of the cell's snapshot value. A client's edit to NULL has one, but
   * {@code prefer latest} never selects a missing value or a stray date, and no directive an
   * ignored one.
   */
  public long getRecency(int row, int column) {
    long recency = Recency.NONE;
    for (Preference preference : ruleSet.preferences()) {
      if (preference.column() == column) {
        recency = Math.max(recency, getRecency(row, preference));
      }
    }
    return recency;
  }

  private long getRecency(int row, Preference preference) {
    Value value = snapshot.getValue(row, preference.column());
    if (value != null && isIgnored(preference.column(), value)) {
      return Recency.NONE;
    }
    return switch (preference) {
      case PreferMajority _ -> Recency.NONE;
      case PreferEdits(int column) -> {
        long editTimeMillis = snapshot.getEditTimeMillis(row, column);
        yield editTimeMillis == 0 ? Recency.NONE : Recency.fromEditTime(editTimeMillis);
      }
      case PreferLatest(_, int timestampColumn) ->
          value == null
                  || NullMarkers.isMissingValue(this, preference.column(), value)
                  || getDomain(preference.column()).isStrayDate(value)
              ? Recency.NONE
              : getLatestRecency(timestampColumn, snapshot.getValue(row, timestampColumn));
    };
  }

  private long getLatestRecency(int column, @Nullable Value cell) {
    return parseSequenceValue(column, cell)
        .filter(value -> value.kind() != SequenceValue.Kind.UNSET)
        .map(value -> latestOrder.applyAsLong(value.number()))
        .orElse(Recency.NONE);
  }

  /** Parses a cell of a {@code prefer latest} column, in which an ignored value is like NULL. */
  public Optional<SequenceValue> parseSequenceValue(int column, @Nullable Value cell) {
    return cell == null || isIgnored(column, cell) || isUnordered(column, cell)
        ? Optional.of(SequenceValue.UNSET)
        : parseTime(column, cell);
  }

  /** Like {@link #parseSequenceValue}, for a cell that need not count as NULL. */
  public Optional<SequenceValue> parseTime(int column, Value cell) {
    Function<Value, Optional<SequenceValue>> parser = timeParsersByColumn.get(column);
    return parser == null
        ? SequenceValue.tryParseBesideLsn(cell)
        : parser.apply(cell).or(() -> SequenceValue.tryParseBesideLsn(cell));
  }

  /**
   * Lets {@code parser} read the cells of a {@code prefer latest} column for which it has a result.
   */
  public void setTimeParser(int column, Function<Value, Optional<SequenceValue>> parser) {
    timeParsersByColumn.put(column, parser);
  }

  /**
   * Returns the {@code prefer latest} time of a cell whatever its value is, or {@link
   * Recency#NONE}.
   */
  public long getRowRecency(int row, int column) {
    for (Preference preference : ruleSet.preferences()) {
      if (preference instanceof PreferLatest(int dependent, int timeColumn)
          && dependent == column) {
        return getLatestRecency(timeColumn, snapshot.getValue(row, timeColumn));
      }
    }
    return Recency.NONE;
  }

  /** Makes the cells of a {@code prefer latest} column that match {@code cells} count as NULL. */
  public void addUnorderedCells(int column, Predicate<Value> cells) {
    unorderedCellsByColumn.merge(column, cells, Predicate::or);
  }

  /** Whether the {@code prefer latest} time of the cell is neither NULL nor can be ordered. */
  public boolean hasUnknownTime(int row, int column) {
    return !unorderedCellsByColumn.isEmpty()
        && ruleSet.preferences().stream()
            .anyMatch(preference ->
                preference instanceof PreferLatest(int dependent, int timeColumn)
                    && dependent == column
                    && isUnordered(timeColumn, snapshot.getValue(row, timeColumn)));
  }

  private boolean isUnordered(int column, @Nullable Value cell) {
    Predicate<Value> unorderedCells = unorderedCellsByColumn.get(column);
    return unorderedCells != null
        && cell != null
        && !isIgnored(column, cell)
        && unorderedCells.test(cell);
  }

  /** Sets the {@link Recency} of each number in the live rows' {@code prefer latest} columns. */
  public void setLatestOrder(ToLongFunction<BigDecimal> order) {
    latestOrder = order;
  }

  /** A column keeps its first domain, so that all phases of a pass find the same missing values. */
  public void setDomainIfUnknown(int column, ValueDomain domain) {
    domains[column] = domains[column] == ValueDomain.UNKNOWN ? domain : domains[column];
  }

  public ValueDomain getDomain(int column) {
    return domains[column];
  }

  /** Sets the keys that resemble a default, but that this pass takes as ids with a history. */
  public void setRealKeys(Set<Condition> keys) {
    realKeys = new HashSet<>(keys);
  }

  boolean isRealKey(int column, Value value) {
    return realKeys.contains(new Condition(column, value));
  }

  /**
   * Sets the conflicting markers, such as 99999, that lie far from the other ids of a determinant.
   */
  public void setIsolatedKeys(Set<Condition> keys) {
    isolatedKeys = new HashSet<>(keys);
  }

  public boolean isIsolatedKey(int column, Value value) {
    return !isolatedKeys.isEmpty() && isolatedKeys.contains(new Condition(column, value));
  }

  public void setMixedTimeColumn(int dependent, int timeColumn) {
    mixedTimeColumnsByDependent.put(dependent, timeColumn);
  }

  /**
   * Returns the {@code prefer latest} column of {@code dependent} if it has several units, so that
   * only the recencies within one group of the snapshot are comparable.
   */
  public @Nullable Integer findMixedTimeColumn(int dependent) {
    return mixedTimeColumnsByDependent.get(dependent);
  }

  /** Returns the cells of the row's primary key, separated by commas. */
  public String formatPrimaryKey(int row) {
    return schema.keyColumns().stream()
        .map(column -> String.valueOf(getValue(row, column)))
        .collect(Collectors.joining(","));
  }

  /** Returns a hash of the row's primary key that depends on no seed and no placement. */
  public long hashPrimaryKey(int row) {
    return hashPrimaryKey(column -> snapshot.getValue(row, column));
  }

  /** Like {@link #hashPrimaryKey(int)}, for a row whose cells the caller has. */
  public long hashPrimaryKey(RowCells cells) {
    long hash = 0;
    for (int column : schema.keyColumns()) {
      hash = addKeyCell(hash, cells.getValue(column));
    }
    return hash;
  }

  /** Like {@link #hashPrimaryKey(int)}, with overlapping cache misses. */
  public long[] hashPrimaryKeys(int[] rows) {
    long[] hashes = new long[rows.length];
    int[] columns = new int[rows.length];
    for (int column : schema.keyColumns()) {
      Arrays.fill(columns, column);
      @Nullable Value[] cells = snapshot.getValues(rows, columns);
      Arrays.setAll(hashes, index -> addKeyCell(hashes[index], cells[index]));
    }
    return hashes;
  }

  private static long addKeyCell(long hash, @Nullable Value cell) {
    byte[] bytes = Objects.requireNonNull(cell).getBytes();
    return Hashes.combineHashes(hash, Hashes.hashStable(bytes, 0, bytes.length));
  }

  private void addChange(
      int row, int column, boolean isCurrentNull, ByteSlice newValue, int causeIndex) {
    // The recheck skips these cells, so nothing else would detect such a rewrite.
    checkState(
        !getExceptedCells().isExcepted(row, column),
        "a pass must not rewrite a cell of column %s that has an exception",
        column);
    int change = findChange(row, column);
    boolean isRestored =
        changeLog.isRewrite(change)
            && Objects.equals(newValue.openReader().readValue(), snapshot.getValue(row, column));
    changeLog.addChange(
        row,
        column,
        newValue,
        change == ChangeLog.NO_CHANGE ? isCurrentNull : changeLog.isSnapshotNull(change),
        isRestored ? ChangeLog.NO_CAUSE : causeIndex);
  }

  private int findChange(int row, int column) {
    return changeLog.findCellChange(changeLog.findLatestChange(row), column);
  }
}
