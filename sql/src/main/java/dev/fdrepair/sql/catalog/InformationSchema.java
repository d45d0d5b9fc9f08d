package dev.fdrepair.sql.catalog;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.type.Field;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of information_schema. */
record InformationSchema(Catalog catalog) {
  Stream<CatalogRow> listRows(String view) {
    Stream<CatalogRelation> relations =
        catalog.streamRelations().filter(relation -> !relation.isIndex());
    Stream<CatalogRelation> keys =
        catalog
            .streamRelations()
            .filter(relation -> relation.kind() == CatalogRelation.Kind.PRIMARY_KEY);
    return switch (view) {
      case "schemata" ->
          Catalog.SCHEMA_OIDS.keySet().stream()
              .map(schema ->
                  new CatalogRow()
                      .set("catalog_name", Catalog.DATABASE_NAME)
                      .set("schema_name", schema)
                      .set("schema_owner", Role.ADMIN.getUserName()));
      case "tables" -> relations.map(InformationSchema::describeTable);
      case "views" ->
          relations
              .filter(relation -> relation.kind() == CatalogRelation.Kind.VIEW)
              .map(InformationSchema::describeTable);
      case "columns" ->
          relations.flatMap(
              relation -> describeColumns(relation, InformationSchema::describeTable));
      case "table_constraints" -> keys.map(InformationSchema::describeKey);
      case "key_column_usage", "constraint_column_usage" ->
          keys.flatMap(key -> describeColumns(key, InformationSchema::describeKey));
      default -> Stream.empty();
    };
  }

  private static CatalogRow describeTable(CatalogRelation relation) {
    boolean isTable = relation.kind() == CatalogRelation.Kind.TABLE;
    return new CatalogRow()
        .set("table_catalog", Catalog.DATABASE_NAME)
        .set("table_schema", relation.name().schema())
        .set("table_name", relation.name().name())
        .set("table_type", isTable ? "BASE TABLE" : "VIEW")
        .set("is_insertable_into", formatFlag(isTable))
        .set("is_updatable", formatFlag(isTable))
        .set("is_typed", formatFlag(false));
  }

  private static CatalogRow describeKey(CatalogRelation key) {
    return describeTable(key.getTable())
        .set("constraint_catalog", Catalog.DATABASE_NAME)
        .set("constraint_schema", key.name().schema())
        .set("constraint_name", key.name().name())
        .set("constraint_type", "PRIMARY KEY")
        .set("is_deferrable", formatFlag(false))
        .set("initially_deferred", formatFlag(false))
        .set("enforced", formatFlag(true));
  }

  private static Stream<CatalogRow> describeColumns(
      CatalogRelation relation, Function<CatalogRelation, CatalogRow> ownerDescriber) {
    return IntStream.range(0, relation.fields().size())
        .mapToObj(column -> {
          Field field = relation.fields().get(column);
          return ownerDescriber
              .apply(relation)
              .set("column_name", field.name())
              .set("ordinal_position", column + 1)
              .set("is_nullable", formatFlag(!relation.keyColumns().contains(column)))
              .set("data_type", field.type().isArray() ? "ARRAY" : field.type().getSqlName())
              .set("udt_catalog", Catalog.DATABASE_NAME)
              .set("udt_schema", Catalog.SYSTEM_SCHEMA)
              .set("udt_name", field.type().getCatalogName())
              .set("is_identity", formatFlag(false))
              .set("is_generated", "NEVER");
        });
  }

  private static String formatFlag(boolean flag) {
    return flag ? "YES" : "NO";
  }
}
