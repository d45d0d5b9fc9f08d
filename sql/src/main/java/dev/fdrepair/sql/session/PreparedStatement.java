package dev.fdrepair.sql.session;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. */
public final class PreparedStatement {
  /** Retains its plan, if it can, at its second execution. */
  private ParsedStatement parsed;

  private int executionCount;
  private final List<SqlType> declaredTypes;
  private @Nullable List<SqlType> inferredTypes;
  private @Nullable List<Field> describedFields;

  /** {@code declaredTypes} has UNKNOWN for each parameter whose type the client has left open. */
  public PreparedStatement(ParsedStatement parsed, List<SqlType> declaredTypes) {
    this.parsed = parsed;
    this.declaredTypes = declaredTypes;
  }

  /** A parameter in the text format needs no more, because each execution infers its type. */
  public List<SqlType> getDeclaredTypes() {
    return declaredTypes;
  }

  /** Returns the type of every parameter. The first call checks the statement's names and types. */
  @CanIgnoreReturnValue
  public List<SqlType> inferTypes(Session session) {
    if (inferredTypes == null) {
      Map<Integer, SqlType> typesByIndex =
          session.inferParameterTypes(parsed.statement(), createNullArguments(declaredTypes));
      inferredTypes =
          IntStream.range(0, declaredTypes.size())
              .mapToObj(index ->
                  declaredTypes.get(index) == SqlType.UNKNOWN
                      ? typesByIndex.getOrDefault(index, SqlType.TEXT)
                      : declaredTypes.get(index))
              .toList();
    }
    return inferredTypes;
  }

  public static List<Datum> createNullArguments(List<SqlType> types) {
    return Lists.transform(types, type -> new Datum(null, type));
  }

  public Portal bindPortal(List<Datum> parameters, FormatCodes resultFormats) {
    Statement statement =
        parsed.statement() instanceof Query query ? new StableQuery(query) : parsed.statement();
    var portal =
        new Portal(
            new ParsedStatement(statement, parsed.parameterCount()), parameters, resultFormats);
    if (executionCount < 2) {
      portal.setSuccessListener(session -> recordExecution(session, parameters));
    }
    return portal;
  }

  private void recordExecution(Session session, List<Datum> arguments) {
    if (++executionCount == 2) {
      parsed
          .statement()
          .retainPlan(session, arguments)
          .ifPresent(statement -> parsed = new ParsedStatement(statement, parsed.parameterCount()));
    }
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

    @Override
    public void bindReads(Session session, Planner planner) {
      query.bindReads(session, planner);
    }

    void deferDescription() {
      isDescriptionDeferred = true;
    }

    boolean isDescriptionDeferred() {
      return isDescriptionDeferred;
    }

    @Override
    public List<Field> describeResult(Session session, Planner planner) {
      describedFields = query.describeResult(session, planner);
      return describedFields;
    }

    @Override
    public Result.Rows execute(Session session, List<Datum> arguments) {
      return execute(session, arguments, ResultCheck.NONE);
    }

    @Override
    public Result.Rows execute(Session session, List<Datum> arguments, ResultCheck check) {
      Result.Rows rows =
          query.execute(
              session,
              arguments,
              (fields, writtenRows) -> {
                if (!matchesDescription(fields)) {
                  throw new ChangedResultException();
                }
                check.checkRows(fields, writtenRows);
              });
      if (!matchesDescription(rows.fields())) {
        rows.stream().close();
        throw new ChangedResultException();
      }
      if (isDescriptionDeferred) {
        describedFields = rows.fields();
      }
      return rows;
    }

    private boolean matchesDescription(List<Field> fields) {
      return isDescriptionDeferred || describedFields == null || describedFields.equals(fields);
    }
  }
}
