package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ReferenceColumns;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;
import java.util.Optional;

/** Keeps the tables that the current rules name after {@code from} in existence. */
public final class ReferenceChecks {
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

  /**
   * Throws FAILED_PRECONDITION if one of the {@code addedColumns} of table {@code name} would
   * become a condition on its reference rows, which would then silently stop applying.
   */
  public static void checkAddedColumns(Catalog catalog, String name, List<String> addedColumns) {
    Optional<TableRecord> reference = catalog.findTable(name);
    if (addedColumns.isEmpty() || reference.isEmpty()) {
      return;
    }
    List<String> names = Schemas.fromTable(reference.get().getTable()).columnNames();
    var oldMatcher = new ColumnMatcher(names);
    var newMatcher = new ColumnMatcher(ColumnNames.appendMissingNames(names, addedColumns));
    for (TableRecord table : listReferringTables(catalog, name)) {
      Schema schema = Schemas.fromTable(table.getTable());
      String text = new PassHistory(table).getRules(0).getText();
      for (Rule rule :
          RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, text, schema).rules()) {
        for (ColumnPredicate condition : rule.conditions()) {
          String column = schema.getColumnName(condition.column());
          if (name.equals(rule.referenceTable())
              && !oldMatcher.findMatches(column).equals(newMatcher.findMatches(column))) {
            throw new FdRepairException(
                ErrorCode.FAILED_PRECONDITION,
                "a column \"%s\" would change which rows of reference table \"%s\" apply under %s of table \"%s\"; choose another name, or remove that rule until the column is filled"
                    .formatted(column, name, rule.toMessageSubject(), table.getTable().getName()));
          }
        }
      }
    }
  }

  private static List<TableRecord> listReferringTables(Catalog catalog, String name) {
    return catalog.listTables().stream()
        .filter(table ->
            table.getRulesCount() > 0
                && table.getRulesList().getLast().getReferenceTablesList().contains(name))
        .toList();
  }

  /** Throws FAILED_PRECONDITION if the current rules of another table refer to {@code name}. */
  static void checkUnreferenced(Catalog catalog, String name) {
    List<TableRecord> tables = listReferringTables(catalog, name);
    if (!tables.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "table \"%s\" is a reference table of \"%s\"; first remove `from %s` from that table's rules"
              .formatted(name, tables.getFirst().getTable().getName(), name));
    }
  }
}
