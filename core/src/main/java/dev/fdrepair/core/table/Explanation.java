package dev.fdrepair.core.table;

import java.util.List;

/**
 * Why a value won, as {@code explain} and {@code report} show it.
 *
 * @param decision a short phrase from a fixed set, without cell values, such as "most votes"
 * @param ruleIndexes the rules that formed the class or gave evidence
 * @param cellCount the number of cells in the class
 * @param topValues the class's most frequent values, in descending order of count
 */
public record Explanation(
    String decision, List<Integer> ruleIndexes, long cellCount, List<ValueCount> topValues) {}
