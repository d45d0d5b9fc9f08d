package dev.fdrepair.sql.parse;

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

  boolean isValue() {
    return kind == Kind.STRING || kind == Kind.NUMBER || kind == Kind.PARAMETER;
  }

  /** Returns 1 for an opening parenthesis, -1 for a closing one, and otherwise 0. */
  int getDepthChange() {
    if (matches("(")) {
      return 1;
    }
    return matches(")") ? -1 : 0;
  }

  SqlException createSyntaxError() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"%s\"", text);
  }

  static SqlException createEndOfInputError() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at end of input");
  }
}
