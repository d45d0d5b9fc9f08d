package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Verify;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL text into statements and tokens by PostgreSQL's rules. */
final class Lexer {
  private static final int MAX_TOKENS = 100_000;
  private static final int MAX_NAME_LENGTH = 1_000;

  /** The tokens of a longer text are counted first, so that it is admitted whole or not at all. */
  private static final int MAX_UNCOUNTED_LENGTH = 4_096;

  /** COMMIT, ROLLBACK and CLOSE release memory, so they must be parsed when there is none. */
  private static final int MAX_UNRESERVED_TOKENS = 8;

  /** A token, its syntax tree node, and the argument, key and filter that it becomes. */
  private static final long HEAP_BYTES_PER_TOKEN = 300;

  private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher WORD_START =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.is('_'))
          .or(CharMatcher.ascii().negate())
          .precomputed();
  private static final CharMatcher WORD_END =
      WORD_START.or(DIGIT).or(CharMatcher.is('$')).negate().precomputed();
  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\d++(?:\\.\\d*+)?+|\\.\\d++)(?:[eE][-+]?\\d++)?+");
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d++)");
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$\\w*+\\$");
  private static final Pattern SYMBOL =
      Pattern.compile("::|<>|!=|<=|>=|\\|\\||!?~~?\\*?|->>?|@>|<@|&&|.", Pattern.DOTALL);

  private final String sql;
  private final Matcher matcher;
  private int position;

  private Lexer(String sql) {
    this.sql = sql;
    this.matcher = SYMBOL.matcher(sql);
  }

  /** Returns the tokens of each statement that is not empty. */
  static List<List<Token>> splitStatements(String sql, MemoryAccount memory) {
    boolean isCountedFirst = sql.length() > MAX_UNCOUNTED_LENGTH;
    if (isCountedFirst) {
      reserveTokens(readTokens(sql, MAX_TOKENS, _ -> {}), memory);
    }
    List<List<Token>> statements = new ArrayList<>();
    statements.add(new ArrayList<>());
    int tokenCount =
        readTokens(
            sql,
            MAX_TOKENS,
            token -> {
              if (token.matches(";")) {
                statements.add(new ArrayList<>());
              } else {
                statements.getLast().add(token);
              }
            });
    if (!isCountedFirst) {
      reserveTokens(tokenCount, memory);
    }
    statements.removeIf(List::isEmpty);
    return statements;
  }

  /** Passes each token to {@code consumer}, and returns their number. */
  static int readTokens(String sql, int maxTokenCount, Consumer<Token> consumer) {
    var lexer = new Lexer(sql);
    int tokenCount = 0;
    while (lexer.advanceToToken()) {
      RowLimits.checkLimit("the number of tokens in the query", ++tokenCount, maxTokenCount);
      consumer.accept(lexer.readToken());
    }
    return tokenCount;
  }

  private static void reserveTokens(int tokenCount, MemoryAccount memory) {
    if (tokenCount > MAX_UNRESERVED_TOKENS) {
      memory.reserveBytes(tokenCount * HEAP_BYTES_PER_TOKEN);
    }
  }

  private boolean advanceToToken() {
    while (position < sql.length()) {
      if (WHITESPACE.matches(sql.charAt(position))) {
        position++;
      } else if (sql.startsWith("--", position)) {
        readUntil(LINE_END);
      } else if (skipText("/*")) {
        skipBlockComment();
      } else {
        return true;
      }
    }
    return false;
  }

  private void skipBlockComment() {
    int depth = 1;
    while (depth > 0) {
      if (skipText("/*")) {
        depth++;
      } else if (skipText("*/")) {
        depth--;
      } else {
        readCharacter("comment");
      }
    }
  }

  private Token readToken() {
    if (skipText("'")) {
      return new Token(Token.Kind.STRING, readQuoted('\'', false));
    }
    if (skipText("E'") || skipText("e'")) {
      return new Token(Token.Kind.STRING, TextDecoding.unescapeLiteral(readQuoted('\'', true)));
    }
    if (skipText("\"")) {
      return createName(Token.Kind.QUOTED_NAME, readQuoted('"', false));
    }
    if (WORD_START.matches(sql.charAt(position))) {
      return createName(Token.Kind.WORD, Ascii.toLowerCase(readUntil(WORD_END)));
    }
    if (skipPattern(NUMBER)) {
      return endNumber(new Token(Token.Kind.NUMBER, matcher.group()));
    }
    if (skipPattern(PARAMETER)) {
      return endNumber(new Token(Token.Kind.PARAMETER, matcher.group(1)));
    }
    if (skipPattern(DOLLAR_QUOTE)) {
      return new Token(Token.Kind.STRING, readDollarQuoted(matcher.group()));
    }
    Verify.verify(skipPattern(SYMBOL));
    return new Token(Token.Kind.SYMBOL, matcher.group());
  }

  private static Token createName(Token.Kind kind, String name) {
    if (name.isEmpty()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "zero-length delimited identifier");
    }
    RowLimits.checkLimit("the length of a name", name.length(), MAX_NAME_LENGTH);
    return new Token(kind, name);
  }

  /** Refuses {@code 0x1F}, which would otherwise be the number 0 with an alias. */
  private Token endNumber(Token token) {
    if (position < sql.length() && WORD_START.matches(sql.charAt(position))) {
      throw token.createSyntaxError();
    }
    return token;
  }

  private String readQuoted(char quote, boolean hasEscapes) {
    var text = new StringBuilder();
    while (true) {
      char character = readCharacter("quoted string");
      if (character == quote && !skipText(String.valueOf(quote))) {
        return text.toString();
      }
      text.append(character);
      if (hasEscapes && character == '\\') {
        text.append(readCharacter("quoted string"));
      }
    }
  }

  private String readDollarQuoted(String delimiter) {
    var text = new StringBuilder();
    while (!skipText(delimiter)) {
      text.append(readCharacter("dollar-quoted string"));
    }
    return text.toString();
  }

  @CanIgnoreReturnValue
  private char readCharacter(String construct) {
    if (position == sql.length()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unterminated %s", construct);
    }
    return sql.charAt(position++);
  }

  @CanIgnoreReturnValue
  private String readUntil(CharMatcher terminator) {
    int start = position;
    int end = terminator.indexIn(sql, start);
    position = end < 0 ? sql.length() : end;
    return sql.substring(start, position);
  }

  private boolean skipText(String text) {
    boolean isMatch = sql.startsWith(text, position);
    if (isMatch) {
      position += text.length();
    }
    return isMatch;
  }

  private boolean skipPattern(Pattern pattern) {
    boolean isMatch = matcher.usePattern(pattern).region(position, sql.length()).lookingAt();
    if (isMatch) {
      position = matcher.end();
    }
    return isMatch;
  }
}
