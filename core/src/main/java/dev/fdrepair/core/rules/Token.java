package dev.fdrepair.core.rules;

/**
 * One lexical element of a rules-file line.
 *
 * @param text the element without its quotes
 * @param offset the index of its first character in the line
 */
record Token(Kind kind, String text, int offset) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    ARROW,
    APPROXIMATE_ARROW,
    COMMA,
    EQUALS,
    NOT_EQUALS,
    LEFT_PARENTHESIS,
    RIGHT_PARENTHESIS,
    END
  }

  boolean isKeyword(String keyword) {
    return kind == Kind.WORD && text.equalsIgnoreCase(keyword);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }
}
