package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row that at least one of its groups does not confirm, frozen at the start of an iteration. It
 * holds the votes of the rules that {@link ActiveRowLoader} considers relevant to its disputed
 * columns.
 */
final class ActiveRow {
  private final WorkingTable table;
  private final RuleGraph graph;
  private final int index;
  private final Int2ObjectMap<GroupVote> votesByRule = new Int2ObjectLinkedOpenHashMap<>();
  private final BitSet contradictingRules = new BitSet();
  private final BitSet disputedColumns = new BitSet();

  ActiveRow(WorkingTable table, RuleGraph graph, int index) {
    this.table = table;
    this.graph = graph;
    this.index = index;
  }

  /** Adds the votes of one of the row's groups. */
  void addVotes(List<GroupVote> votes) {
    for (GroupVote vote : votes) {
      Rule rule = vote.getRule();
      votesByRule.put(rule.index(), vote);
      if (vote.isViolated() && !vote.confirmsValue(getValue(rule.dependent()))) {
        contradictingRules.set(rule.index());
        disputedColumns.set(rule.dependent());
      }
    }
  }

  int getIndex() {
    return index;
  }

  @Nullable Value getValue(int column) {
    return table.getValue(index, column);
  }

  /** Returns the columns whose cell a group does not confirm. The caller must not modify them. */
  BitSet getDisputedColumns() {
    return disputedColumns;
  }

  boolean hasGroup(Determinant determinant) {
    return votesByRule.containsKey(determinant.rules().getFirst().index());
  }

  /** Returns the votes that need a ballot: those that are violated or decide a disputed cell. */
  List<GroupVote> getOpenVotes() {
    return votesByRule.values().stream()
        .filter(vote -> vote.isViolated() || disputedColumns.get(vote.getRule().dependent()))
        .toList();
  }

  /** Returns the votes on the cell in {@code column}, strongest first. */
  List<GroupVote> getVotes(int column) {
    List<GroupVote> votes = new ArrayList<>();
    for (Rule rule : graph.getUpstreamRules(column)) {
      if (votesByRule.containsKey(rule.index())) {
        votes.add(votesByRule.get(rule.index()));
      }
    }
    votes.sort(GroupVote.STRENGTH_ORDER);
    return votes;
  }

  /**
   * Returns the number of groups that confirm the row minus the number that do not, among the rules
   * that have {@code column} as their dependent or as an input.
   */
  int getEvidence(int column) {
    return sumEvidence(graph.getUpstreamRules(column))
        + sumEvidence(graph.getDownstreamRules(column));
  }

  /**
   * Whether an input of {@code rule} is among {@code unsettledColumns} and must be decided before
   * the dependent. Within a cycle, the cell with less evidence is decided first.
   */
  private boolean hasUnsettledInput(Rule rule, BitSet unsettledColumns) {
    for (int input : graph.getInputs(rule)) {
      if (unsettledColumns.get(input)
          && isDecidedBefore(input, rule.dependent(), unsettledColumns)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the columns whose cell differs from the winner of one of its groups. */
  BitSet findLosingColumns() {
    var losingColumns = new BitSet();
    for (GroupVote vote : votesByRule.values()) {
      Rule rule = vote.getRule();
      if (contradictingRules.get(rule.index()) && !vote.hasWinner(getValue(rule.dependent()))) {
        losingColumns.set(rule.dependent());
      }
    }
    return losingColumns;
  }

  /** Whether a losing cell that can reach {@code column} must be decided first. */
  boolean isDeferred(int column, BitSet losingColumns) {
    return losingColumns.stream()
        .anyMatch(
            other -> graph.hasPath(other, column) && isDecidedBefore(other, column, losingColumns));
  }

  /** Whether this row holds one of the tied values of {@code vote}. */
  boolean isNominee(GroupVote vote) {
    if (!vote.isTied()) {
      return false;
    }
    Value value = getValue(vote.getRule().dependent());
    return value != null
        && (vote.isListedAsTied(value) || table.getWeight(index) == vote.getSupport());
  }

  /** Returns this row's contribution to the ballot of {@code vote}, given its value's frequency. */
  Ballot castBallot(GroupVote vote, long frequency) {
    int column = vote.getRule().dependent();
    Value value = getValue(column);
    int weight = table.getWeight(index);
    boolean withdrawn = hasUnsettledInput(vote.getRule(), disputedColumns);
    List<Nominee> nominees = List.of();
    if (isNominee(vote)) {
      nominees =
          List.of(
              new Nominee(
                  Objects.requireNonNull(value),
                  withdrawn,
                  getEvidence(column),
                  contradictingRules.cardinality(),
                  frequency,
                  table.hashPrimaryKey(index)));
    }
    return new Ballot(
        withdrawn && vote.confirmsValue(value) ? weight : 0, isBridge(vote) ? weight : 0, nominees);
  }

  private boolean isBridge(GroupVote vote) {
    int column = vote.getRule().dependent();
    if (!disputedColumns.get(column)) {
      return false;
    }
    GroupVote strongest = getVotes(column).getFirst();
    return !strongest.equals(vote) && !vote.confirmsValue(strongest.getLeader());
  }

  private boolean isDecidedBefore(int input, int dependent, BitSet unsettledColumns) {
    if (!unsettledColumns.get(dependent) || graph.isStrictlyUpstream(input, dependent)) {
      return true;
    }
    int difference = getEvidence(input) - getEvidence(dependent);
    return difference < 0 || (difference == 0 && input < dependent);
  }

  private int sumEvidence(List<Rule> rules) {
    int evidence = 0;
    for (Rule rule : rules) {
      if (votesByRule.containsKey(rule.index())) {
        evidence += contradictingRules.get(rule.index()) ? -1 : 1;
      }
    }
    return evidence;
  }
}
