package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.type.Identifiers;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads the tokens of one statement from left to right. */
final class TokenReader {
  /** Bounds the recursion of the parser, the planner and the engine. */
  private static final int MAX_DEPTH = 100;

  private static final int MAX_PARAMETERS = 65_535;
  private static final Token END = new Token(Token.Kind.SYMBOL, ";");

  private final List<Token> tokens;
  private int position;
  private int depth;
  private int parameterCount;

  TokenReader(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean isAtEnd() {
    return position == tokens.size();
  }

  /** Whether the next tokens are the keywords or symbols {@code texts}. */
  boolean isAt(String... texts) {
    for (int index = 0; index < texts.length; index++) {
      if (!peekToken(index).matches(texts[index])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the token that follows the next one by {@code offset}, or a semicolon at the end. */
  Token peekToken(int offset) {
    return position + offset < tokens.size() ? tokens.get(position + offset) : END;
  }

  /** Whether the next token is a quoted name, or a word that is not reserved. */
  boolean isAtIdentifier() {
    Token token = peekToken(0);
    return token.kind() == Token.Kind.QUOTED_NAME
        || (token.kind() == Token.Kind.WORD && !token.matchesAny(Identifiers.RESERVED_WORDS));
  }

  String readIdentifier() {
    if (!isAtIdentifier()) {
      throw readToken().createSyntaxError();
    }
    return readName();
  }

  /** Returns the index of the parameter that is the next token. */
  int readParameter() {
    String text = readToken().text();
    Integer number = Ints.tryParse(text);
    if (number == null || number < 1 || number > MAX_PARAMETERS) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%s", text);
    }
    parameterCount = Math.max(parameterCount, number);
    return number - 1;
  }

  /** Returns the greatest number of a parameter that has been read. */
  int getParameterCount() {
    return parameterCount;
  }

  /** Runs {@code parser} one level deeper in the syntax tree. */
  <T> T readNested(Supplier<T> parser) {
    int initialDepth = depth;
    increaseDepth();
    T tree = parser.get();
    depth = initialDepth;
    return tree;
  }

  /** Counts a level of a left-deep tree, until the enclosing {@link #readNested} returns. */
  void increaseDepth() {
    RowLimits.checkLimit("the nesting depth of the statement", ++depth, MAX_DEPTH);
  }

  /** Reads one or more elements that commas separate. */
  <T> List<T> readElements(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (skip(","));
    return elements;
  }

  <T> T readParenthesized(Supplier<T> parser) {
    expect("(");
    T tree = readNested(parser);
    expect(")");
    return tree;
  }

  /** Skips the sequence {@code texts} if it is next, and returns whether it was. */
  @CanIgnoreReturnValue
  boolean skip(String... texts) {
    boolean isMatch = isAt(texts);
    if (isMatch) {
      position += texts.length;
    }
    return isMatch;
  }

  @CanIgnoreReturnValue
  boolean skipAnyOf(String... alternatives) {
    for (String alternative : alternatives) {
      if (skip(alternative)) {
        return true;
      }
    }
    return false;
  }

  void expect(String... texts) {
    for (String text : texts) {
      if (!skip(text)) {
        throw createUnexpectedTokenError();
      }
    }
  }

  Token readToken() {
    if (isAtEnd()) {
      throw Token.createEndOfInputError();
    }
    return tokens.get(position++);
  }

  /** Reads the next token if it has one of {@code kinds}. */
  Optional<String> tryReadText(Token.Kind... kinds) {
    return !isAtEnd() && List.of(kinds).contains(tokens.get(position).kind())
        ? Optional.of(readToken().text())
        : Optional.empty();
  }

  String readName() {
    return tryReadText(Token.Kind.WORD, Token.Kind.QUOTED_NAME)
        .orElseThrow(() -> readToken().createSyntaxError());
  }

  /** Reads the value of a setting or an option. */
  String readValue() {
    return tryReadText(Token.Kind.STRING, Token.Kind.NUMBER).orElseGet(this::readName);
  }

  RelationName readRelationName() {
    String name = readName();
    return skip(".") ? new RelationName(name, readName()) : RelationName.ofTable(name);
  }

  /**
   * Reads a parenthesized, comma-separated list by calling {@code elementReader} for each element.
   */
  void readList(Runnable elementReader) {
    expect("(");
    do {
      elementReader.run();
    } while (skip(","));
    expect(")");
  }

  List<String> readNameList() {
    List<String> names = new ArrayList<>();
    readList(() -> names.add(readName()));
    return names;
  }

  /** An unexpected word is taken for a clause that PostgreSQL has and this server lacks. */
  SqlException createUnexpectedTokenError() {
    Token token = readToken();
    return token.kind() == Token.Kind.WORD
        ? SqlException.ofUnsupported(
            Ascii.toUpperCase(tokens.getFirst().text() + " ... " + token.text()))
        : token.createSyntaxError();
  }
}
