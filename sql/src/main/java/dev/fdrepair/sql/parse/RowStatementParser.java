package dev.fdrepair.sql.parse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.statement.delete.Delete;
import net.sf.jsqlparser.statement.insert.Insert;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.update.Update;

/** Parses SELECT, INSERT, UPDATE and DELETE with JSqlParser, once per template. Thread-safe. */
final class RowStatementParser {
  private static final int MAX_CACHED_CHARACTERS = 1 << 19;
  private static final int MAX_PARAMETERS = 65_535;

  private final Cache<Template, Statement> statements =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<Template, Statement>weigher((template, _) ->
              template.text().length() + template.names().stream().mapToInt(String::length).sum())
          .build();

  ParsedStatement parseStatement(List<Token> tokens) {
    Template template = Template.fromTokens(tokens);
    Statement statement = statements.getIfPresent(template);
    if (statement == null) {
      statement = translateTree(template, parseTree(template, tokens));
      statements.put(template, statement);
    }
    List<Operand> operands = new ArrayList<>();
    int parameterCount = 0;
    for (Token token : tokens) {
      if (token.kind() == Token.Kind.PARAMETER) {
        int number = parseParameterNumber(token);
        parameterCount = Math.max(parameterCount, number);
        operands.add(Operand.ofArgument(number - 1));
      } else if (token.isValue()) {
        operands.add(
            Operand.ofConstant(new Datum(token.text(), token.kind() == Token.Kind.NUMBER)));
      }
    }
    return new ParsedStatement(statement, operands, parameterCount);
  }

  private static int parseParameterNumber(Token token) {
    Integer number = Ints.tryParse(token.text());
    if (number == null || number < 1 || number > MAX_PARAMETERS) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $%s", token.text());
    }
    return number;
  }

  private static net.sf.jsqlparser.statement.Statement parseTree(
      Template template, List<Token> tokens) {
    CCJSqlParser parser =
        CCJSqlParserUtil.newParser(template.text()).withAllowComplexParsing(false);
    try {
      return parser.Statement();
    } catch (ParseException | RuntimeException _) {
      int index = template.findTokenIndex(parser.getToken(1).beginColumn);
      throw index < tokens.size()
          ? tokens.get(index).createSyntaxError()
          : Token.createEndOfInputError();
    }
  }

  private static Statement translateTree(
      Template template, net.sf.jsqlparser.statement.Statement tree) {
    return switch (tree) {
      case PlainSelect select -> SelectTranslator.translateSelect(template, select);
      case Insert insert ->
          new WriteTranslator(template, insert.getTable()).translateInsert(insert);
      case Update update ->
          new WriteTranslator(template, update.getTable()).translateUpdate(update);
      case Delete delete ->
          new WriteTranslator(template, delete.getTable()).translateDelete(delete);
      default ->
          throw template.createUnsupportedError(tree, "use SELECT, INSERT, UPDATE or DELETE");
    };
  }
}
