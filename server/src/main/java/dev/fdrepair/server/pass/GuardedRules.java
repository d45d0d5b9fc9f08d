package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.controller.PassHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Selects the rules that the false-rule guard examines. */
final class GuardedRules {
  private GuardedRules() {}

  /** Returns the indexes of the current exact rules under which no repair has ever committed. */
  static List<Integer> listRuleIndexes(
      RulesVersion rules, PassHistory history, Controller controller, Cancellation cancellation) {
    List<RulesVersion> repairedVersions = history.listRepairedRules();
    if (repairedVersions.contains(rules)) {
      return List.of();
    }
    if (history.table().getRulesArchive().getFilesCount() == 0) {
      return listUnacceptedRules(rules, history, repairedVersions.stream());
    }
    TableDescriptor table = history.table().getTable();
    return cancellation.await(
        controller.readPasses(
            table.getName(),
            table.getTableId(),
            passes ->
                listUnacceptedRules(rules, history, passes.getRules().streamRepairedRules())));
  }

  private static List<Integer> listUnacceptedRules(
      RulesVersion rules, PassHistory history, Stream<RulesVersion> repairedVersions) {
    Schema schema = Schemas.fromTable(history.table().getTable());
    Map<String, Integer> indexesByText = new LinkedHashMap<>();
    parseRules(rules, schema)
        .filter(rule -> !rule.isApproximate())
        .forEach(rule -> indexesByText.put(rule.text(), rule.index()));
    repairedVersions
        .takeWhile(_ -> !indexesByText.isEmpty())
        .flatMap(version -> parseRules(version, schema))
        .forEach(rule -> indexesByText.remove(rule.text()));
    return List.copyOf(indexesByText.values());
  }

  private static Stream<Rule> parseRules(RulesVersion version, Schema schema) {
    return RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, version.getText(), schema)
        .rules()
        .stream();
  }
}
