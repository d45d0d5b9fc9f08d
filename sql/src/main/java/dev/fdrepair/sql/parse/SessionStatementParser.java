package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.session.NamedObjects;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.SessionStatements;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads transaction control, SET, SHOW and the statements that use or release cursors. */
record SessionStatementParser(TokenReader reader) {
  /** Reads what follows {@code command}, the statement's first word. */
  Statement parseStatement(Token command) {
    return switch (command.text()) {
      case "begin" -> parseBegin("BEGIN");
      case "start" -> parseBegin("START TRANSACTION");
      case "commit", "end" -> parseCommit();
      case "rollback", "abort" -> parseRollback();
      case "savepoint" ->
          SessionStatements.ofAction(
              "SAVEPOINT",
              parseSavepoint((session, name) -> session.getTransaction().addSavepoint(name)));
      case "release" ->
          SessionStatements.ofAction(
              "RELEASE",
              parseSavepoint((session, name) -> session.getTransaction().releaseSavepoint(name)));
      case "set" -> parseSet();
      case "reset" ->
          reader.skip("all")
              ? SessionStatements.ofResetAll()
              : SessionStatements.ofAssignment(
                  "RESET", Setting.forName(readSettingName()), null, false);
      case "show" -> SessionStatements.ofShow(readSettingName());
      case "discard" -> parseDiscard();
      case "unlisten" -> {
        // LISTEN is refused, but asyncpg's pool sends this to reset a connection.
        reader.expect("*");
        yield SessionStatements.ofAction("UNLISTEN", _ -> {});
      }
      case "fetch" -> parseFetch();
      case "close" -> parseRemoval("CLOSE CURSOR", Session::getPortals);
      case "deallocate" -> {
        reader.skip("prepare");
        yield parseRemoval("DEALLOCATE", Session::getStatements);
      }
      default -> throw command.createSyntaxError();
    };
  }

  private Statement parseBegin(String tag) {
    reader.skipAnyOf("work", "transaction");
    Optional<Boolean> isReadOnly;
    try {
      isReadOnly = readTransactionModes();
    } catch (SqlException refusal) {
      while (!reader.isAtEnd()) {
        var _ = reader.readToken();
      }
      // A script that continues after the error must not commit its statements one by one.
      return SessionStatements.ofAction(
          tag,
          session -> {
            session.getTransaction().begin();
            throw refusal;
          });
    }
    return SessionStatements.ofAction(
        tag,
        session -> {
          session.getTransaction().begin();
          isReadOnly.ifPresent(session.getTransaction()::setReadOnly);
        });
  }

  /** Returns whether the modes say READ ONLY, or nothing if they have no access mode. */
  private Optional<Boolean> readTransactionModes() {
    Optional<Boolean> isReadOnly = Optional.empty();
    while (!reader.isAtEnd()) {
      if (reader.skip("isolation", "level")) {
        if (!reader.skip("read", "committed") && !reader.skip("read", "uncommitted")) {
          throw SqlException.ofUnsupported(
              "an isolation level above READ COMMITTED",
              "a transaction reads one table version, but sees concurrent row writes");
        }
      } else if (reader.skip("read", "only")) {
        isReadOnly = Optional.of(true);
      } else if (!reader.skip("not", "deferrable")) {
        reader.expect("read", "write");
        isReadOnly = Optional.of(false);
      }
      reader.skip(",");
    }
    return isReadOnly;
  }

  private Statement parseCommit() {
    reader.skipAnyOf("work", "transaction");
    return SessionStatements.ofCommit();
  }

  private Statement parseRollback() {
    reader.skipAnyOf("work", "transaction");
    return SessionStatements.ofRollback(
        reader.skip("to") ? parseSavepoint(Session::rollBackToSavepoint) : Session::rollBack);
  }

  private Consumer<Session> parseSavepoint(BiConsumer<Session, String> action) {
    reader.skip("savepoint");
    String name = reader.readName();
    return session -> action.accept(session, name);
  }

  private Statement parseSet() {
    if (reader.skip("transaction")) {
      Optional<Boolean> isReadOnly = readTransactionModes();
      return SessionStatements.ofAction(
          "SET",
          session -> {
            session.getTransaction().checkExplicit("SET TRANSACTION");
            isReadOnly.ifPresent(session.getTransaction()::setReadOnly);
          });
    }
    if (reader.skip("session", "characteristics", "as", "transaction")) {
      return readTransactionModes()
          .map(isReadOnly ->
              SessionStatements.ofAssignment(
                  "SET", Setting.DEFAULT_TRANSACTION_READ_ONLY, isReadOnly ? "on" : "off", false))
          .orElseGet(() -> SessionStatements.ofAction("SET", _ -> {}));
    }
    boolean isLocal = !reader.skip("session") && reader.skip("local");
    Setting setting = Setting.forName(readSettingName());
    reader.skipAnyOf("=", "to");
    return SessionStatements.ofAssignment(
        "SET", setting, reader.skip("default") ? null : readSettingValue(), isLocal);
  }

  private String readSettingName() {
    if (Stream.of("local", "role", "authorization", "constraints", "all").anyMatch(reader::isAt)) {
      throw reader.createUnexpectedTokenError();
    }
    if (reader.skip("time", "zone")) {
      return Setting.TIME_ZONE.getSqlName();
    }
    if (reader.skip("transaction", "isolation", "level")) {
      return Setting.TRANSACTION_ISOLATION.getSqlName();
    }
    String name = reader.readName();
    return reader.skip(".") ? name + "." + reader.readName() : name;
  }

  private String readSettingValue() {
    var value = new StringJoiner(", ");
    do {
      value.add(reader.readValue());
    } while (reader.skip(","));
    return value.toString();
  }

  private Statement parseDiscard() {
    reader.expect("all");
    return SessionStatements.ofDiscardAll();
  }

  private Statement parseFetch() {
    long rowCount = 1;
    if (!reader.skip("next")) {
      reader.skip("forward");
      rowCount =
          reader.skip("all")
              ? Long.MAX_VALUE
              : reader.tryReadText(Token.Kind.NUMBER).map(SqlType::parseBigint).orElse(1L);
    }
    if (rowCount == 0
        || reader.skipAnyOf("-", "backward", "prior", "first", "last", "absolute", "relative")) {
      throw SqlException.ofUnsupported("a FETCH that does not move forward");
    }
    reader.skipAnyOf("from", "in");
    return SessionStatements.ofFetch(reader.readName(), rowCount);
  }

  private Statement parseRemoval(String tag, Function<Session, NamedObjects<?>> getter) {
    if (reader.skip("all")) {
      return SessionStatements.ofAction(tag + " ALL", session -> getter.apply(session).clear());
    }
    String name = reader.readName();
    return SessionStatements.ofAction(
        tag,
        session -> {
          NamedObjects<?> objects = getter.apply(session);
          objects.getOrThrow(name);
          objects.remove(name);
        });
  }
}
