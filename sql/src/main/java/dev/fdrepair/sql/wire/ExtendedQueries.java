package dev.fdrepair.sql.wire;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.PreparedStatement;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Handles Parse, Bind, Describe, Execute and Close. */
record ExtendedQueries(
    SqlParser parser,
    Session session,
    PortalRunner runner,
    MessageWriter output,
    boolean isJdbcClient) {
  /** pgjdbc sends a java.sql.Date without a type, and with the offset of the client's zone. */
  private static final Pattern JDBC_DATE =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) [+-]\\d\\d(?::\\d\\d){0,2}");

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
    List<Integer> oids = message.readList(message::readInt);
    message.expectEnd();
    if (name.isEmpty()) {
      session.getStatements().remove(name);
    }
    List<ParsedStatement> statements =
        parser.parseStatements(sql, session.getMemory().getMessageAccount());
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    ParsedStatement parsed = statements.getFirst();
    while (oids.size() < parsed.parameterCount()) {
      oids.add(0);
    }
    var untypedParameters = new BitSet();
    for (int index = 0; index < oids.size(); index++) {
      untypedParameters.set(index, oids.get(index) == 0);
    }
    oids.replaceAll(ParameterType::resolveOid);
    session.getStatements().add(name, new PreparedStatement(parsed, oids, untypedParameters));
    output.writeMessage(Response.PARSE_COMPLETE);
  }

  private void bindPortal(Message message) {
    String portalName = message.readString();
    PreparedStatement statement = session.getStatements().getOrThrow(message.readString());
    List<Datum> parameters = readParameters(message, statement.getParameterOids());
    for (int index = 0; isJdbcClient && index < parameters.size(); index++) {
      String text = parameters.get(index).text();
      if (statement.isUntyped(index) && text != null) {
        Matcher date = JDBC_DATE.matcher(text);
        if (date.matches()) {
          parameters.set(index, Datum.ofText(date.group(1)));
        }
      }
    }
    FormatCodes resultFormats = readFormats(message);
    message.expectEnd();
    session.getPortals().add(portalName, statement.bindPortal(parameters, resultFormats));
    output.writeMessage(Response.BIND_COMPLETE);
  }

  private static List<Datum> readParameters(Message message, List<Integer> oids) {
    boolean[] isBinary = readFormats(message).expandFlags(oids.size());
    int count = message.readUnsignedShort();
    if (count != oids.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "the Bind message has %d parameters, but the statement requires %d",
          count,
          oids.size());
    }
    List<Datum> parameters = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      parameters.add(
          ParameterType.decodeParameter(oids.get(index), isBinary[index], message.readValue()));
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
    List<Integer> oids = statement.getParameterOids();
    output.writeMessage(
        Response.PARAMETER_DESCRIPTION,
        body -> oids.forEach(body.writeShort(oids.size())::writeInt));
    runner.describePortal(
        statement.bindPortal(
            Lists.transform(oids, oid -> ParameterType.decodeParameter(oid, false, null)),
            FormatCodes.TEXT));
  }

  private void executePortal(Message message) {
    Portal portal = session.getPortals().getOrThrow(message.readString());
    int maxRowCount = message.readInt();
    message.expectEnd();
    runner.runExtended(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE);
  }

  private void closeTarget(Target target) {
    (target.isStatement() ? session.getStatements() : session.getPortals()).remove(target.name());
    output.writeMessage(Response.CLOSE_COMPLETE);
  }
}
