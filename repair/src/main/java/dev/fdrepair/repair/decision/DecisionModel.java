package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.TableSample;

/** What the engine has learned about a table. Equal on all workers. */
record DecisionModel(
    TableSample sample,
    LossFunction losses,
    CostFunction costs,
    DecisionWriter writer,
    SharingCosts sharingCosts,
    MisplacedRows misplacedRows) {
  static DecisionModel createModel(
      EngineContext context, TableSample sample, LossFunction losses, ErrorModel errors) {
    RuleIndex rules = context.rules();
    return new DecisionModel(
        sample,
        losses,
        new CostFunction(rules, errors, losses),
        new DecisionWriter(rules, context.rewrites(), losses, sample, errors.getSources()),
        new SharingCosts(rules, sample),
        new MisplacedRows(rules, errors));
  }
}
