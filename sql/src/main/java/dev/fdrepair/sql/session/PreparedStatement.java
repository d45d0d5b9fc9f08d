package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. */
public final class PreparedStatement {
  private final ParsedStatement parsed;
  private final List<Integer> parameterOids;
  private final BitSet untypedParameters;
  private @Nullable List<Field> describedFields;

  /** {@code parameterOids} has the type of every parameter. */
  public PreparedStatement(
      ParsedStatement parsed, List<Integer> parameterOids, BitSet untypedParameters) {
    this.untypedParameters = untypedParameters;
    this.parsed = parsed;
    this.parameterOids = parameterOids;
  }

  public List<Integer> getParameterOids() {
    return parameterOids;
  }

  /** Whether the client has left the type of the parameter with {@code index} to the server. */
  public boolean isUntyped(int index) {
    return untypedParameters.get(index);
  }

  public Portal bindPortal(List<Datum> parameters, FormatCodes resultFormats) {
    return new Portal(
        parsed.statement() instanceof Query query
            ? parsed.withStatement(new StableQuery(query))
            : parsed,
        parameters,
        resultFormats);
  }

  /**
   * Refuses rows whose columns differ from those last described. A driver keeps the description,
   * and would mislabel the cells of a table that has since been created anew.
   */
  final class StableQuery implements Query {
    private final Query query;
    private boolean isDescriptionDeferred;

    StableQuery(Query query) {
      this.query = query;
    }

    @Override
    public void handleLostRows(Session session) {
      query.handleLostRows(session);
    }

    void deferDescription() {
      isDescriptionDeferred = true;
    }

    boolean isDescriptionDeferred() {
      return isDescriptionDeferred;
    }

    @Override
    public List<Field> describeResult(Session session, List<Datum> arguments) {
      describedFields = query.describeResult(session, arguments);
      return describedFields;
    }

    @Override
    public Result.Rows execute(Session session, List<Datum> arguments) {
      Result.Rows rows = query.execute(session, arguments);
      if (isDescriptionDeferred) {
        describedFields = rows.fields();
      } else if (describedFields != null && !describedFields.equals(rows.fields())) {
        rows.stream().close();
        throw new SqlException(
            SqlState.INVALID_SQL_STATEMENT_NAME,
            "the columns of the result have changed; prepare the statement again");
      }
      return rows;
    }
  }
}
