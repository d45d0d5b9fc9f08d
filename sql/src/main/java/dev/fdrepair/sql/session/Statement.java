package dev.fdrepair.sql.session;

import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.List;
import java.util.Optional;

/** A parsed statement. Its arguments are the values of its parameters. Immutable. */
@FunctionalInterface
public interface Statement {
  /** Blocks until the statement has had its effect, or its rows can be iterated. */
  Result execute(Session session, List<Datum> arguments);

  /**
   * Like {@link #execute(Session, List)}. A write that returns rows runs {@code check} before it
   * commits.
   */
  default Result execute(Session session, List<Datum> arguments, ResultCheck check) {
    return execute(session, arguments);
  }

  /**
   * Binds the statement with {@code planner}, which only describes. Returns the columns of the
   * result, or none if it is not {@link Result.Rows}.
   */
  default List<Field> describeResult(Session session, Planner planner) {
    return List.of();
  }

  /** Like {@link #describeResult}, for a description that no client receives. */
  default void bindReads(Session session, Planner planner) {
    var _ = describeResult(session, planner);
  }

  /**
   * Returns an equivalent statement that runs without a new plan, if there is one. This one has
   * just succeeded with {@code arguments}.
   */
  default Optional<Statement> retainPlan(Session session, List<Datum> arguments) {
    return Optional.empty();
  }

  default boolean isAllowedInFailedTransaction() {
    return false;
  }

  /** Called if the rows of this statement were consumed, but not delivered. */
  default void handleLostRows(Session session) {}
}
