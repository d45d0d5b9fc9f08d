package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import java.util.List;

/**
 * The claim that some cells of the same rows are wrong.
 *
 * @param moves the groups that those rows leave and enter. It is empty for a candidate's rivals,
 *     whose other cells the row does not know.
 */
record Claim(Candidate candidate, List<CellRepair> repairs, List<Candidate.Move> moves) {}
