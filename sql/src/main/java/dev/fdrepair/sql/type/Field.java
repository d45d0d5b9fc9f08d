package dev.fdrepair.sql.type;

/** A column of a result. */
public record Field(String name, SqlType type) {
  public static Field ofText(String name) {
    return new Field(name, SqlType.TEXT);
  }
}
