/**
 * Functional dependencies and the rules file that declares them.
 *
 * <p>A file has one statement per line, and {@code #} outside quotes starts a comment. Keywords are
 * case-insensitive and not reserved. Inside quotes, a doubled quote stands for one quote.
 *
 * <pre>{@code
 * statement = columns ( "->" | "~>" ) columns [ "from" name ]
 *               [ "where" predicate { "and" predicate } ]
 *           | "ignore" name "=" value
 *           | "protect" columns
 *           | "trust" name "=" value "weight" integer
 *           | "prefer" ( "latest" name | "edits" | "majority" ) "for" columns
 * predicate = name ( "=" | "!=" | "<>" ) value
 *           | name [ "not" ] "in" "(" value { "," value } ")"
 *           | name "is" [ "not" ] "null"
 * columns   = name { "," name }
 * name      = word | double-quoted text
 * value     = single-quoted text | decimal number
 * }</pre>
 */
package dev.fdrepair.core.rules;
