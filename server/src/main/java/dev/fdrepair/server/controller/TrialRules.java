package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;

/** The rules that a check or a dry run uses in place of the table's. */
public final class TrialRules {
  private TrialRules() {}

  /** Returns {@code text} as version 0, which no stored rules have. */
  public static RulesVersion toVersion(String text) {
    return RulesVersion.newBuilder().setText(text).build();
  }

  /** Throws INVALID_RULES unless {@code text} has a rule, and could be set on {@code table}. */
  public static void checkRules(Catalog catalog, TableDescriptor table, String text) {
    RuleSet rules =
        RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, text, Schemas.fromTable(table));
    if (rules.rules().isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_RULES, "expected at least one rule, such as `zip -> city`");
    }
    ReferenceChecks.checkRules(catalog, table, rules);
  }

  /** Throws FAILED_PRECONDITION if {@code pass} has used trial rules. */
  static void checkNotTrial(Pass pass) {
    PassTransitions.checkPrecondition(
        !pass.getOptions().hasTrialRules(),
        "dry run "
            + pass.getNumber()
            + " has only tried its rules; set them with `rules set`, and repeat it");
  }
}
