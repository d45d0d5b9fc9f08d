package dev.fdrepair.repair.check;

import java.util.List;

/**
 * What a check found out about one rule in the whole table.
 *
 * @param applicableRowCount the number of rows that are in a group of the rule
 * @param violatingRowCount the number of rows in violating groups
 * @param minorityRowCount the number of rows that differ from their group's most frequent value
 * @param samples the violating groups with the most minority rows
 * @param placeholders the largest groups whose key looks like a placeholder
 */
public record RuleReport(
    int ruleIndex,
    long applicableRowCount,
    long violatingGroupCount,
    long violatingRowCount,
    long minorityRowCount,
    List<GroupSample> samples,
    List<GroupSample> placeholders) {}
