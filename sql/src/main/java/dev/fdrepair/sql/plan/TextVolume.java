package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.sql.engine.EngineSql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An upper bound on the text that some expressions compute for one row. The engine's memory limit
 * does not cover those values, of which it holds 2,048 rows at a time, so a condition reserves
 * them.
 */
final class TextVolume {
  /** Up to these amounts, a batch of a scan needs no reservation. */
  private static final int MAX_FREE_COPY_COUNT = 8;

  private static final int MAX_FREE_ROW_BYTES = 2 << 10;

  /** The text of a number or a time. */
  private static final int FORMATTED_VALUE_BYTES = 32;

  /** An array can have an element of this size for each byte of a text. */
  private static final int ARRAY_ELEMENT_BYTES = 16;

  /** How many computed values can contain the text of each column or uncorrelated subquery. */
  private final Map<Term, Long> copyCounts = new LinkedHashMap<>();

  /** The same for aggregates and window functions, which WHERE cannot name. */
  private final Map<Term, Long> lateCopyCounts = new LinkedHashMap<>();

  private long fixedBytes;

  private TextVolume() {}

  /**
   * Returns the condition for HAVING or QUALIFY that reserves the copies of the results that {@code
   * isSelected} accepts.
   */
  static Optional<String> guardResults(Stream<Term> resultTerms, Predicate<Term> isSelected) {
    var volume = new TextVolume();
    resultTerms.forEach(term -> volume.addTerm(term, 0));
    Map<Term, Long> counts = Maps.filterKeys(volume.lateCopyCounts, isSelected::test);
    return counts.isEmpty() ? Optional.empty() : Optional.of(formatGuard(0, counts));
  }

  /**
   * Returns the SQL of a block's conditions, which reserve their own text and that of {@code
   * resultTerms}.
   */
  static List<String> guardConditions(
      List<Source> sources, List<Term> conjuncts, Stream<Term> resultTerms) {
    List<String> conditions = new ArrayList<>();
    var total = new TextVolume();
    resultTerms.forEach(term -> total.addTerm(term, 0));
    for (Term conjunct : conjuncts) {
      total.addTerm(conjunct, 0);
      var volume = new TextVolume();
      volume.addTerm(conjunct, 0);
      // The engine chooses the order of conditions. It cannot use this one for a join.
      conditions.add(
          volume.isSmall()
              ? conjunct.toSql()
              : "CASE WHEN %s THEN %s END".formatted(volume.formatGuard(), conjunct.toSql()));
    }
    // A join or a subquery can repeat a long cell in every row.
    boolean readsBatches = sources.size() == 1 && sources.getFirst() instanceof ScanSource;
    if (!sources.isEmpty() && !(total.isSmall() && (readsBatches || !total.copiesText()))) {
      conditions.add(total.formatGuard());
    }
    return conditions;
  }

  /** {@code copyCount} values are computed from that of {@code term}. */
  private void addTerm(Term term, long copyCount) {
    switch (term) {
      case Term.Constant constant -> fixedBytes += copyCount * constant.datum().getLength();
      case Term.Column _ -> addCopies(copyCounts, term, copyCount);
      case Term.Call call
          when call.operator().equals(Operator.UNCORRELATED_VALUE) && hasText(call) ->
          addCopies(copyCounts, call, copyCount);
      case Term.Call call -> {
        long operandCopyCount = 0;
        if (!hasText(call)) {
          fixedBytes += copyCount * FORMATTED_VALUE_BYTES;
        } else if (call.isAggregate() || call.isWindow()) {
          addCopies(lateCopyCounts, call, copyCount);
        } else {
          operandCopyCount = copyCount + (call.type().isArray() ? ARRAY_ELEMENT_BYTES : 1);
        }
        for (Term operand : call.operands()) {
          addTerm(operand, operandCopyCount);
        }
      }
      case Term.Subquery _ -> fixedBytes += copyCount * FORMATTED_VALUE_BYTES;
    }
  }

  private static void addCopies(Map<Term, Long> counts, Term term, long copyCount) {
    if (copyCount > 0) {
      counts.merge(term, copyCount, Long::sum);
    }
  }

  private static boolean hasText(Term term) {
    return term.type().isString() || term.type().isArray();
  }

  private boolean isSmall() {
    return fixedBytes <= MAX_FREE_ROW_BYTES
        && copyCounts.values().stream().mapToLong(Long::longValue).sum() <= MAX_FREE_COPY_COUNT;
  }

  private boolean copiesText() {
    return copyCounts.keySet().stream().anyMatch(TextVolume::hasText);
  }

  private String formatGuard() {
    return formatGuard(fixedBytes, copyCounts);
  }

  /** It names every copied value, so the engine evaluates it for each row of the expressions. */
  private static String formatGuard(long fixedBytes, Map<Term, Long> copyCounts) {
    List<String> sizes = Lists.newArrayList(Long.toString(fixedBytes));
    copyCounts.forEach((column, copyCount) ->
        sizes.add(
            "%d * coalesce(strlen(CAST(%s AS VARCHAR)), 0)".formatted(copyCount, column.toSql())));
    String size = formatSum(sizes);
    return "(%s <= %d OR %s)"
        .formatted(size, MAX_FREE_ROW_BYTES, EngineSql.formatReservation(size));
  }

  /** Balanced, because the engine limits the depth of an expression. */
  private static String formatSum(List<String> terms) {
    int middle = terms.size() / 2;
    return middle == 0
        ? terms.getFirst()
        : "(%s + %s)"
            .formatted(
                formatSum(terms.subList(0, middle)),
                formatSum(terms.subList(middle, terms.size())));
  }
}
