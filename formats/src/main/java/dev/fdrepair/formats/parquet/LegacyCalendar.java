package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.Value;
import java.util.Map;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Refuses the early dates of a file that Spark wrote in the Julian calendar, which Parquet does not
 * have. Converting a timestamp would need the time zone rules of the writer's JVM. The conditions
 * are those of Spark's {@code DataSourceUtils.getRebaseSpec}.
 */
record LegacyCalendar(Map<String, String> metadata) {
  private static final String KEY_PREFIX = "org.apache.spark.";
  private static final String FIRST_GREGORIAN_DAY = "1582-10-15";

  /** Before this day, the JVM's two sets of time zone rules have different offsets. */
  private static final String FIRST_STANDARD_TIME_DAY = "1900-01-01";

  /** Returns {@code codec}, which then throws for a value that Spark would read as another one. */
  ParquetCodec restrictCodec(ParquetCodec codec, PrimitiveType type) {
    boolean isDate = type.getLogicalTypeAnnotation() instanceof DateLogicalTypeAnnotation;
    boolean isInstant =
        type.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation timestamp
            && timestamp.isAdjustedToUTC();
    boolean isLegacy =
        type.getPrimitiveTypeName() == PrimitiveTypeName.INT96
            ? isLegacy("3.1.0", "legacyINT96")
            : (isDate || isInstant) && isLegacy("3.0.0", "legacyDateTime");
    if (!isLegacy) {
      return codec;
    }
    String firstDay =
        isDate || "UTC".equals(metadata.get(KEY_PREFIX + "timeZone"))
            ? FIRST_GREGORIAN_DAY
            : FIRST_STANDARD_TIME_DAY;
    return new ParquetCodec(
        codec.reader().andThen(cell -> checkCell(cell, type, firstDay)),
        codec.writer(),
        codec.canonicalizer());
  }

  private boolean isLegacy(String firstGregorianVersion, String key) {
    String version = metadata.get(KEY_PREFIX + "version");
    return version != null
        && (version.compareTo(firstGregorianVersion) < 0 || metadata.containsKey(KEY_PREFIX + key));
  }

  /**
   * ISO 8601 text sorts like its dates, apart from the years after 9999, which have a plus sign.
   */
  private static Value checkCell(Value cell, PrimitiveType type, String firstDay) {
    String text = cell.toString();
    checkArgument(
        text.startsWith("+") || text.compareTo(firstDay) >= 0,
        "the column \"%s\" has a value before %s in Spark's legacy calendar; write the file with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED",
        type.getName(),
        firstDay);
    return cell;
  }
}
