package dev.fdrepair.client.admin;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.PassStatistics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Adds and subtracts the counts of rewrites and decisions in {@link PassStatistics}. */
public final class RewriteCounts {
  private static final List<FieldDescriptor> SCALAR_FIELDS =
      findFields(
          PassStatistics.REWRITES_FIELD_NUMBER, PassStatistics.CELLS_NULLED_FIELD_NUMBER,
          PassStatistics.CLIENT_EDITS_REWRITTEN_FIELD_NUMBER,
              PassStatistics.EDITS_SPREAD_FIELD_NUMBER,
          PassStatistics.DECISIONS_FIELD_NUMBER, PassStatistics.UNCERTAIN_DECISIONS_FIELD_NUMBER,
          PassStatistics.TIES_FIELD_NUMBER, PassStatistics.WITHHELD_DECISIONS_FIELD_NUMBER);
  private static final List<FieldDescriptor> NAMED_COUNT_FIELDS =
      findFields(
          PassStatistics.REWRITES_BY_RULE_FIELD_NUMBER,
          PassStatistics.REWRITES_BY_COLUMN_FIELD_NUMBER,
          PassStatistics.REWRITES_BY_REASON_FIELD_NUMBER,
          PassStatistics.REWRITES_BY_SOURCE_FIELD_NUMBER,
          PassStatistics.REWRITES_BY_ORIGIN_FIELD_NUMBER);

  private RewriteCounts() {}

  /** Returns the first of {@code parts} with the sums of their counts. */
  public static PassStatistics.Builder sumCounts(List<PassStatistics> parts) {
    return addCounts(parts.getFirst(), parts.subList(1, parts.size()), 1);
  }

  /** Returns {@code whole} without the counts of {@code part}. */
  public static PassStatistics.Builder subtractCounts(PassStatistics whole, PassStatistics part) {
    return addCounts(whole, List.of(part), -1);
  }

  /** Returns the positive counts in descending order, and equal ones in order of name. */
  public static List<NamedCount> sortCounts(Map<String, Long> countsByName) {
    return countsByName.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(entry ->
            NamedCount.newBuilder().setName(entry.getKey()).setCount(entry.getValue()).build())
        .sorted(
            Comparator.comparingLong(NamedCount::getCount)
                .reversed()
                .thenComparing(NamedCount::getName))
        .toList();
  }

  private static PassStatistics.Builder addCounts(
      PassStatistics first, List<PassStatistics> others, int sign) {
    PassStatistics.Builder sum = first.toBuilder();
    for (FieldDescriptor field : SCALAR_FIELDS) {
      sum.setField(
          field,
          (long) first.getField(field)
              + sign * others.stream().mapToLong(other -> (long) other.getField(field)).sum());
    }
    for (FieldDescriptor field : NAMED_COUNT_FIELDS) {
      Map<String, Long> totals = new HashMap<>();
      addNamedCounts(first, field, 1, totals);
      others.forEach(other -> addNamedCounts(other, field, sign, totals));
      sum.setField(field, sortCounts(totals));
    }
    return sum;
  }

  private static void addNamedCounts(
      PassStatistics statistics, FieldDescriptor field, int sign, Map<String, Long> totals) {
    for (int index = 0; index < statistics.getRepeatedFieldCount(field); index++) {
      var count = (NamedCount) statistics.getRepeatedField(field, index);
      totals.merge(count.getName(), sign * count.getCount(), Long::sum);
    }
  }

  private static List<FieldDescriptor> findFields(int... fieldNumbers) {
    return IntStream.of(fieldNumbers)
        .mapToObj(PassStatistics.getDescriptor()::findFieldByNumber)
        .toList();
  }
}
