package dev.fdrepair.sql.relation;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;

/** The name of a table or a view. Tables are in the schema public, and views in fdrepair. */
public record RelationName(String schema, String name) {
  public static final String TABLE_SCHEMA = "public";
  public static final String VIEW_SCHEMA = "fdrepair";

  public static RelationName ofTable(String name) {
    return new RelationName(TABLE_SCHEMA, name);
  }

  /** Returns the name for the Java client, or throws if no table can have this name. */
  public String getTableName() {
    if (schema.equals(TABLE_SCHEMA)) {
      return name;
    }
    if (View.findView(this).isPresent()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a read-only view", this);
    }
    if (schema.equals("pg_catalog") || schema.equals("information_schema")) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "the schema %s is read-only", schema);
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE,
        "relation \"%s\" does not exist; tables are in the schema public",
        this);
  }

  @Override
  public String toString() {
    return schema + "." + name;
  }
}
