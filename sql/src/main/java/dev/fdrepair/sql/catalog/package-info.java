/** Answers the catalog queries that psql sends for {@code \dt}, {@code \dv} and {@code \d}. */
package dev.fdrepair.sql.catalog;
