package dev.fdrepair.repair.check;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ValueCount;
import java.util.List;

/**
 * One violating group.
 *
 * @param key the values of the rule's determinant columns
 * @param topValues the most frequent dependent values, in descending order of row count
 */
public record GroupSample(List<Value> key, long rowCount, List<ValueCount> topValues) {}
