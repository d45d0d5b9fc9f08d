package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.controller.PassHistory;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the rules that the false-rule guard examines. */
final class GuardedRules {
  private GuardedRules() {}

  /** Returns the indexes of the current exact rules under which no repair has ever committed. */
  static List<Integer> listRuleIndexes(PassHistory history) {
    RulesVersion current = history.getRules(0);
    List<RulesVersion> repairedVersions = history.listRepairedRules();
    if (repairedVersions.contains(current)) {
      return List.of();
    }
    Schema schema = Schemas.fromTable(history.table().getTable());
    Set<String> acceptedRules =
        repairedVersions.stream()
            .flatMap(version -> parseRules(version, schema))
            .map(Rule::text)
            .collect(Collectors.toSet());
    return parseRules(current, schema)
        .filter(rule -> !rule.isApproximate() && !acceptedRules.contains(rule.text()))
        .map(Rule::index)
        .toList();
  }

  private static Stream<Rule> parseRules(RulesVersion version, Schema schema) {
    return RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, version.getText(), schema)
        .rules()
        .stream();
  }
}
