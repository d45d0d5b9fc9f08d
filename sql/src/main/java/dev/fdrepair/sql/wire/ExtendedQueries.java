package dev.fdrepair.sql.wire;

import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.PreparedStatement;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Handles Parse, Bind, Describe, Execute and Close. */
record ExtendedQueries(
    Session session, PortalRunner runner, MessageWriter output, boolean isJdbcClient) {
  private record Target(boolean isStatement, String name) {
    static Target parse(Message message) {
      byte kind = message.readByte();
      if (kind != 'S' && kind != 'P') {
        throw message.createFormatError();
      }
      var target = new Target(kind == 'S', message.readString());
      message.expectEnd();
      return target;
    }
  }

  void handleMessage(Message message) {
    switch (message.type()) {
      case Message.PARSE -> parseStatement(message);
      case Message.BIND -> bindPortal(message);
      case Message.DESCRIBE -> describeTarget(Target.parse(message));
      case Message.EXECUTE -> executePortal(message);
      case Message.CLOSE -> closeTarget(Target.parse(message));
      default -> throw message.createTypeError();
    }
  }

  private void parseStatement(Message message) {
    String name = message.readString();
    String sql = message.readString();
    List<SqlType> types = message.readList(() -> Parameters.resolveOid(message.readInt()));
    message.expectEnd();
    if (name.isEmpty()) {
      session.getStatements().remove(name);
    }
    List<ParsedStatement> statements =
        SqlParser.parseStatements(sql, session.getMemory().getMessageAccount());
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    ParsedStatement parsed = statements.getFirst();
    while (types.size() < parsed.parameterCount()) {
      types.add(SqlType.UNKNOWN);
    }
    var statement = new PreparedStatement(parsed, types);
    // An execution that follows at once reports the same errors, and needs no second binding.
    if (runner.input().peekMessage().type() != Message.BIND) {
      statement.inferTypes(session);
    }
    session.getStatements().add(name, statement);
    output.writeMessage(Response.PARSE_COMPLETE);
  }

  private void bindPortal(Message message) {
    String portalName = message.readString();
    PreparedStatement statement = session.getStatements().getOrThrow(message.readString());
    List<Datum> parameters = readParameters(message, statement);
    FormatCodes resultFormats = readFormats(message);
    message.expectEnd();
    session.getPortals().add(portalName, statement.bindPortal(parameters, resultFormats));
    output.writeMessage(Response.BIND_COMPLETE);
  }

  private List<Datum> readParameters(Message message, PreparedStatement statement) {
    List<SqlType> types = statement.getDeclaredTypes();
    boolean[] isBinary = readFormats(message).expandFlags(types.size());
    int count = message.readUnsignedShort();
    if (count != types.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "the Bind message has %d parameters, but the statement requires %d",
          count,
          types.size());
    }
    List<Datum> parameters = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      SqlType type =
          isBinary[index] && types.get(index) == SqlType.UNKNOWN
              ? statement.inferTypes(session).get(index)
              : types.get(index);
      Datum parameter =
          Parameters.decodeParameter(
              type,
              isBinary[index],
              message.readValue(),
              session.getTransaction().getSettings().timeZone());
      parameters.add(isJdbcClient ? Parameters.removeJdbcDateOffset(parameter) : parameter);
    }
    return parameters;
  }

  private static FormatCodes readFormats(Message message) {
    return new FormatCodes(
        message.readList(() ->
            switch (message.readUnsignedShort()) {
              case 0 -> false;
              case 1 -> true;
              default -> throw message.createFormatError();
            }));
  }

  private void describeTarget(Target target) {
    if (!target.isStatement()) {
      runner.describeNamedPortal(target.name());
      return;
    }
    PreparedStatement statement = session.getStatements().getOrThrow(target.name());
    List<SqlType> types = statement.inferTypes(session);
    output.writeMessage(
        Response.PARAMETER_DESCRIPTION,
        body -> {
          body.writeShort(types.size());
          types.forEach(type -> body.writeInt(type.getOid()));
        });
    runner.describePortal(
        statement.bindPortal(
            PreparedStatement.createNullArguments(statement.getDeclaredTypes()), FormatCodes.TEXT));
  }

  private void executePortal(Message message) {
    Portal portal = session.getPortals().getOrThrow(message.readString());
    int maxRowCount = message.readInt();
    message.expectEnd();
    runner.runExtended(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE, isJdbcClient);
  }

  private void closeTarget(Target target) {
    (target.isStatement() ? session.getStatements() : session.getPortals()).remove(target.name());
    output.writeMessage(Response.CLOSE_COMPLETE);
  }
}
