package dev.fdrepair.repair.verify;

/**
 * One rule's violations in the whole table.
 *
 * @param groupCount the number of groups whose dependent cells are not all identical
 * @param rowCount the number of rows in those groups
 */
public record RuleViolations(int ruleIndex, long groupCount, long rowCount) {}
