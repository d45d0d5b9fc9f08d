/**
 * The syntax trees of queries and expressions. They are immutable, and their names are unresolved.
 */
package dev.fdrepair.sql.syntax;
