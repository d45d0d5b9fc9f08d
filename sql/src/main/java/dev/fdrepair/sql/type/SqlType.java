package dev.fdrepair.sql.type;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of expressions. Every table column is TEXT. Values are held in their text format. */
public enum SqlType {
  /** A string literal or a parameter, which takes the type that its context requires. */
  UNKNOWN(705, -2, "unknown", "unknown", Category.STRING),
  TEXT(25, -1, "text", "text", Category.STRING),
  VARCHAR(1043, -1, "varchar", "character varying", Category.STRING),
  BPCHAR(1042, -1, "bpchar", "character", Category.STRING),
  NAME(19, 64, "name", "name", Category.STRING),
  CHAR(18, 1, "char", "\"char\"", Category.STRING),
  JSON(114, -1, "json", "json", Category.STRING),
  UUID(2950, 16, "uuid", "uuid", Category.STRING),
  REGPROC(24, 4, "regproc", "regproc", Category.STRING),
  BOOLEAN(16, 1, "bool", "boolean", Category.BOOLEAN),
  SMALLINT(21, 2, "int2", "smallint", Category.NUMBER),
  INTEGER(23, 4, "int4", "integer", Category.NUMBER),
  BIGINT(20, 8, "int8", "bigint", Category.NUMBER),
  NUMERIC(1700, -1, "numeric", "numeric", Category.NUMBER),
  REAL(700, 4, "float4", "real", Category.NUMBER),
  DOUBLE(701, 8, "float8", "double precision", Category.NUMBER),
  OID(26, 4, "oid", "oid", Category.OBJECT_ID),
  REGCLASS(2205, 4, "regclass", "regclass", Category.OBJECT_ID),
  REGTYPE(2206, 4, "regtype", "regtype", Category.OBJECT_ID),
  REGNAMESPACE(4089, 4, "regnamespace", "regnamespace", Category.OBJECT_ID),
  DATE(1082, 4, "date", "date", Category.DATE),
  TIMESTAMP(1114, 8, "timestamp", "timestamp without time zone", Category.DATE),
  TIMESTAMPTZ(1184, 8, "timestamptz", "timestamp with time zone", Category.DATE),
  TIME(1083, 8, "time", "time without time zone", Category.TIME),
  INTERVAL(1186, 16, "interval", "interval", Category.INTERVAL),
  /** An element of an array with its position, as {@code _pg_expandarray} returns it. */
  RECORD(2249, -1, "record", "record", Category.RECORD),
  TEXT_ARRAY(1009, TEXT),
  VARCHAR_ARRAY(1015, VARCHAR),
  BPCHAR_ARRAY(1014, BPCHAR),
  NAME_ARRAY(1003, NAME),
  CHAR_ARRAY(1002, CHAR),
  UUID_ARRAY(2951, UUID),
  BOOLEAN_ARRAY(1000, BOOLEAN),
  SMALLINT_ARRAY(1005, SMALLINT),
  INTEGER_ARRAY(1007, INTEGER),
  BIGINT_ARRAY(1016, BIGINT),
  NUMERIC_ARRAY(1231, NUMERIC),
  REAL_ARRAY(1021, REAL),
  DOUBLE_ARRAY(1022, DOUBLE),
  OID_ARRAY(1028, OID),
  REGTYPE_ARRAY(2211, REGTYPE),
  DATE_ARRAY(1182, DATE),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  /** The subscripts of the two vectors begin at 0. */
  INT2VECTOR(22, -1, "int2vector", "int2vector", Category.ARRAY, SMALLINT),
  OIDVECTOR(30, -1, "oidvector", "oidvector", Category.ARRAY, OID);

  /** Within NUMBER and DATE, a type converts implicitly to those that follow it. */
  public enum Category {
    STRING,
    BOOLEAN,
    NUMBER,
    OBJECT_ID,
    DATE,
    TIME,
    INTERVAL,
    RECORD,
    ARRAY
  }

  static final ImmutableSet<String> TRUE_WORDS =
      ImmutableSet.of("t", "true", "on", "y", "yes", "1");
  static final ImmutableSet<String> FALSE_WORDS =
      ImmutableSet.of("f", "false", "off", "n", "no", "0");

  private static final Map<Integer, SqlType> TYPES_BY_OID =
      Maps.uniqueIndex(List.of(values()), SqlType::getOid);

  private final int oid;
  private final int size;
  private final String catalogName;
  private final String sqlName;
  private final Category category;
  private final @Nullable SqlType elementType;

  SqlType(int oid, int size, String catalogName, String sqlName, Category category) {
    this(oid, size, catalogName, sqlName, category, null);
  }

  SqlType(int oid, SqlType element) {
    this(oid, -1, "_" + element.catalogName, element.sqlName + "[]", Category.ARRAY, element);
  }

  SqlType(
      int oid,
      int size,
      String catalogName,
      String sqlName,
      Category category,
      @Nullable SqlType elementType) {
    this.oid = oid;
    this.size = size;
    this.catalogName = catalogName;
    this.sqlName = sqlName;
    this.category = category;
    this.elementType = elementType;
  }

  public static Optional<SqlType> findByOid(long oid) {
    return Optional.ofNullable(TYPES_BY_OID.get((int) oid));
  }

  public static Optional<SqlType> findByName(String name) {
    return switch (name) {
      case "int" -> Optional.of(INTEGER);
      case "decimal" -> Optional.of(NUMERIC);
      case "float" -> Optional.of(DOUBLE);
      default ->
          Stream.of(values())
              .filter(type -> type.catalogName.equals(name) || type.sqlName.equals(name))
              .findFirst();
    };
  }

  public int getOid() {
    return oid;
  }

  /** Returns the length of the stored format, or a negative number if it varies. */
  public int getSize() {
    return size;
  }

  /** Returns the name in {@code pg_type}, such as int4. */
  public String getCatalogName() {
    return catalogName;
  }

  public String getSqlName() {
    return sqlName;
  }

  public Category getCategory() {
    return category;
  }

  public boolean isString() {
    return category == Category.STRING;
  }

  public boolean isNumber() {
    return category == Category.NUMBER;
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isArray() {
    return category == Category.ARRAY;
  }

  public boolean isVector() {
    return this == INT2VECTOR || this == OIDVECTOR;
  }

  /** Whether a value is an object id whose text is the object's name. */
  public boolean isNamedObjectId() {
    return category == Category.OBJECT_ID && this != OID;
  }

  public SqlType getElementType() {
    if (elementType == null) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "expected an array, but got %s", sqlName);
    }
    return elementType;
  }

  public Optional<SqlType> findArrayType() {
    return Stream.of(values()).filter(type -> type.elementType == this).findFirst();
  }

  public SqlType getArrayType() {
    return findArrayType().orElseThrow(() -> SqlException.ofUnsupported("an array of " + sqlName));
  }

  /** Returns the text format of strings, numbers, booleans, instants and cell values. */
  public static List<@Nullable Value> formatRow(@Nullable Object... cells) {
    List<@Nullable Value> row = new ArrayList<>(cells.length);
    for (Object cell : cells) {
      row.add(
          switch (cell) {
            case null -> null;
            case Value value -> value;
            case Instant instant -> Value.of(DateTimeText.formatInstant(instant, ZoneOffset.UTC));
            case Boolean flag -> Value.of(formatBoolean(flag));
            default -> Value.of(cell.toString());
          });
    }
    return row;
  }

  public static String formatBoolean(boolean flag) {
    return flag ? "t" : "f";
  }

  public static boolean parseBoolean(String text) {
    String word = Ascii.toLowerCase(text);
    if (!TRUE_WORDS.contains(word) && !FALSE_WORDS.contains(word)) {
      throw BOOLEAN.createInputError(text);
    }
    return TRUE_WORDS.contains(word);
  }

  public static long parseBigint(String text) {
    Long number = Longs.tryParse(text);
    if (number == null) {
      throw BIGINT.createInputError(text);
    }
    return number;
  }

  SqlException createInputError(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\"",
        sqlName,
        text);
  }
}
