/**
 * Turns SQL text into statements.
 *
 * <p>The lexer follows PostgreSQL's rules for literals, names and comments, from which JSqlParser's
 * differ. SELECT, INSERT, UPDATE and DELETE then reach JSqlParser as a template in which names and
 * values are placeholders, and the translated tree is cached by template. The other statements are
 * fixed sequences of keywords, most of which JSqlParser lacks, and are read from the tokens.
 *
 * <p>Nothing is skipped. A template can only contain supported keywords, and the translator
 * rebuilds each node from the parts that it has used and requires that both print the same text.
 */
package dev.fdrepair.sql.parse;
