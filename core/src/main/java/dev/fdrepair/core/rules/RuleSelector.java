package dev.fdrepair.core.rules;

import com.google.common.collect.Lists;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.List;

/** Finds the rule that a user names. */
public final class RuleSelector {
  private RuleSelector() {}

  /**
   * Returns the one of {@code rules} that {@code text} states. The text may use either arrow, and
   * may omit a {@code where} clause if that leaves one rule. Throws INVALID_RULES, INVALID_INPUT or
   * NOT_FOUND otherwise.
   */
  public static Rule selectRule(List<Rule> rules, Schema schema, String text) {
    List<Rule> matches = rules.stream().filter(rule -> rule.text().equals(text)).toList();
    if (matches.size() == 1) {
      return matches.getFirst();
    }
    List<Rule> parsed = RulesParser.parseRules("the rule", text, schema).rules();
    if (parsed.size() != 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected one rule with one dependent column, but got " + parsed.size() + " rules");
    }
    Rule stated = parsed.getFirst();
    List<Rule> candidates =
        rules.stream()
            .filter(rule ->
                rule.determinant().equals(stated.determinant())
                    && rule.dependent() == stated.dependent())
            .toList();
    for (Rule candidate : candidates) {
      if (candidate.conditions().equals(stated.conditions())
          || (candidates.size() == 1 && stated.conditions().isEmpty())) {
        return candidate;
      }
    }
    throw new FdRepairException(
        ErrorCode.NOT_FOUND,
        "the table has no "
            + stated.toMessageSubject()
            + (candidates.isEmpty()
                ? "; `rules show` lists its rules"
                : "; it has " + Lists.transform(candidates, Rule::text)));
  }
}
