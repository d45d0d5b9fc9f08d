package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * A statement and the sources of its arguments.
 *
 * @param operands the literals and the references to parameters, in the order of the text
 */
public record ParsedStatement(Statement statement, List<Operand> operands, int parameterCount) {
  public static final ParsedStatement EMPTY = of((_, _) -> new Result.Completion(""));

  /** Counts a parameter once for each reference to it. */
  private static final int MAX_TOTAL_VALUE_LENGTH = 8 << 20;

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
    List<Datum> arguments = new ArrayList<>(operands.size());
    long totalLength = 0;
    for (Operand operand : operands) {
      arguments.add(operand.evaluate(parameters));
      totalLength += arguments.getLast().getLength();
    }
    RowLimits.checkLimit(
        "the total length of the statement's values", totalLength, MAX_TOTAL_VALUE_LENGTH);
    return arguments;
  }
}
