package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.statement.Output;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The functions without arguments that drivers and tools call after they connect. */
final class SessionFunctions {
  /** The functions that are called without parentheses. */
  static final Set<String> KEYWORDS =
      Set.of("current_user", "session_user", "current_schema", "current_catalog");

  private SessionFunctions() {}

  static boolean isKeyword(String word) {
    return KEYWORDS.contains(word);
  }

  static Output createOutput(String name, Optional<String> alias) {
    Function<Session, String> function =
        switch (name) {
          case "current_user", "session_user" -> session -> session.getRole().getUserName();
          case "current_schema" -> _ -> RelationName.TABLE_SCHEMA;
          case "current_database", "current_catalog" -> _ -> Session.DATABASE_NAME;
          case "version" ->
              _ ->
                  "PostgreSQL "
                      + Settings.DEFAULTS.getValue(Setting.SERVER_VERSION)
                      + " (fdrepair)";
          default -> throw SqlException.ofUnsupported("the function " + name + "()");
        };
    return new Output.Constant(
        alias.orElse(name), (session, _) -> Datum.ofText(function.apply(session)));
  }
}
