package dev.fdrepair.workload.timeline;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import java.util.List;
import java.util.Set;

/**
 * The events of one table, which do not depend on any repair. The true rows satisfy the rules at
 * every write and load. The primary key is column 0, which holds the row id in decimal.
 *
 * @param rulesText exact rules without {@code where} clauses
 * @param identifierColumns the columns that identify a person, an organization or a contract
 */
public record Timeline(
    Schema schema, String rulesText, Set<Integer> identifierColumns, List<Event> events) {
  private static final int MIN_ROW_COUNT = 1_000;

  /** Generates the timeline {@code name}, with about {@code rowCount} initial rows. */
  public static Timeline generate(String name, int rowCount, int dayCount, long seed) {
    if (rowCount < MIN_ROW_COUNT || dayCount < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected at least %d rows and 1 day, but got %d rows and %d days"
              .formatted(MIN_ROW_COUNT, rowCount, dayCount));
    }
    return switch (name) {
      case "billing" -> new BillingTimeline(rowCount, seed).generateDays(dayCount);
      case "purchasing" -> new PurchasingTimeline(rowCount, seed).generateDays(dayCount);
      case "rental" -> new RentalTimeline(rowCount, seed).generateDays(dayCount);
      default ->
          throw new FdRepairException(
              ErrorCode.INVALID_INPUT,
              "unknown timeline \"" + name + "\"; expected billing, purchasing or rental");
    };
  }

  public List<Rule> parseRules() {
    return RulesParser.parseRules("timeline rules", rulesText, schema).rules();
  }
}
