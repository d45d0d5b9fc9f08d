package dev.fdrepair.sql.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of pg_catalog. Most of its relations describe features that do not exist here. */
record SystemRows(Catalog catalog, Map<String, String> settings) {
  private static final long SYSTEM_SCHEMA_OID =
      requireNonNull(Catalog.SCHEMA_OIDS.get(Catalog.SYSTEM_SCHEMA));
  private static final long OWNER_OID = requireNonNull(Catalog.ROLE_OIDS.get(Role.ADMIN));
  private static final int DATABASE_OID = 5;
  private static final int DEFAULT_COLLATION_OID = 100;
  private static final int DEFAULT_TABLESPACE_OID = 1_663;
  private static final int HEAP_METHOD_OID = 2;
  private static final int HASH_METHOD_OID = 405;
  private static final int UTF8_ENCODING = 6;
  private static final int ABSENT = -1;

  Stream<CatalogRow> listRows(String relation) {
    return switch (relation) {
      case "pg_class" -> catalog.streamRelations().map(SystemRows::describeClass);
      case "pg_attribute" ->
          catalog
              .streamRelations()
              .flatMap(owner ->
                  IntStream.range(0, owner.fields().size())
                      .mapToObj(column -> describeAttribute(owner, column)));
      case "pg_index" ->
          catalog.streamRelations().filter(CatalogRelation::isIndex).map(SystemRows::describeIndex);
      case "pg_constraint" ->
          streamRelations(CatalogRelation.Kind.PRIMARY_KEY).map(SystemRows::describeConstraint);
      case "pg_type" -> Stream.of(SqlType.values()).map(SystemRows::describeType);
      case "pg_namespace" ->
          Catalog.SCHEMA_OIDS.entrySet().stream()
              .map(schema ->
                  new CatalogRow()
                      .set("oid", schema.getValue())
                      .set("nspname", schema.getKey())
                      .set("nspowner", OWNER_OID));
      case "pg_roles", "pg_user" ->
          Catalog.ROLE_OIDS.keySet().stream().map(SystemRows::describeRole);
      case "pg_database" -> Stream.of(describeDatabase());
      case "pg_am" ->
          Stream.of(
              new CatalogRow().set("oid", HEAP_METHOD_OID).set("amname", "heap").set("amtype", "t"),
              new CatalogRow()
                  .set("oid", HASH_METHOD_OID)
                  .set("amname", "hash")
                  .set("amtype", "i"));
      case "pg_collation" ->
          Stream.of(
              new CatalogRow()
                  .set("oid", DEFAULT_COLLATION_OID)
                  .set("collname", "default")
                  .set("collnamespace", SYSTEM_SCHEMA_OID));
      case "pg_tablespace" ->
          Stream.of(
              new CatalogRow()
                  .set("oid", DEFAULT_TABLESPACE_OID)
                  .set("spcname", "pg_default")
                  .set("spcowner", OWNER_OID));
      case "pg_settings" ->
          settings.entrySet().stream()
              .map(setting ->
                  new CatalogRow()
                      .set("name", setting.getKey())
                      .set("setting", setting.getValue()));
      case "pg_tables" ->
          streamRelations(CatalogRelation.Kind.TABLE)
              .map(table -> describeName(table, "table").set("hasindexes", true));
      case "pg_views" ->
          streamRelations(CatalogRelation.Kind.VIEW).map(view -> describeName(view, "view"));
      case "pg_indexes" ->
          catalog
              .streamRelations()
              .filter(CatalogRelation::isIndex)
              .map(index ->
                  describeName(index, "index")
                      .set("tablename", index.getTable().name().name())
                      .set("indexdef", index.formatIndexDefinition()));
      default -> Stream.empty();
    };
  }

  private Stream<CatalogRelation> streamRelations(CatalogRelation.Kind kind) {
    return catalog.streamRelations().filter(relation -> relation.kind() == kind);
  }

  private static CatalogRow describeName(CatalogRelation relation, String prefix) {
    return new CatalogRow()
        .set("schemaname", relation.name().schema())
        .set(prefix + "name", relation.name().name())
        .set(prefix + "owner", Role.ADMIN.getUserName());
  }

  private static CatalogRow describeClass(CatalogRelation relation) {
    boolean isTable = relation.kind() == CatalogRelation.Kind.TABLE;
    var row =
        new CatalogRow()
            .set("oid", relation.oid())
            .set("relname", relation.name().name())
            .set("relnamespace", Catalog.SCHEMA_OIDS.get(relation.name().schema()))
            .set("relowner", OWNER_OID)
            .set("reltuples", ABSENT)
            .set("relhasindex", isTable)
            .set("relpersistence", "p")
            .set("relnatts", relation.fields().size())
            .set("relispopulated", true)
            .set("relreplident", isTable ? "d" : "n");
    return switch (relation.kind()) {
      case TABLE -> row.set("relkind", "r").set("relam", HEAP_METHOD_OID);
      case VIEW -> row.set("relkind", "v");
      case PRIMARY_KEY, INDEX -> row.set("relkind", "i").set("relam", HASH_METHOD_OID);
    };
  }

  private static CatalogRow describeAttribute(CatalogRelation relation, int column) {
    SqlType type = relation.fields().get(column).type();
    return new CatalogRow()
        .set("attrelid", relation.oid())
        .set("attname", relation.fields().get(column).name())
        .set("atttypid", type.getOid())
        .set("attstattarget", ABSENT)
        .set("attlen", type.getSize())
        .set("attnum", column + 1)
        .set("atttypmod", ABSENT)
        .set("attstorage", type.getSize() < 0 ? "x" : "p")
        .set("attnotnull", !relation.isIndex() && relation.keyColumns().contains(column))
        .set("attislocal", true)
        .set("attcollation", getCollation(type));
  }

  private static CatalogRow describeIndex(CatalogRelation index) {
    int columnCount = index.keyColumns().size();
    return new CatalogRow()
        .set("indexrelid", index.oid())
        .set("indrelid", index.getTable().oid())
        .set("indnatts", columnCount)
        .set("indnkeyatts", columnCount)
        .set("indisunique", index.kind() == CatalogRelation.Kind.PRIMARY_KEY)
        .set("indisprimary", index.kind() == CatalogRelation.Kind.PRIMARY_KEY)
        .set("indimmediate", true)
        .set("indisvalid", true)
        .set("indisready", true)
        .set("indislive", true)
        .set("indkey", getColumnNumbers(index))
        .set("indcollation", Collections.nCopies(columnCount, DEFAULT_COLLATION_OID))
        .set("indclass", Collections.nCopies(columnCount, 0))
        .set("indoption", Collections.nCopies(columnCount, 0));
  }

  private static CatalogRow describeConstraint(CatalogRelation key) {
    return new CatalogRow()
        .set("oid", key.oid())
        .set("conname", key.name().name())
        .set("connamespace", Catalog.SCHEMA_OIDS.get(key.name().schema()))
        .set("contype", "p")
        .set("convalidated", true)
        .set("conrelid", key.getTable().oid())
        .set("conindid", key.oid())
        .set("conislocal", true)
        .set("connoinherit", true)
        .set("conkey", getColumnNumbers(key));
  }

  private static CatalogRow describeType(SqlType type) {
    boolean isPseudoType = type == SqlType.UNKNOWN || type == SqlType.RECORD;
    return new CatalogRow()
        .set("oid", type.getOid())
        .set("typname", type.getCatalogName())
        .set("typnamespace", SYSTEM_SCHEMA_OID)
        .set("typowner", OWNER_OID)
        .set("typlen", type.getSize())
        .set("typtype", isPseudoType ? "p" : "b")
        .set("typcategory", getCategoryCode(type))
        .set("typisdefined", true)
        .set("typdelim", ",")
        .set("typelem", type.isArray() ? type.getElementType().getOid() : 0)
        .set("typarray", type.findArrayType().map(SqlType::getOid).orElse(0))
        .set(
            "typinput",
            type.isArray() && !type.isVector() ? "array_in" : type.getCatalogName() + "in")
        .set("typtypmod", ABSENT)
        .set("typcollation", getCollation(type));
  }

  private static String getCategoryCode(SqlType type) {
    return switch (type.getCategory()) {
      case STRING -> "S";
      case BOOLEAN -> "B";
      case NUMBER, OBJECT_ID -> "N";
      case DATE, TIME -> "D";
      case INTERVAL -> "T";
      case RECORD -> "P";
      case ARRAY -> "A";
    };
  }

  private static CatalogRow describeRole(Role role) {
    return new CatalogRow()
        .set("oid", Catalog.ROLE_OIDS.get(role))
        .set("usesysid", Catalog.ROLE_OIDS.get(role))
        .set("rolname", role.getUserName())
        .set("usename", role.getUserName())
        .set("rolinherit", true)
        .set("rolcanlogin", true)
        .set("rolconnlimit", ABSENT);
  }

  private static CatalogRow describeDatabase() {
    return new CatalogRow()
        .set("oid", DATABASE_OID)
        .set("datname", Catalog.DATABASE_NAME)
        .set("datdba", OWNER_OID)
        .set("encoding", UTF8_ENCODING)
        .set("datlocprovider", "c")
        .set("datallowconn", true)
        .set("datconnlimit", ABSENT)
        .set("dattablespace", DEFAULT_TABLESPACE_OID)
        .set("datcollate", "C")
        .set("datctype", "C.UTF-8");
  }

  private static List<Integer> getColumnNumbers(CatalogRelation index) {
    return Lists.transform(index.keyColumns(), column -> column + 1);
  }

  private static int getCollation(SqlType type) {
    return type.isString() ? DEFAULT_COLLATION_OID : 0;
  }
}
