package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.ReferenceColumns;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.server.controller.proto.TableRecord;

/** Keeps the tables that the current rules name after {@code from} in existence. */
final class ReferenceChecks {
  private ReferenceChecks() {}

  /** Throws INVALID_RULES unless every reference table of {@code rules} has the rules' columns. */
  static void checkRules(Catalog catalog, TableDescriptor table, RuleSet rules) {
    for (Rule rule : rules.rules()) {
      String name = rule.referenceTable();
      if (table.getName().equals(name)) {
        throw ReferenceColumns.createError(rule, "is the table that the rule repairs");
      }
      if (name != null) {
        var _ =
            ReferenceColumns.resolveColumns(
                rule,
                Schemas.fromTable(table),
                catalog
                    .findTable(name)
                    .map(reference -> Schemas.fromTable(reference.getTable()))
                    .orElse(null));
      }
    }
  }

  /** Throws FAILED_PRECONDITION if the current rules of another table refer to {@code name}. */
  static void checkUnreferenced(Catalog catalog, String name) {
    for (TableRecord table : catalog.listTables()) {
      if (table.getRulesCount() > 0
          && table.getRulesList().getLast().getReferenceTablesList().contains(name)) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "table \"%s\" is a reference table of \"%s\"; first remove `from %s` from that table's rules"
                .formatted(name, table.getTable().getName(), name));
      }
    }
  }
}
