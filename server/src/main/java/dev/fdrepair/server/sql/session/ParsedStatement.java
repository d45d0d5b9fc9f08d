package dev.fdrepair.server.sql.session;

import com.google.common.collect.Lists;
import dev.fdrepair.server.sql.type.Datum;
import dev.fdrepair.server.sql.type.Operand;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import java.util.List;

/**
 * A statement and the sources of its arguments.
 *
 * @param operands the literals and the references to parameters, in the order of the text
 */
public record ParsedStatement(Statement statement, List<Operand> operands, int parameterCount) {
  public static final ParsedStatement EMPTY = of((_, _) -> new Result.Completion(""));

  public static ParsedStatement of(Statement statement) {
    return new ParsedStatement(statement, List.of(), 0);
  }

  public ParsedStatement withStatement(Statement newStatement) {
    return new ParsedStatement(newStatement, operands, parameterCount);
  }

  List<Datum> bindParameters(List<Datum> parameters) {
    if (parameters.size() < parameterCount) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", parameterCount);
    }
    return List.copyOf(Lists.transform(operands, operand -> operand.evaluate(parameters)));
  }
}
