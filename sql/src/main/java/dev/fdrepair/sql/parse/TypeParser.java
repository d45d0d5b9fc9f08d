package dev.fdrepair.sql.parse;

import com.google.common.primitives.Ints;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;

/** Reads the name of a type. */
final class TypeParser {
  private TypeParser() {}

  /** Whether the next tokens are like {@code date '2026-01-31'}. */
  static boolean isAtTypedLiteral(TokenReader reader) {
    return (reader.peekToken(1).kind() == Token.Kind.STRING
            && SqlType.findByName(reader.peekToken(0).text()).isPresent())
        || reader.isAt("timestamp", "with", "time")
        || reader.isAt("timestamp", "without", "time");
  }

  /** Reads a type, and returns the cast of {@code operand} to it. */
  static Expression.Cast parseCast(TokenReader reader, Expression operand) {
    if (reader.peekToken(0).text().equals("pg_catalog") && reader.peekToken(1).matches(".")) {
      var _ = reader.readName();
      reader.expect(".");
    }
    SqlType type = parseName(reader);
    List<Integer> modifiers =
        reader.isAt("(")
            ? reader.readParenthesized(() ->
                reader.readElements(
                    () -> Ints.saturatedCast(SqlType.parseBigint(reader.readValue()))))
            : List.of();
    if (type == SqlType.TIMESTAMP && reader.skip("with", "time", "zone")) {
      type = SqlType.TIMESTAMPTZ;
    } else if (type == SqlType.TIMESTAMP || type == SqlType.TIME) {
      reader.skip("without", "time", "zone");
    }
    return new Expression.Cast(
        operand, reader.skip("[", "]") ? type.getArrayType() : type, modifiers);
  }

  private static SqlType parseName(TokenReader reader) {
    if (reader.skip("double", "precision")) {
      return SqlType.DOUBLE;
    }
    if (reader.skip("character", "varying")) {
      return SqlType.VARCHAR;
    }
    if (reader.isAt("char") || reader.isAt("character")) {
      throw SqlException.ofUnsupported(
          "a cast to the padded type character", "use text or varchar");
    }
    String name = reader.readName();
    return SqlType.findByName(name)
        .orElseThrow(() -> SqlException.ofUnsupported("the type " + name));
  }
}
