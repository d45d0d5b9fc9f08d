package dev.fdrepair.repair.check;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rules that do not hold in the real world. The violations of a true rule are errors, so
 * most values that it overwrites are probably wrong. A rule is suspected if more than {@link
 * #MAX_DOUBTFUL_CELLS} of those values, and most of them, are probably as right as the new ones.
 */
public final class FalseRuleGuard {
  public static final int MAX_DOUBTFUL_CELLS = 200;

  /** An old value counts as doubtful unless the odds against it are better than 2 to 1. */
  private static final double MIN_DOUBTFUL_PROBABILITY = 1.0 / 3;

  private static final int EXAMPLE_COUNT = 3;
  private static final int MAX_EXAMPLE_VALUE_LENGTH = 60;
  private static final Reduction<List<Overwrites>> SUMS =
      new Reduction<>(
          new RecordCodec<>(Overwrites::writeTo, Overwrites::readFrom).toListCodec(),
          (left, right) ->
              Streams.zip(left.stream(), right.stream(), Overwrites::addCounts).toList());

  /** One rule's rewrites of cells that hold neither NULL nor a clear placeholder. */
  private record Overwrites(long count, long doubtfulCount, List<Value> examples) {
    static Overwrites readFrom(MessageReader reader) {
      return new Overwrites(
          reader.readVarint(), reader.readVarint(), reader.readList(reader::readNonNullValue));
    }

    void writeTo(MessageWriter writer) {
      writer.writeVarint(count);
      writer.writeVarint(doubtfulCount);
      writer.writeList(examples, writer::writeValue);
    }

    Overwrites addCounts(Overwrites other) {
      return new Overwrites(
          count + other.count,
          doubtfulCount + other.doubtfulCount,
          Stream.concat(examples.stream(), other.examples.stream())
              .distinct()
              .sorted()
              .limit(EXAMPLE_COUNT)
              .toList());
    }
  }

  private FalseRuleGuard() {}

  /**
   * Returns a message, which contains cell values, for each suspected rule. Every worker calls it.
   *
   * @param ruleIndexes the exact rules under which no pass has committed
   */
  public static List<String> findSuspectedRules(
      WorkerContext context, List<Integer> ruleIndexes, List<List<Rewrite>> rewritesByBatch) {
    if (ruleIndexes.isEmpty()) {
      return List.of();
    }
    List<Overwrites> totals =
        SUMS.reduceAll(context.exchange(), countOverwrites(context, rewritesByBatch));
    List<String> messages = new ArrayList<>();
    for (int ruleIndex : ruleIndexes) {
      Overwrites total = totals.get(ruleIndex);
      if (total.doubtfulCount() > MAX_DOUBTFUL_CELLS && 2 * total.doubtfulCount() > total.count()) {
        messages.add(describeRule(context.schema(), context.rules().rules().get(ruleIndex), total));
      }
    }
    return messages;
  }

  private static List<Overwrites> countOverwrites(
      WorkerContext context, List<List<Rewrite>> rewritesByBatch) {
    int ruleCount = context.rules().rules().size();
    long[] counts = new long[ruleCount];
    long[] doubtfulCounts = new long[ruleCount];
    List<TreeSet<Value>> examples = Stream.generate(TreeSet<Value>::new).limit(ruleCount).toList();
    for (int batch = 0; batch < rewritesByBatch.size(); batch++) {
      for (Rewrite rewrite : rewritesByBatch.get(batch)) {
        ColumnVector column = context.batches().get(batch).getColumn(rewrite.column());
        int oldCode = column.getCode(rewrite.row());
        boolean clearsPlaceholder =
            rewrite.reason() == RewriteReason.PLACEHOLDER && !isDoubtful(rewrite.decision());
        if (oldCode == ColumnVector.NULL_CODE || clearsPlaceholder) {
          continue;
        }
        counts[rewrite.ruleIndex()]++;
        if (isDoubtful(rewrite.decision())) {
          doubtfulCounts[rewrite.ruleIndex()]++;
          addExample(
              examples.get(rewrite.ruleIndex()),
              describeRewrite(context.schema(), rewrite, column.decodeValue(oldCode)));
        }
      }
    }
    return IntStream.range(0, ruleCount)
        .mapToObj(rule ->
            new Overwrites(counts[rule], doubtfulCounts[rule], List.copyOf(examples.get(rule))))
        .toList();
  }

  private static boolean isDoubtful(Decision decision) {
    return decision.isTie() || decision.oldValueProbability() >= MIN_DOUBTFUL_PROBABILITY;
  }

  private static void addExample(NavigableSet<Value> examples, String example) {
    examples.add(Value.of(example));
    if (examples.size() > EXAMPLE_COUNT) {
      examples.removeLast();
    }
  }

  private static String describeRewrite(Schema schema, Rewrite rewrite, @Nullable Value oldValue) {
    return "for %s, %s %s would become %s"
        .formatted(
            rewrite.decision().key().stream()
                .map(FalseRuleGuard::quoteValue)
                .collect(joining(", ")),
            schema.getColumnName(rewrite.column()),
            quoteValue(oldValue),
            quoteValue(rewrite.newValue()));
  }

  private static String quoteValue(@Nullable Value value) {
    return value == null
        ? "NULL"
        : "'" + Ascii.truncate(value.toString(), MAX_EXAMPLE_VALUE_LENGTH, "...") + "'";
  }

  private static String describeRule(Schema schema, Rule rule, Overwrites total) {
    return String.format(
        Locale.ROOT,
        "%s looks false: in %,d of the %,d cells that it would overwrite, the old value is probably as right as the new one (%s)."
            + " If it holds for most rows only, declare it as `%s`. To enforce it, review a dry run and apply it, or pass --max-rewrite-share 1",
        rule.toMessageSubject(),
        total.doubtfulCount(),
        total.count(),
        total.examples().stream().map(Value::toString).collect(joining("; ")),
        RulesFormatter.formatAsApproximate(schema, rule));
  }
}
