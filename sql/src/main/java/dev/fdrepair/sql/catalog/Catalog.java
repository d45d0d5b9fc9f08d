package dev.fdrepair.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableBiMap;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.relation.MemoryRelation;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog as one statement sees it. It asks the controller for the tables at most once. */
public final class Catalog {
  public static final String DATABASE_NAME = "fdrepair";
  static final String SYSTEM_SCHEMA = "pg_catalog";
  static final String INFORMATION_SCHEMA = "information_schema";
  static final ImmutableBiMap<String, Long> SCHEMA_OIDS =
      ImmutableBiMap.of(
          SYSTEM_SCHEMA,
          11L,
          RelationName.TABLE_SCHEMA,
          2_200L,
          INFORMATION_SCHEMA,
          2_201L,
          RelationName.VIEW_SCHEMA,
          2_202L);
  static final ImmutableBiMap<Role, Long> ROLE_OIDS =
      ImmutableBiMap.of(Role.ADMIN, 10L, Role.WRITER, 3_001L, Role.READER, 3_002L);

  private final Supplier<Map<Long, CatalogRelation>> relationsByOid;

  public Catalog(FdRepairClient client) {
    relationsByOid = Suppliers.memoize(() -> CatalogRelation.listRelations(client));
  }

  /** Returns the full name of a relation of the catalog. Without a schema, it is in pg_catalog. */
  public static Optional<RelationName> findName(@Nullable String schema, String name) {
    return Optional.of(new RelationName(requireNonNullElse(schema, SYSTEM_SCHEMA), name))
        .filter(SystemRelation.ALL::containsKey);
  }

  public static boolean isCatalogSchema(@Nullable String schema) {
    return SYSTEM_SCHEMA.equals(schema) || INFORMATION_SCHEMA.equals(schema);
  }

  /** {@code settings} are the rows of pg_settings. */
  public Relation openRelation(RelationName name, Map<String, String> settings) {
    SystemRelation relation = requireNonNull(SystemRelation.ALL.get(name));
    return new MemoryRelation(
        relation.columns(),
        () -> {
          Stream<CatalogRow> rows =
              name.schema().equals(SYSTEM_SCHEMA)
                  ? new SystemRows(this, settings).listRows(name.name())
                  : new InformationSchema(this).listRows(name.name());
          return rows.map(relation::formatRow).toList();
        });
  }

  /** Calls a function of the catalog, whose arguments and result are in their text formats. */
  public @Nullable String callFunction(String name, List<String> arguments) {
    return new CatalogFunctions(this).callFunction(name, arguments);
  }

  Stream<CatalogRelation> streamRelations() {
    return relationsByOid.get().values().stream();
  }

  Optional<CatalogRelation> findRelation(String oid) {
    return Optional.ofNullable(relationsByOid.get().get(Long.parseLong(oid)));
  }
}
