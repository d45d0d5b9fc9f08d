package dev.fdrepair.sql.parse;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads SELECT, VALUES, TABLE, WITH and set operations. */
final class QueryParser {
  private static final Set<String> QUERY_KEYWORDS = Token.splitWords("select with values table");
  private static final Set<String> CLAUSE_KEYWORDS =
      Token.splitWords("union intersect except order limit offset fetch");

  private final TokenReader reader;
  private final ExpressionParser expressions;

  /** The unqualified names in FROM so far. */
  private final Multiset<String> tableReferences = HashMultiset.create();

  /** {@code referenceCount} is that of its name up to the end of its query. */
  private record Definition(
      QueryTree.Alias alias, QueryTree query, boolean isRecursive, int referenceCount) {}

  QueryParser(TokenReader reader) {
    this.reader = reader;
    this.expressions = new ExpressionParser(reader, this);
  }

  ExpressionParser getExpressions() {
    return expressions;
  }

  void recordTableReference(String name) {
    tableReferences.add(name);
  }

  /** Whether a query, and no expression or join, begins {@code offset} tokens ahead. */
  boolean isAtQuery(int offset) {
    int start = offset;
    while (reader.peekToken(start).matches("(")) {
      start++;
    }
    if (!reader.peekToken(start).matchesAny(QUERY_KEYWORDS)) {
      return false;
    }
    // In ((SELECT 1) + 1), the outer parentheses hold an expression.
    int depth = start - offset;
    for (int index = start, openCount = depth;
        openCount > 0 && !reader.peekToken(index).matches(";");
        index++) {
      if (reader.peekToken(index).matches("(")) {
        depth++;
      } else if (reader.peekToken(index).matches(")") && --depth < openCount) {
        openCount = depth;
        Token next = reader.peekToken(index + 1);
        if (!next.matches(")") && !next.matches(";") && !next.matchesAny(CLAUSE_KEYWORDS)) {
          return false;
        }
      }
    }
    return true;
  }

  QueryTree parseQuery() {
    List<Definition> definitions = List.of();
    if (reader.skip("with")) {
      boolean isRecursive = reader.skip("recursive");
      Multiset<String> earlierReferences =
          HashMultiset.create(isRecursive ? tableReferences : List.of());
      definitions = reader.readElements(() -> parseCommonTable(isRecursive, earlierReferences));
    }
    QueryTree.Body body =
        parseSetOperations(
            () -> parseSetOperations(this::parseBody, "intersect"), "union", "except");
    List<Expression.SortKey> order = parseOrder();
    Expression limit = parseLimit();
    Expression offset = Expression.NULL;
    if (reader.skip("offset")) {
      offset = expressions.parseExpression();
      reader.skipAnyOf("row", "rows");
    }
    return new QueryTree(
        definitions.stream().map(this::toCommonTable).toList(),
        body,
        order,
        limit == null ? requireNonNullElse(parseLimit(), Expression.NULL) : limit,
        offset);
  }

  /** Returns no key unless ORDER BY is next. */
  List<Expression.SortKey> parseOrder() {
    return reader.skip("order", "by") ? reader.readElements(this::parseSortKey) : List.of();
  }

  List<QueryTree.Item> parseItems() {
    return reader.readElements(() -> {
      if (reader.skip("*")) {
        return new QueryTree.Item(new Expression.Wildcard(List.of()), null);
      }
      Expression expression = expressions.parseExpression();
      return new QueryTree.Item(
          expression, reader.skip("as") || reader.isAtIdentifier() ? reader.readName() : null);
    });
  }

  Expression parseWhere() {
    return reader.skip("where") ? expressions.parseExpression() : Expression.TRUE;
  }

  /** If it {@code allowsRecursion}, {@code earlierReferences} are those that precede WITH. */
  private Definition parseCommonTable(boolean allowsRecursion, Multiset<String> earlierReferences) {
    var alias =
        new QueryTree.Alias(
            reader.readIdentifier(), reader.isAt("(") ? reader.readNameList() : List.of());
    reader.expect("as");
    reader.skip("not");
    reader.skip("materialized");
    int earlierCount = tableReferences.count(alias.name());
    if (allowsRecursion && earlierCount > earlierReferences.count(alias.name())) {
      throw SqlException.ofUnsupported(
          "a reference to the later item \"%s\" of WITH RECURSIVE".formatted(alias.name()),
          "define that item first");
    }
    QueryTree query = reader.readParenthesized(this::parseQuery);
    int referenceCount = tableReferences.count(alias.name());
    return new Definition(
        alias, query, allowsRecursion && referenceCount > earlierCount, referenceCount);
  }

  private QueryTree.CommonTable toCommonTable(Definition definition) {
    return new QueryTree.CommonTable(
        definition.alias(),
        definition.query(),
        definition.isRecursive(),
        tableReferences.count(definition.alias().name()) - definition.referenceCount() > 1);
  }

  private QueryTree.Body parseSetOperations(
      Supplier<QueryTree.Body> operandParser, String... keywords) {
    QueryTree.Body body = operandParser.get();
    for (String keyword = reader.peekToken(0).text();
        reader.skipAnyOf(keywords);
        keyword = reader.peekToken(0).text()) {
      reader.increaseDepth();
      String operator = !reader.skip("distinct") && reader.skip("all") ? keyword + " all" : keyword;
      body =
          new QueryTree.SetOperation(
              operator, QueryTree.of(body), QueryTree.of(operandParser.get()));
    }
    return body;
  }

  private QueryTree.Body parseBody() {
    if (reader.isAt("(")) {
      return new QueryTree.Nested(reader.readParenthesized(this::parseQuery));
    }
    if (reader.skip("values")) {
      return new QueryTree.Values(
          reader.readElements(() -> reader.readParenthesized(expressions::parseExpressions)));
    }
    if (reader.skip("table")) {
      List<QueryTree.Item> items =
          List.of(new QueryTree.Item(new Expression.Wildcard(List.of()), null));
      return QueryTree.ofSelect(items, new FromParser(reader, this).parseTable(), Expression.TRUE)
          .body();
    }
    reader.expect("select");
    boolean isDistinct = !reader.skip("all") && reader.skip("distinct");
    List<Expression> distinctKeys =
        isDistinct && reader.skip("on")
            ? reader.readParenthesized(expressions::parseExpressions)
            : List.of();
    return new QueryTree.Select(
        isDistinct && distinctKeys.isEmpty(),
        distinctKeys,
        parseItems(),
        reader.skip("from") ? new FromParser(reader, this).parseList() : null,
        parseWhere(),
        reader.skip("group", "by") ? expressions.parseExpressions() : List.of(),
        reader.skip("having") ? expressions.parseExpression() : null);
  }

  private Expression.SortKey parseSortKey() {
    Expression expression = expressions.parseExpression();
    boolean isDescending = !reader.skip("asc") && reader.skip("desc");
    boolean isNullFirst =
        reader.skip("nulls", "first") || (!reader.skip("nulls", "last") && isDescending);
    return new Expression.SortKey(expression, isDescending, isNullFirst);
  }

  private @Nullable Expression parseLimit() {
    if (reader.skip("limit")) {
      return reader.skip("all") ? Expression.NULL : expressions.parseExpression();
    }
    if (!reader.skip("fetch", "first") && !reader.skip("fetch", "next")) {
      return null;
    }
    Expression limit =
        reader.isAt("row") || reader.isAt("rows")
            ? new Expression.Literal(Datum.ofNumber("1"))
            : expressions.parseExpression();
    reader.skipAnyOf("row", "rows");
    reader.expect("only");
    return limit;
  }
}
