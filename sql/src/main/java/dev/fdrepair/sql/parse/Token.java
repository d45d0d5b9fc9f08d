package dev.fdrepair.sql.parse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.Set;

/**
 * A lexical token.
 *
 * @param text a word in lower case, or a name or a string without its quotes and escapes
 */
record Token(Kind kind, String text) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    /** The text is the parameter's number. */
    PARAMETER,
    SYMBOL
  }

  /** Whether this is the keyword or the symbol {@code expectedText}. */
  boolean matches(String expectedText) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expectedText);
  }

  boolean matchesAny(Set<String> expectedTexts) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && expectedTexts.contains(text);
  }

  static Set<String> splitWords(String words) {
    return Set.copyOf(Splitter.on(CharMatcher.whitespace()).splitToList(words));
  }

  SqlException createSyntaxError() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"%s\"", text);
  }

  static SqlException createEndOfInputError() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at end of input");
  }
}
