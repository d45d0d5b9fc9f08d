package dev.fdrepair.sql.catalog;

import com.google.common.base.Verify;
import com.google.common.primitives.Longs;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.type.Identifiers;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that translate between object ids, names and definitions. */
record CatalogFunctions(Catalog catalog) {
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(?:(\"?\\w+\"?)\\.)?(.*)", Pattern.DOTALL);

  @Nullable String callFunction(String name, List<String> arguments) {
    String first = arguments.getFirst();
    Optional<?> result =
        switch (name) {
          case "to_regclass" -> findObject(first, SqlType.REGCLASS);
          case "to_regtype" -> findObject(first, SqlType.REGTYPE);
          case "parse_object" -> Optional.of(parseObject(first, SqlType.valueOf(arguments.get(1))));
          case "format_object" ->
              findName(first, SqlType.valueOf(arguments.get(1)))
                  .or(() -> Optional.of(first.equals("0") ? "-" : first));
          case "format_type" -> findName(first, SqlType.REGTYPE).or(() -> Optional.of("???"));
          case "pg_get_userbyid" ->
              Optional.ofNullable(Catalog.ROLE_OIDS.inverse().get(Long.parseLong(first)))
                  .map(Role::getUserName);
          case "pg_table_is_visible" ->
              catalog
                  .findRelation(first)
                  .map(relation -> SqlType.formatBoolean(relation.isVisible()));
          case "pg_get_constraintdef" ->
              catalog
                  .findRelation(first)
                  .filter(key -> key.kind() == CatalogRelation.Kind.PRIMARY_KEY)
                  .map(key -> "PRIMARY KEY " + key.formatColumns());
          case "pg_get_indexdef" ->
              catalog
                  .findRelation(first)
                  .filter(CatalogRelation::isIndex)
                  .map(index ->
                      describeIndex(
                          index, arguments.size() > 1 ? Integer.parseInt(arguments.get(1)) : 0));
          default -> throw new IllegalArgumentException("unknown function " + name);
        };
    return result.map(Object::toString).orElse(null);
  }

  /** {@code columnNumber} selects one column's name, or with 0 the whole definition. */
  private static String describeIndex(CatalogRelation index, int columnNumber) {
    if (columnNumber == 0) {
      return index.formatIndexDefinition();
    }
    return columnNumber < 0 || columnNumber > index.fields().size()
        ? ""
        : Identifiers.quoteName(index.fields().get(columnNumber - 1).name());
  }

  private long parseObject(String text, SqlType type) {
    return Optional.ofNullable(Longs.tryParse(text))
        .or(() -> findObject(text, type))
        .orElseThrow(() ->
            new SqlException(
                type == SqlType.REGCLASS ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
                "%s \"%s\" does not exist",
                type == SqlType.REGCLASS ? "relation" : "object",
                text));
  }

  private Optional<Long> findObject(String text, SqlType type) {
    Matcher parts = QUALIFIED_NAME.matcher(text);
    Verify.verify(parts.matches());
    String name = Identifiers.unquoteName(parts.group(2));
    if (type == SqlType.REGTYPE) {
      return SqlType.findByName(name).map(found -> (long) found.getOid());
    }
    if (type == SqlType.REGNAMESPACE) {
      return Optional.ofNullable(Catalog.SCHEMA_OIDS.get(name));
    }
    return catalog
        .streamRelations()
        .filter(relation ->
            relation.name().name().equals(name)
                && (parts.group(1) == null
                    ? relation.isVisible()
                    : relation.name().schema().equals(Identifiers.unquoteName(parts.group(1)))))
        .map(CatalogRelation::oid)
        .findFirst();
  }

  private Optional<String> findName(String oid, SqlType type) {
    return switch (type) {
      case REGTYPE -> SqlType.findByOid(Long.parseLong(oid)).map(SqlType::getSqlName);
      case REGNAMESPACE ->
          Optional.ofNullable(Catalog.SCHEMA_OIDS.inverse().get(Long.parseLong(oid)));
      default -> catalog.findRelation(oid).map(CatalogRelation::formatName);
    };
  }
}
