package dev.fdrepair.repair.verify;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Adds up the violating groups that one worker owns. Thread-safe. */
final class ViolationCounts {
  private final List<Scope> scopes;
  private final int ruleCount;

  /** Each rule's group count, and then each rule's row count. */
  private final long[] counts;

  ViolationCounts(List<Scope> scopes) {
    this.scopes = scopes;
    ruleCount = scopes.stream().mapToInt(scope -> scope.rules().size()).sum();
    counts = new long[2 * ruleCount];
  }

  /** Adds a table that has all records of its groups. */
  void addTable(GroupTable table) {
    long[] tableCounts = new long[counts.length];
    table
        .getPages()
        .forEachRecord(group -> {
          if (group.differingDependents != 0) {
            countGroup(group, tableCounts);
          }
        });
    synchronized (this) {
      Arrays.setAll(counts, i -> counts[i] + tableCounts[i]);
    }
  }

  /** Returns the counts of the whole table, in rule order. Collective, after the last addition. */
  List<RuleViolations> sumCounts(Exchange exchange) {
    long[] totals = exchange.sumLongs(counts);
    return IntStream.range(0, ruleCount)
        .mapToObj(rule -> new RuleViolations(rule, totals[rule], totals[ruleCount + rule]))
        .toList();
  }

  private void countGroup(GroupRecord group, long[] tableCounts) {
    List<Rule> rules = scopes.get(group.getScopeIndex()).rules();
    for (int i = 0; i < rules.size(); i++) {
      if ((group.differingDependents & (1 << i)) != 0) {
        tableCounts[rules.get(i).index()]++;
        tableCounts[ruleCount + rules.get(i).index()] += group.rowCount;
      }
    }
  }
}
