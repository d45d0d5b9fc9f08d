package dev.fdrepair.repair.inference;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.table.WorkingTable;

/** One worker's table and its means of computing and communicating. */
public record InferenceContext(
    WorkingTable table,
    GroupCounter counter,
    Exchange exchange,
    Scheduler scheduler,
    long memoryBudgetBytes) {}
