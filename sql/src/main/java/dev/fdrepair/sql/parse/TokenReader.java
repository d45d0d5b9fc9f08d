package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the tokens of one statement from left to right. */
final class TokenReader {
  private final List<Token> tokens;
  private int position;

  TokenReader(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean isAtEnd() {
    return position == tokens.size();
  }

  /** Whether the next tokens are the keywords or symbols {@code texts}. */
  boolean isAt(String... texts) {
    return position + texts.length <= tokens.size()
        && IntStream.range(0, texts.length)
            .allMatch(index -> tokens.get(position + index).matches(texts[index]));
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
    return Stream.of(alternatives).anyMatch(this::skip);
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

  /** Reads up to the end of the statement, or to an unmatched closing parenthesis. */
  List<Token> readNestedStatement() {
    int start = position;
    for (int depth = 0; !isAtEnd() && (depth > 0 || !isAt(")")); ) {
      depth += readToken().getDepthChange();
    }
    return tokens.subList(start, position);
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
