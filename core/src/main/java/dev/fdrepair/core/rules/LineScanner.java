package dev.fdrepair.core.rules;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the tokens of one rules-file line, which also creates errors with a location. */
final class LineScanner {
  private static final ImmutableMap<String, Kind> OPERATORS =
      ImmutableMap.of(
          "->",
          Kind.ARROW,
          "~>",
          Kind.APPROXIMATE_ARROW,
          "!=",
          Kind.NOT_EQUALS,
          "<>",
          Kind.NOT_EQUALS);
  private static final int OPERATOR_LENGTH = 2;
  private static final CharMatcher WORD_DELIMITER =
      CharMatcher.whitespace().or(CharMatcher.anyOf(",=#\"'"));
  private static final int MAX_DISPLAYED_LENGTH = 80;

  private final String location;
  private final String line;
  private final boolean hasOnlyArrow;
  private final List<Token> tokens = new ArrayList<>();
  private int tokenIndex;

  /**
   * Parentheses delimit only a value list, so a name such as {@code price(usd)} needs no quotes.
   */
  private boolean isInValueList;

  /** With {@code hasOnlyArrow}, the other operators and parentheses are parts of names. */
  LineScanner(String sourceName, int lineNumber, String line, boolean hasOnlyArrow) {
    this.hasOnlyArrow = hasOnlyArrow;
    this.location = sourceName + ":" + lineNumber;
    this.line = line;
    int offset = 0;
    while (offset < line.length() && line.charAt(offset) != '#') {
      offset =
          CharMatcher.whitespace().matches(line.charAt(offset)) ? offset + 1 : scanToken(offset);
    }
    tokens.add(new Token(Kind.END, "", offset));
  }

  /** Returns the token {@code distance} positions after the next one, without consuming it. */
  Token peekToken(int distance) {
    return tokens.get(Math.min(tokenIndex + distance, tokens.size() - 1));
  }

  Token readToken() {
    Token token = peekToken(0);
    tokenIndex++;
    return token;
  }

  /** Consumes the next token if it is of {@code kind}. */
  boolean acceptToken(Kind kind) {
    return advanceIf(peekToken(0).kind() == kind);
  }

  /** Consumes the next token if it is {@code keyword}, in any letter case. */
  boolean acceptKeyword(String keyword) {
    return advanceIf(peekToken(0).isKeyword(keyword));
  }

  void expectToken(Kind kind, String expected) {
    if (!acceptToken(kind)) {
      throw createSyntaxError(peekToken(0), expected);
    }
  }

  void expectKeyword(String keyword) {
    if (!acceptKeyword(keyword)) {
      throw createSyntaxError(peekToken(0), "\"" + keyword + "\"");
    }
  }

  FdRepairException createSyntaxError(Token found, String expected) {
    return createError(found.offset(), "expected " + expected + ", found " + describeToken(found));
  }

  FdRepairException createError(int offset, String message) {
    int column = line.codePointCount(0, offset) + 1;
    return new FdRepairException(ErrorCode.INVALID_RULES, location + ":" + column + ": " + message);
  }

  static String describeToken(Token token) {
    String text = Abbreviations.truncateText(token.text(), MAX_DISPLAYED_LENGTH);
    return token.kind() == Kind.END
        ? "the end of the line"
        : "\"" + CharMatcher.javaIsoControl().replaceFrom(text, '?') + "\"";
  }

  private boolean advanceIf(boolean matches) {
    if (matches) {
      tokenIndex++;
    }
    return matches;
  }

  /** Adds the token that begins at {@code start} and returns the offset after it. */
  private int scanToken(int start) {
    Kind operator = findOperator(start);
    if (operator != null) {
      return addToken(operator, start, start + OPERATOR_LENGTH);
    }
    if (!hasOnlyArrow
        && line.charAt(start) == '('
        && !tokens.isEmpty()
        && tokens.getLast().isKeyword("in")) {
      isInValueList = true;
      return addToken(Kind.LEFT_PARENTHESIS, start, start + 1);
    }
    if (line.charAt(start) == ')' && isInValueList) {
      isInValueList = false;
      return addToken(Kind.RIGHT_PARENTHESIS, start, start + 1);
    }
    return switch (line.charAt(start)) {
      case ',' -> addToken(Kind.COMMA, start, start + 1);
      case '=' -> addToken(Kind.EQUALS, start, start + 1);
      case '"' -> scanQuoted(Kind.QUOTED_NAME, start);
      case '\'' -> scanQuoted(Kind.STRING, start);
      default -> scanWord(start);
    };
  }

  private int scanWord(int start) {
    int end = start;
    while (end < line.length() && !isWordEnd(start, end)) {
      end++;
    }
    return addToken(Kind.WORD, start, end);
  }

  private boolean isWordEnd(int start, int end) {
    return switch (line.charAt(end)) {
      case '(' ->
          !hasOnlyArrow
              && end - start == "in".length()
              && line.regionMatches(true, start, "in", 0, end - start);
      case ')' -> isInValueList;
      default -> WORD_DELIMITER.matches(line.charAt(end)) || findOperator(end) != null;
    };
  }

  private @Nullable Kind findOperator(int start) {
    Kind operator =
        OPERATORS.get(line.substring(start, Math.min(start + OPERATOR_LENGTH, line.length())));
    return hasOnlyArrow && operator != Kind.ARROW ? null : operator;
  }

  private int scanQuoted(Kind kind, int start) {
    String quote = line.substring(start, start + 1);
    String escapedQuote = quote.repeat(2);
    int end = line.indexOf(quote, start + 1);
    while (end >= 0 && line.startsWith(escapedQuote, end)) {
      end = line.indexOf(quote, end + escapedQuote.length());
    }
    if (end < 0) {
      throw createError(
          start, "the opening " + quote + " has no closing " + quote + " on this line");
    }
    tokens.add(new Token(kind, line.substring(start + 1, end).replace(escapedQuote, quote), start));
    return end + 1;
  }

  private int addToken(Kind kind, int start, int end) {
    tokens.add(new Token(kind, line.substring(start, end), start));
    return end;
  }
}
