/**
 * Resolves a syntax tree's names and types by PostgreSQL's rules, and decides where it runs.
 *
 * <p>A query that only selects columns through a shard's filter needs no engine. Any other is
 * translated into DuckDB's dialect. That text has generated names, quoted literals and the
 * templates of this package, so a user's SQL can call nothing else in the engine.
 */
package dev.fdrepair.sql.plan;
