package dev.fdrepair.repair.inference;

import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.inference.statistics.BlockFrequency;
import dev.fdrepair.repair.inference.statistics.ErrorModel;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the examinations of all rows share. Any thread may read it while the table is unchanged.
 *
 * @param sources null if no column identifies sources of different reliability
 * @param placeholders all placeholders, in the same order on all workers
 */
record InferenceModel(
    WorkingTable table,
    RuleIndex rules,
    ErrorModel errors,
    BlockFrequency blocks,
    @Nullable SourceReliability sources,
    Set<Condition> placeholders) {}
