/**
 * The equivalence-class stage of a pass, which ends with no violation from any input.
 *
 * <ul>
 *   <li>A <em>group</em> is the rows with the same determinant value under one rule.
 *   <li>A <em>class</em> is the cells of one column that the rules force to be equal.
 *   <li>A <em>bridge row</em> is in two groups with the same dependent and different winners.
 *   <li>To <em>detach</em> a row is to take it out of a group by setting an input cell to NULL.
 *   <li>A rule is <em>rigid</em> if all its inputs are protected, so that no row can be detached.
 * </ul>
 *
 * <p>{@link dev.fdrepair.repair.classes.GuardedRepair} and {@link
 * dev.fdrepair.repair.classes.MergeRepair} implement the two policies, which docs/semantics.md
 * specifies. All objects belong to the worker's pass task.
 */
package dev.fdrepair.repair.classes;
