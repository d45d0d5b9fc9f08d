package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Selects the columns that a table's shards index. */
final class IndexedColumns {
  private IndexedColumns() {}

  /** Includes the dependents, because a pass also looks rows up by those. */
  static List<Integer> listColumns(TableRecord table) {
    Set<Integer> columns = new TreeSet<>(table.getTable().getIndexesMap().values());
    if (table.getRulesCount() > 0) {
      String text = table.getRulesList().getLast().getRules().getText();
      for (Rule rule :
          RulesParser.parseRules(
                  ControllerService.RULES_SOURCE_NAME, text, Schemas.fromTable(table.getTable()))
              .rules()) {
        columns.addAll(rule.determinant());
        columns.add(rule.dependent());
      }
    }
    return List.copyOf(columns);
  }
}
