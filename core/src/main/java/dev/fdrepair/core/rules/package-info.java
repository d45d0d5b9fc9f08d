/**
 * Functional dependencies and the rules file that declares them.
 *
 * <p>A file has one statement per line, and {@code #} outside quotes starts a comment. Keywords are
 * case-insensitive and not reserved. Inside quotes, a doubled quote stands for one quote.
 *
 * <pre>{@code
 * statement = columns "->" columns [ "where" condition { "and" condition } ]
 *           | "ignore" condition
 *           | "protect" columns
 *           | "trust" condition "weight" integer
 *           | "prefer" ( "latest" column | "edits" ) "for" columns
 * columns   = column { "," column }
 * column    = word | double-quoted name
 * condition = column "=" ( single-quoted text | decimal number )
 * }</pre>
 */
package dev.fdrepair.core.rules;
