package dev.fdrepair.repair.decision.model;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules as arrays by determinant and by column. Immutable; callers must not modify an array.
 */
public final class RuleIndex {
  public static final int NONE = -1;

  private final WorkingTable table;
  private final Map<Integer, long[]> referenceHashesByRule = new ConcurrentHashMap<>();
  private final RuleGraph graph;

  /** The graph without the subsumed rules, whose further key columns determine nothing. */
  private final RuleGraph paths;

  private final ImpliedRules impliedRules;
  private final List<Determinant> determinants;
  private final int[][] keyColumns;
  private final int[][] inputs;
  private final long[] inputFilters;
  private final int[][] dependents;
  private final boolean[][] impliedDependents;
  private final @Nullable Rule[][] rules;
  private final int[][] determinantsByInput;
  private final int[][] determinantsByDependent;
  private final int[] descendantCounts;
  private final int maxChainLength;
  private final int[] parents;
  private final int[][][] chainLinks;
  private final RuleSet.@Nullable Preference[] preferences;
  private final BitSet rewritableColumns = new BitSet();

  public RuleIndex(WorkingTable table, List<Determinant> determinants) {
    this.table = table;
    this.determinants = determinants;
    int columnCount = table.getSchema().getColumnCount();
    int count = determinants.size();
    graph = new RuleGraph(columnCount, table.getRuleSet().rules());
    impliedRules =
        new ImpliedRules(table.getRuleSet().rules(), table.getRuleSet()::hasPrescribedValues);
    paths =
        new RuleGraph(
            columnCount,
            table.getRuleSet().rules().stream()
                .filter(rule -> !impliedRules.isSubsumed(rule))
                .toList());
    keyColumns = new int[count][];
    inputs = new int[count][];
    inputFilters = new long[count];
    dependents = new int[count][];
    impliedDependents = new boolean[count][columnCount];
    rules = new Rule[count][columnCount];
    descendantCounts = new int[count];
    for (Determinant determinant : determinants) {
      int index = determinant.index();
      keyColumns[index] = Ints.toArray(determinant.grouping().getKeyColumns());
      inputs[index] =
          IntStream.concat(
                  Arrays.stream(keyColumns[index]),
                  determinant.grouping().getConditions().stream().mapToInt(ColumnPredicate::column))
              .distinct()
              .toArray();
      dependents[index] =
          determinant.rules().stream()
              .filter(rule -> !impliedRules.isSubsumed(rule))
              .mapToInt(Rule::dependent)
              .distinct()
              .sorted()
              .toArray();
      for (Rule rule : determinant.rules()) {
        Rule other = rules[index][rule.dependent()];
        if (other == null
            || (!rule.isApproximate()
                && (other.isApproximate() || rule.referenceTable() != null))) {
          rules[index][rule.dependent()] = rule;
        }
      }
      for (int input : inputs[index]) {
        inputFilters[index] |= 1L << input;
      }
      for (Rule rule : determinant.rules()) {
        impliedDependents[index][rule.dependent()] =
            impliedRules.isImplied(getRule(index, rule.dependent()));
      }
      descendantCounts[index] =
          (int)
              IntStream.range(0, columnCount)
                  .filter(column -> reachesColumn(index, column))
                  .count();
    }
    determinantsByInput = invertIndex(inputs, columnCount);
    determinantsByDependent = invertIndex(dependents, columnCount);
    maxChainLength = IntStream.range(0, count).map(this::countReachedDeterminants).max().orElse(0);
    parents = IntStream.range(0, count).map(this::chooseParent).toArray();
    chainLinks = new int[count][columnCount][];
    for (int index = 0; index < count; index++) {
      for (int dependent : dependents[index]) {
        chainLinks[index][dependent] = listChainLinks(index, dependent);
      }
    }
    preferences = new RuleSet.Preference[columnCount];
    table
        .getRuleSet()
        .preferences()
        .forEach(preference -> preferences[preference.column()] = preference);
    IntStream.range(0, columnCount).filter(table::isRewritable).forEach(rewritableColumns::set);
  }

  public WorkingTable getTable() {
    return table;
  }

  public int getColumnCount() {
    return preferences.length;
  }

  public int getDeterminantCount() {
    return determinants.size();
  }

  public Determinant getDeterminant(int determinant) {
    return determinants.get(determinant);
  }

  public int[] getKeyColumns(int determinant) {
    return keyColumns[determinant];
  }

  /** Returns the key columns and the columns of the {@code where} conditions. */
  public int[] getInputs(int determinant) {
    return inputs[determinant];
  }

  /** Returns a mask that has bit {@code input % 64} for each input. */
  long getInputFilter(int determinant) {
    return inputFilters[determinant];
  }

  /** Returns the rewritable inputs in which a NULL takes a row out of its group. */
  public List<Integer> listDetachableInputs(int determinant) {
    return graph.getInputs(determinants.get(determinant).rules().getFirst()).stream()
        .filter(this::isRewritable)
        .toList();
  }

  /** Whether no pass changes an input of {@code determinant}, which has several dependents. */
  public boolean isProtectedKey(int determinant) {
    for (int input : inputs[determinant]) {
      if (isRewritable(input)) {
        return false;
      }
    }
    return dependents[determinant].length > 1;
  }

  /** Returns the dependents of the rules that are not {@linkplain ImpliedRules subsumed}. */
  public int[] getDependents(int determinant) {
    return dependents[determinant];
  }

  public int[] getDeterminantsWithInput(int column) {
    return determinantsByInput[column];
  }

  public int[] getDeterminantsOf(int dependent) {
    return determinantsByDependent[dependent];
  }

  /** Returns the rule {@code determinant -> dependent}; the exact one if there are several. */
  public Rule getRule(int determinant, int dependent) {
    return Objects.requireNonNull(rules[determinant][dependent]);
  }

  /** Whether other rules imply {@code determinant -> dependent}, so that it adds no evidence. */
  public boolean isImplied(int determinant, int dependent) {
    return impliedDependents[determinant][dependent];
  }

  /**
   * Whether a group must now decide {@code dependent}. A violation of an implied rule waits for
   * those of the first links of its chains, whose repair usually removes it.
   */
  public boolean requiresDecision(int determinant, int dependent, GroupSummary summary) {
    if (!summary.isViolated(dependent)) {
      return false;
    }
    for (int link : chainLinks[determinant][dependent]) {
      if (summary.isViolated(link)) {
        return false;
      }
    }
    return true;
  }

  public Rule getRule(Conflict conflict) {
    return getRule(conflict.group().getDeterminant(), conflict.column());
  }

  /**
   * Returns the value that a reference table prescribes for a dependent of {@code group}, or null.
   */
  public @Nullable Value findReferenceValue(Group group, int dependent) {
    Rule rule = getRule(group.getDeterminant(), dependent);
    return table.getRuleSet().referenceValues().isEmpty()
        ? null
        : table.getRuleSet().findReferenceValue(rule, group.getKey().values());
  }

  /** Returns an upper bound of the determinants through which one repair can lead a row. */
  public int getMaxChainLength() {
    return maxChainLength;
  }

  /** Returns the number of columns downstream, which is greater for a determinant further up. */
  public int getDescendantCount(int determinant) {
    return descendantCounts[determinant];
  }

  /**
   * Returns the determinant whose groups are the <em>entities</em> within a group of {@code
   * determinant}, such as the phones of a zip, or {@link #NONE}.
   */
  public int getParent(int determinant) {
    return parents[determinant];
  }

  public RuleSet.@Nullable Preference getPreference(int column) {
    return preferences[column];
  }

  /** Whether the reference table of {@code rule} has {@code value} for any key. */
  public boolean isReferenceValue(Rule rule, Value value) {
    long[] hashes =
        referenceHashesByRule.computeIfAbsent(
            rule.index(),
            index ->
                getTable()
                    .getRuleSet()
                    .referenceValues()
                    .getOrDefault(index, Map.of())
                    .values()
                    .stream()
                    .mapToLong(RuleIndex::hashValue)
                    .sorted()
                    .toArray());
    return Arrays.binarySearch(hashes, hashValue(value)) >= 0;
  }

  private static long hashValue(Value value) {
    return Hashes.hashStable(value.getBytes(), 0, value.getLength());
  }

  /** Whether {@code prefer edits} or {@code prefer latest} names the column. */
  public boolean prefersNewest(int column) {
    return preferences[column] != null && !(preferences[column] instanceof RuleSet.PreferMajority);
  }

  /**
   * Whether a directive selects {@code value} among the conflicting cells of {@code column} in
   * {@code group}.
   */
  public boolean isPreferredValue(Group group, int column, @Nullable Value value) {
    if (group.getRowCount() == 0 || !Ints.contains(dependents[group.getDeterminant()], column)) {
      return false;
    }
    PreferredValue preferred = group.getSummary().getColumn(column).preferred();
    return preferred != null && Objects.equals(preferred.value(), value);
  }

  /** Whether {@code prefer latest} names the column. */
  public boolean prefersLatest(int column) {
    return preferences[column] instanceof RuleSet.PreferLatest;
  }

  public boolean hasTrustWeights() {
    return !table.getRuleSet().trusts().isEmpty();
  }

  /** Whether {@code column} is an input or the dependent of a rule. */
  public boolean isUnderRule(int column) {
    return determinantsByInput[column].length + determinantsByDependent[column].length > 0;
  }

  public boolean isRewritable(int column) {
    return rewritableColumns.get(column);
  }

  /** Whether a chain of rules leads from {@code source} to {@code target}. */
  public boolean hasPath(int source, int target) {
    return paths.hasPath(source, target);
  }

  private int countReachedDeterminants(int determinant) {
    return (int)
        IntStream.range(0, determinants.size())
            .filter(other ->
                other == determinant
                    || Arrays.stream(inputs[other])
                        .anyMatch(input -> reachesColumn(determinant, input)))
            .count();
  }

  private boolean reachesColumn(int determinant, int column) {
    return Arrays.stream(dependents[determinant])
        .anyMatch(dependent -> dependent == column || paths.hasPath(dependent, column));
  }

  /** Returns the other dependents through which exact rules imply {@code dependent}, if any. */
  private int[] listChainLinks(int determinant, int dependent) {
    return Arrays.stream(dependents[determinant])
        .filter(link -> isImplied(determinant, dependent) && !isImplied(determinant, link))
        .filter(link -> !getRule(determinant, link).isApproximate())
        .filter(link -> hasPath(link, dependent) && !hasPath(link, keyColumns[determinant][0]))
        .toArray();
  }

  /** Chooses the coarsest determinant of a key column that is not equivalent to this one. */
  private int chooseParent(int determinant) {
    return IntStream.range(0, determinants.size())
        .filter(other ->
            Arrays.stream(keyColumns[determinant]).allMatch(key -> reachesColumn(other, key)))
        .filter(other ->
            !Arrays.stream(keyColumns[other]).allMatch(key -> reachesColumn(determinant, key)))
        .boxed()
        .min(Comparator.comparingInt(other -> descendantCounts[other]))
        .orElse(NONE);
  }

  /** Omits the determinants all of whose rules are subsumed. */
  private int[][] invertIndex(int[][] columnsByDeterminant, int columnCount) {
    int[][] inverted = new int[columnCount][];
    Arrays.setAll(
        inverted,
        column ->
            IntStream.range(0, columnsByDeterminant.length)
                .filter(determinant -> dependents[determinant].length > 0)
                .filter(determinant -> Ints.contains(columnsByDeterminant[determinant], column))
                .toArray());
    return inverted;
  }
}
