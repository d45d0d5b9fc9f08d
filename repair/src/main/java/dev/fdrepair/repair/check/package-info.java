/** Judges rules against a table: the {@code check} report and the rewrite limit of a pass. */
package dev.fdrepair.repair.check;
