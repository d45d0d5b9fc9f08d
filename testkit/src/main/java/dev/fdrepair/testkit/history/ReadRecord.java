package dev.fdrepair.testkit.history;

import java.util.List;

/**
 * A successful point read, multi-row read or scan.
 *
 * @param states one element per element of {@code rows}
 */
public record ReadRecord(Interval interval, List<Integer> rows, List<RowState> states) {}
