package dev.fdrepair.repair.inference;

import dev.fdrepair.repair.inference.statistics.BlockFrequency;
import dev.fdrepair.repair.inference.statistics.ErrorModel;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import dev.fdrepair.repair.table.WorkingTable;
import org.jspecify.annotations.Nullable;

/**
 * What the examinations of all rows share. Any thread may read it while the table is unchanged.
 *
 * @param tableRowCount the number of rows of all workers
 * @param sources null if no column identifies sources of different reliability
 */
record InferenceModel(
    WorkingTable table,
    long tableRowCount,
    RuleIndex rules,
    ErrorModel errors,
    BlockFrequency blocks,
    @Nullable SourceReliability sources) {}
