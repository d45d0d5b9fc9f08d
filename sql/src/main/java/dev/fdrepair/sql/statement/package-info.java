/**
 * The executable statements. They hold names and references to arguments, and resolve both on every
 * execution, so a cached statement never refers to a dropped table.
 */
package dev.fdrepair.sql.statement;
