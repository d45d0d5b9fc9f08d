package dev.fdrepair.sql.session;

/** A statement and the greatest number of a parameter in it. */
public record ParsedStatement(Statement statement, int parameterCount) {
  public static final ParsedStatement EMPTY =
      new ParsedStatement((_, _) -> new Result.Completion(""), 0);
}
