package dev.fdrepair.sql.session;

import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.List;

/** A statement that returns rows. */
public interface Query extends Statement {

  @Override
  List<Field> describeResult(Session session, Planner planner);

  @Override
  Result.Rows execute(Session session, List<Datum> arguments);

  @Override
  default Result.Rows execute(Session session, List<Datum> arguments, ResultCheck check) {
    return execute(session, arguments);
  }
}
