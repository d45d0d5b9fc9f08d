package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.catalog.PsqlCatalog;
import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.CopyFromStatement;
import dev.fdrepair.sql.statement.SchemaStatements;
import dev.fdrepair.sql.statement.SelectStatement;
import dev.fdrepair.sql.statement.SessionStatements;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The entry point of parsing. One thread-safe instance serves a node. */
public final class SqlParser {
  private static final Set<String> ROW_COMMANDS =
      Template.splitWords("select insert update delete");
  private static final Set<String> UNSUPPORTED_COMMANDS =
      Template.splitWords(
          """
          ( alter analyze call checkpoint cluster comment do execute explain grant import listen load
          lock merge move notify prepare reassign refresh reindex revoke security table truncate
          unlisten vacuum values with\
          """);

  private final RowStatementParser rowStatements = new RowStatementParser();

  /** Returns at least one statement, or throws if any statement of {@code sql} is invalid. */
  public List<ParsedStatement> parseStatements(String sql, MemoryAccount memory) {
    Optional<Statement> catalogQuery = PsqlCatalog.findQuery(sql);
    if (catalogQuery.isPresent()) {
      return List.of(ParsedStatement.of(catalogQuery.get()));
    }
    List<List<Token>> statements = Lexer.splitStatements(sql, memory);
    return statements.isEmpty()
        ? List.of(ParsedStatement.EMPTY)
        : List.copyOf(Lists.transform(statements, this::parseStatement));
  }

  private ParsedStatement parseStatement(List<Token> tokens) {
    var reader = new TokenReader(tokens);
    Token command = reader.readToken();
    if (command.matchesAny(ROW_COMMANDS)) {
      return rowStatements.parseStatement(tokens);
    }
    if (command.matchesAny(UNSUPPORTED_COMMANDS)) {
      throw SqlException.ofUnsupported(
          "a statement that begins with " + Ascii.toUpperCase(command.text()));
    }
    if (command.kind() != Token.Kind.WORD) {
      throw command.createSyntaxError();
    }
    ParsedStatement parsed =
        switch (command.text()) {
          case "copy" -> parseCopy(reader);
          case "declare" -> parseDeclare(reader);
          case "create" ->
              ParsedStatement.of(
                  reader.skip("index")
                      ? IndexParser.parseCreate(reader)
                      : new CreateTableParser(reader).parseCreate());
          case "drop" ->
              ParsedStatement.of(
                  reader.skip("index") ? IndexParser.parseDrop(reader) : parseDrop(reader));
          default -> ParsedStatement.of(new SessionStatementParser(reader).parseStatement(command));
        };
    if (!reader.isAtEnd()) {
      throw reader.createUnexpectedTokenError();
    }
    return parsed;
  }

  private ParsedStatement parseCopy(TokenReader reader) {
    ParsedStatement select;
    if (reader.skip("(")) {
      select = parseNestedSelect(reader);
      reader.expect(")");
    } else {
      RelationName relation = reader.readRelationName();
      List<String> columns = reader.isAt("(") ? reader.readNameList() : List.of();
      if (reader.skip("from")) {
        return ParsedStatement.of(
            new CopyFromStatement(
                relation, columns, new CopyOptionsParser(reader).parseFormat("stdin")));
      }
      select = ParsedStatement.of(SelectStatement.ofRelation(relation, columns));
    }
    reader.expect("to");
    CopyFormat format = new CopyOptionsParser(reader).parseFormat("stdout");
    if (format.header() == CopyFormat.Header.MATCH) {
      throw SqlException.ofUnsupported("HEADER MATCH in COPY TO");
    }
    var query = (Query) select.statement();
    return select.withStatement(
        (session, arguments) -> new Result.CopyOut(query.execute(session, arguments), format));
  }

  private ParsedStatement parseDeclare(TokenReader reader) {
    String cursor = reader.readName();
    reader.skip("no", "scroll");
    reader.expect("cursor");
    reader.skip("without", "hold");
    reader.expect("for");
    ParsedStatement select = parseNestedSelect(reader);
    return select.withStatement(SessionStatements.ofDeclare(cursor, (Query) select.statement()));
  }

  private ParsedStatement parseNestedSelect(TokenReader reader) {
    if (!reader.isAt("select")) {
      throw reader.createUnexpectedTokenError();
    }
    return rowStatements.parseStatement(reader.readNestedStatement());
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
}
