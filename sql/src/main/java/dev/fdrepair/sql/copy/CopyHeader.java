package dev.fdrepair.sql.copy;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the header lines of a COPY FROM. PostgreSQL ignores a plain header, but its COPY replaces
 * no row, whereas fields in another order would overwrite stored cells here.
 */
public final class CopyHeader {
  /** Letter case, spaces, punctuation and a byte order mark do not distinguish names. */
  private static final CharMatcher NAME_CHARACTERS =
      CharMatcher.forPredicate(Character::isLetterOrDigit);

  private final List<String> tableNames;
  private final List<String> targetNames;
  private final Set<String> foldedTableNames;
  private final Set<Value> targetNameCells;

  private final BooleanSupplier isOrderTrusted;

  /** {@code isOrderTrusted} tells whether fields with other labels may be copied by position. */
  public CopyHeader(
      List<String> tableNames, List<String> targetNames, BooleanSupplier isOrderTrusted) {
    this.isOrderTrusted = isOrderTrusted;
    this.tableNames = tableNames;
    this.targetNames = targetNames;
    this.foldedTableNames = Set.copyOf(Lists.transform(tableNames, CopyHeader::foldName));
    this.targetNameCells = Set.copyOf(Lists.transform(targetNames, Value::of));
  }

  /** Whether {@code cells} are the names of the target columns in any order, and so no row. */
  boolean isHeader(List<@Nullable Value> cells) {
    return cells.size() > 1
        && cells.stream().allMatch(cell -> cell != null && targetNameCells.contains(cell))
        && new HashSet<>(cells).size() == targetNames.size();
  }

  /**
   * Throws if a field names a column into which it would not be copied, or if two fields could be
   * swapped because neither has its column's name.
   *
   * @param requiresNames whether a label that is no column's name is refused too
   */
  void checkFields(List<@Nullable Value> cells, boolean requiresNames) {
    int mismatchCount = 0;
    for (int index = 0; index < Math.min(cells.size(), targetNames.size()); index++) {
      String label = Objects.toString(cells.get(index), "");
      String target = targetNames.get(index);
      boolean isMatch =
          tableNames.contains(label)
              ? label.equals(target)
              : foldName(label).equals(foldName(target));
      if (isMatch) {
        continue;
      }
      mismatchCount++;
      if (requiresNames
          || foldedTableNames.contains(foldName(label))
          || (mismatchCount == 2 && !isOrderTrusted.getAsBoolean())) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "field %d of the header is \"%s\", but would be copied into the column \"%s\"; list the columns in the order of the file, as in COPY table (a, b) FROM STDIN",
            index + 1,
            label,
            target);
      }
    }
  }

  private static String foldName(String name) {
    return NAME_CHARACTERS.retainFrom(name).toLowerCase(Locale.ROOT);
  }
}
