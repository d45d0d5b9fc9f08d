package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A SELECT, INSERT, UPDATE or DELETE without its values.
 *
 * @param text the tokens, separated by one space, with {@code n0, n1, ...} in place of {@code
 *     names} and {@code 0, 1, ...} in place of the literals and parameters
 */
record Template(String text, List<String> names) {
  /** These two limits bound the recursion and the backtracking of JSqlParser. */
  private static final int MAX_DEPTH = 16;

  private static final int MAX_OPERATORS = 500;

  private static final Pattern NAME_PLACEHOLDER = Pattern.compile("\\bn(\\d+)\\b");
  private static final Pattern VALUE_PLACEHOLDER = Pattern.compile("\\b\\d+\\b");
  private static final Set<String> NESTING_OPERATORS =
      splitWords("select and or not in is between - * :: .");
  private static final Set<String> KEYWORDS =
      splitWords(
          """
          select from where limit all as and or not in is null true false any between cast
          insert into values on conflict do nothing update set delete\
          """);
  private static final Set<String> SYMBOLS = splitWords("( ) , . * - :: = <> != < <= > >=");
  private static final Set<String> UNSUPPORTED_KEYWORDS =
      splitWords(
          """
          array case collate constraint cross current_date current_role current_time current_timestamp
          default distinct except fetch for full group having ilike inner intersect isnull join lateral
          left like localtime localtimestamp natural notnull offset only order over overlaps overriding
          returning right similar some symmetric table tablesample union using window with\
          """);

  static Template fromTokens(List<Token> tokens) {
    checkComplexity(tokens);
    var text = new StringBuilder();
    List<String> names = new ArrayList<>();
    int valueCount = 0;
    for (Token token : tokens) {
      checkSupported(token);
      if (token.isValue()) {
        text.append(valueCount++);
      } else if (token.kind() == Token.Kind.SYMBOL
          || token.matchesAny(KEYWORDS)
          || token.matchesAny(SessionFunctions.KEYWORDS)) {
        text.append(token.text());
      } else {
        text.append('n').append(names.size());
        names.add(token.text());
      }
      text.append(' ');
    }
    return new Template(text.toString(), names);
  }

  static Set<String> splitWords(String words) {
    return Set.copyOf(Splitter.on(CharMatcher.whitespace()).splitToList(words));
  }

  static boolean isName(String placeholder) {
    return NAME_PLACEHOLDER.matcher(placeholder).matches();
  }

  /** Throws a syntax error if JSqlParser has taken a keyword for a name. */
  String resolveName(String placeholder) {
    if (!isName(placeholder)) {
      throw new Token(Token.Kind.WORD, restoreNames(placeholder)).createSyntaxError();
    }
    return names.get(Integer.parseInt(placeholder.substring(1)));
  }

  /** Returns the index of the token that begins in {@code column} of the text, counted from 1. */
  int findTokenIndex(int column) {
    return CharMatcher.is(' ').countIn(text.substring(0, Math.clamp(column, 0, text.length())));
  }

  /** Refuses a parsed {@code node} that has any part which {@code rebuiltNode} lacks. */
  void checkEquivalent(Object node, Object rebuiltNode) {
    if (!node.toString().equals(rebuiltNode.toString())) {
      throw createUnsupportedError(node, "the nearest supported form is " + quoteNode(rebuiltNode));
    }
  }

  SqlException createUnsupportedError(Object node, String advice) {
    return SqlException.ofUnsupported(quoteNode(node), advice);
  }

  private String quoteNode(Object node) {
    return '"' + restoreNames(node.toString().strip()) + '"';
  }

  private String restoreNames(String fragment) {
    return NAME_PLACEHOLDER
        .matcher(VALUE_PLACEHOLDER.matcher(fragment).replaceAll("?"))
        .replaceAll(match -> Matcher.quoteReplacement(resolveName(match.group())));
  }

  private static void checkSupported(Token token) {
    if (token.matchesAny(UNSUPPORTED_KEYWORDS)) {
      String suffix = token.matches("order") || token.matches("group") ? " BY" : "";
      throw SqlException.ofUnsupported(Ascii.toUpperCase(token.text()) + suffix);
    }
    if (token.kind() == Token.Kind.SYMBOL && !token.matchesAny(SYMBOLS)) {
      throw SqlException.ofUnsupported("the operator " + token.text());
    }
  }

  private static void checkComplexity(List<Token> tokens) {
    int depth = 0;
    int operatorCount = 0;
    for (Token token : tokens) {
      depth += token.getDepthChange();
      RowLimits.checkLimit("the nesting depth of parentheses", depth, MAX_DEPTH);
      if (token.matchesAny(NESTING_OPERATORS)) {
        RowLimits.checkLimit(
            "the number of operators in the statement", ++operatorCount, MAX_OPERATORS);
      }
    }
  }
}
