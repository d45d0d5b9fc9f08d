package dev.fdrepair.sql.statement;

import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import java.util.List;

/** COPY ... TO STDOUT. */
public record CopyToStatement(Query query, CopyFormat format) implements Statement {
  @Override
  public void bindReads(Session session, Planner planner) {
    query.bindReads(session, planner);
  }

  @Override
  public Result execute(Session session, List<Datum> arguments) {
    return new Result.CopyOut(query.execute(session, arguments), format);
  }
}
