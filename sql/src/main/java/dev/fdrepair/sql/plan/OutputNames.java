package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Identifiers;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for the columns of a select list that have no alias. */
final class OutputNames {
  private static final String UNNAMED = "?column?";
  private static final Set<String> OPERATOR_WORDS = Set.of("and", "or", "not", "in");

  private OutputNames() {}

  static String deriveName(Expression expression) {
    String name = findOwnName(expression);
    if (name != null) {
      return name;
    }
    return switch (expression) {
      case Expression.Cast cast ->
          (cast.type().isArray() ? cast.type().getElementType() : cast.type()).getCatalogName();
      case Expression.Call call when call.name().equals("case") -> call.name();
      case Expression.Call call when call.name().equals("[]") ->
          deriveName(call.arguments().getFirst());
      default -> UNNAMED;
    };
  }

  /** Returns the name of a column or a function, which a cast or a CASE keeps. */
  private static @Nullable String findOwnName(Expression expression) {
    return switch (expression) {
      case Expression.Name name -> name.name();
      case Expression.Cast cast -> findOwnName(cast.operand());
      case Expression.Call call when call.name().equals("[]") ->
          findOwnName(call.arguments().getFirst());
      case Expression.Call call when call.name().equals("case") ->
          findOwnName(call.arguments().getLast());
      case Expression.Call call -> {
        String name = call.name().substring(call.name().lastIndexOf('.') + 1);
        yield Identifiers.isWord(name) && !OPERATOR_WORDS.contains(name) ? name : null;
      }
      case Expression.Subquery subquery when subquery.kind() != Expression.Subquery.Kind.SCALAR ->
          Ascii.toLowerCase(subquery.kind().name());
      case Expression.Subquery(_, QueryTree query)
          when query.body() instanceof QueryTree.Select select ->
          requireNonNullElse(
              select.items().getFirst().alias(),
              deriveName(select.items().getFirst().expression()));
      default -> null;
    };
  }
}
