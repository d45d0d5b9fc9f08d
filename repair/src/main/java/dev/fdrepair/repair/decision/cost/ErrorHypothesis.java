package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import java.util.List;

/**
 * The claim that some cells of the same rows are wrong.
 *
 * @param isOwn whether they are the cells of the candidate's row, and not those of its conflicting
 *     rows, whose other cells it does not know
 */
record ErrorHypothesis(Candidate candidate, List<CellRepair> repairs, boolean isOwn) {}
