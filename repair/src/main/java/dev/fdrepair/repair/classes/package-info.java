/**
 * Policy {@code merge}: finds the equivalence classes of a column by star contraction, and gives
 * each the value of its vote. Policy {@code guarded} uses it for rules from which no row can be
 * detached.
 */
package dev.fdrepair.repair.classes;
