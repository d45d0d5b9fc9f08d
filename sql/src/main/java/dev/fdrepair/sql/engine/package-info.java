/** The embedded DuckDB, which executes the SQL that the planner generates. */
package dev.fdrepair.sql.engine;
