/**
 * Turns SQL text into statements, by PostgreSQL's lexical rules and by recursive descent.
 *
 * <p>Nothing is skipped: a statement is accepted only if its parser has consumed every token.
 */
package dev.fdrepair.sql.parse;
