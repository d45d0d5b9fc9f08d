package dev.fdrepair.sql.wire;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.catalog.Catalog;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The protocol version and the parameters of a startup message. */
record StartupRequest(int version, Map<String, String> parameters) {
  private static final int MAJOR_VERSION = 3;
  private static final int SUPPORTED_VERSION = MAJOR_VERSION << Short.SIZE;
  private static final String EXTENSION_PREFIX = "_pq_.";
  private static final Pattern OPTION =
      Pattern.compile("\\s*+(?:-c\\s*+|--)([\\w.]++)=([^\\s\\\\]*+)\\s*+");

  /** Reads the parameters that follow {@code version} in {@code message}. */
  static StartupRequest parse(int version, Message message) {
    if (version >>> Short.SIZE != MAJOR_VERSION) {
      throw SqlException.ofUnsupported("protocol version " + (version >>> Short.SIZE));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      parameters.put(name, message.readString());
    }
    message.expectEnd();
    return new StartupRequest(version, parameters);
  }

  /** Declines a later minor version and every protocol extension. */
  void negotiateVersion(MessageWriter output) {
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith(EXTENSION_PREFIX)).toList();
    if (version != SUPPORTED_VERSION || !extensions.isEmpty()) {
      output.writeMessage(
          Response.NEGOTIATE_PROTOCOL_VERSION,
          body -> {
            body.writeInt(SUPPORTED_VERSION).writeInt(extensions.size());
            extensions.forEach(name -> MessageWriter.writeString(body, name));
          });
    }
  }

  /** pgjdbc always sends this parameter. libpq spells it in lower case, if it sends it at all. */
  boolean isFromJdbcDriver() {
    return parameters.containsKey("DateStyle");
  }

  Role getRole() {
    String user = parameters.getOrDefault("user", "");
    return Stream.of(Role.READER, Role.WRITER, Role.ADMIN)
        .filter(role -> role.getUserName().equals(user))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"%s\" does not exist; the roles are reader, writer and admin",
                user));
  }

  Settings createSettings() {
    Settings settings = Settings.DEFAULTS;
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      String name = parameter.getKey();
      if (name.equals("database")) {
        checkDatabase(parameter.getValue());
      } else if (name.equals("options")) {
        settings = applyOptions(settings, parameter.getValue().strip());
      } else if (!name.equals("user") && !name.startsWith(EXTENSION_PREFIX)) {
        settings = settings.withValue(Setting.forName(name), parameter.getValue());
      }
    }
    return settings;
  }

  private static void checkDatabase(String name) {
    if (!name.equals(Catalog.DATABASE_NAME)) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; the only database is \"%s\"",
          name,
          Catalog.DATABASE_NAME);
    }
  }

  private static Settings applyOptions(Settings initialSettings, String options) {
    Settings settings = initialSettings;
    Matcher matcher = OPTION.matcher(options);
    for (int position = 0; position < options.length(); position = matcher.end()) {
      if (!matcher.region(position, options.length()).lookingAt()) {
        throw SqlException.ofUnsupported(
            "the option \"" + options.substring(position) + "\"", "use -c NAME=VALUE");
      }
      settings = settings.withValue(Setting.forName(matcher.group(1)), matcher.group(2));
    }
    return settings;
  }
}
