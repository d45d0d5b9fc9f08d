package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.statistics.TableSample;

/** What the engine has learned about a table. Equal on all workers. */
record DecisionModel(
    TableSample sample,
    LossFunction losses,
    CostFunction costs,
    DecisionWriter writer,
    SharingCosts sharingCosts) {}
