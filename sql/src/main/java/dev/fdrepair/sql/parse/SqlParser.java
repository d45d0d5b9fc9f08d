package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.plan.StandaloneFilter;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.CopyFromStatement;
import dev.fdrepair.sql.statement.CopyToStatement;
import dev.fdrepair.sql.statement.SchemaStatements;
import dev.fdrepair.sql.statement.SelectStatement;
import dev.fdrepair.sql.statement.SessionStatements;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.List;
import java.util.Set;

/** The entry point of parsing. */
public final class SqlParser {
  private static final Set<String> UNSUPPORTED_COMMANDS =
      Token.splitWords(
          """
          analyze call checkpoint cluster comment do execute explain grant import listen \
          load lock merge move notify prepare reassign refresh reindex revoke security truncate \
          vacuum\
          """);

  private SqlParser() {}

  /** Returns at least one statement, or throws if any statement of {@code sql} is invalid. */
  public static List<ParsedStatement> parseStatements(String sql, MemoryAccount memory) {
    List<List<Token>> statements = Lexer.splitStatements(sql, memory);
    return statements.isEmpty()
        ? List.of(ParsedStatement.EMPTY)
        : List.copyOf(Lists.transform(statements, SqlParser::parseStatement));
  }

  private static ParsedStatement parseStatement(List<Token> tokens) {
    var reader = new TokenReader(tokens);
    var queries = new QueryParser(reader);
    Statement statement =
        queries.isAtQuery(0)
            ? new SelectStatement(queries.parseQuery())
            : parseCommand(reader, queries);
    if (!reader.isAtEnd()) {
      throw reader.createUnexpectedTokenError();
    }
    return new ParsedStatement(statement, reader.getParameterCount());
  }

  private static Statement parseCommand(TokenReader reader, QueryParser queries) {
    Token command = reader.readToken();
    if (command.matchesAny(UNSUPPORTED_COMMANDS)) {
      throw SqlException.ofUnsupported(
          "a statement that begins with " + Ascii.toUpperCase(command.text()));
    }
    if (command.kind() != Token.Kind.WORD) {
      throw command.createSyntaxError();
    }
    return switch (command.text()) {
      case "insert" -> new WriteParser(reader, queries).parseInsert();
      case "update" -> new WriteParser(reader, queries).parseUpdate();
      case "delete" -> new WriteParser(reader, queries).parseDelete();
      case "alter" -> AlterTableParser.parseAlter(reader);
      case "copy" -> parseCopy(reader, queries);
      case "declare" -> parseDeclare(reader, queries);
      case "create" ->
          reader.skip("index")
              ? IndexParser.parseCreate(reader)
              : new CreateTableParser(reader).parseCreate();
      case "drop" -> reader.skip("index") ? IndexParser.parseDrop(reader) : parseDrop(reader);
      default -> new SessionStatementParser(reader).parseStatement(command);
    };
  }

  private static Statement parseCopy(TokenReader reader, QueryParser queries) {
    SelectStatement query;
    if (reader.isAt("(")) {
      query = new SelectStatement(reader.readParenthesized(queries::parseQuery));
    } else {
      RelationName relation = reader.readRelationName();
      List<String> columns = reader.isAt("(") ? reader.readNameList() : List.of();
      if (reader.skip("from")) {
        return new CopyFromStatement(
            relation, columns, new CopyOptionsParser(reader).parseFormat("stdin"));
      }
      query = SelectStatement.ofRelation(relation, columns);
    }
    reader.expect("to");
    CopyFormat format = new CopyOptionsParser(reader).parseFormat("stdout");
    if (format.header() == CopyFormat.Header.MATCH) {
      throw SqlException.ofUnsupported("HEADER MATCH in COPY TO");
    }
    return new CopyToStatement(query, format);
  }

  private static Statement parseDeclare(TokenReader reader, QueryParser queries) {
    String cursor = reader.readName();
    reader.skip("no", "scroll");
    reader.expect("cursor");
    reader.skip("without", "hold");
    reader.expect("for");
    return SessionStatements.ofDeclare(cursor, new SelectStatement(queries.parseQuery()));
  }

  /** CASCADE and RESTRICT are equivalent, because no object can depend on a table. */
  private static Statement parseDrop(TokenReader reader) {
    reader.expect("table");
    boolean ifExists = reader.skip("if", "exists");
    RelationName name = reader.readRelationName();
    if (reader.isAt(",")) {
      throw SqlException.ofUnsupported("dropping several tables atomically");
    }
    reader.skipAnyOf("cascade", "restrict");
    return SchemaStatements.ofDropTable(name, ifExists);
  }

  /** Returns the filter of a WHERE condition, or throws if the shards cannot evaluate it alone. */
  public static Filter parseFilter(String condition, Schema schema) {
    List<List<Token>> statements =
        Lexer.splitStatements(condition, MemoryAccount.createUnlimited());
    if (statements.size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "expected one condition, but got %d", statements.size());
    }
    var reader = new TokenReader(statements.getFirst());
    Expression expression = new QueryParser(reader).getExpressions().parseExpression();
    if (!reader.isAtEnd() || reader.getParameterCount() > 0) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "expected a condition without parameters or further clauses");
    }
    return StandaloneFilter.bindFilter(expression, schema);
  }
}
