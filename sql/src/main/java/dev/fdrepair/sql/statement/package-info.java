/**
 * The executable statements. They hold syntax trees, and resolve them on every execution, so a
 * prepared statement never refers to a dropped table.
 */
package dev.fdrepair.sql.statement;
