package dev.fdrepair.repair.decision;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the large majorities that may hold a lossy copy or a stale value. Such a majority loses
 * only if all of its rows show that, so one sampled row that does not saves reading the others. The
 * pass task owns an instance for one iteration.
 */
final class MajoritySamples {
  /** The least expected number of sampled rows of a majority. */
  private static final int SAMPLE_SIZE = 16;

  /** A smaller majority is always read instead. */
  private static final int MIN_SAMPLED_ROW_COUNT = 256;

  /** Reading a selected row costs about as much as testing so many rows for membership. */
  private static final int TESTS_PER_READ = 10;

  private static final Reduction<Map<Majority, Long>> UNION =
      createReduction(
          new RecordCodec<>(
              (rowCount, writer) -> writer.writeVarint(rowCount), MessageReader::readVarint),
          Math::max);

  private static final Reduction<Map<Majority, Support>> SUM =
      createReduction(new RecordCodec<>(Support::writeTo, Support::readFrom), Support::plus);

  /** The rows of one group that have {@code value}. */
  record Majority(int determinant, List<Value> key, int column, @Nullable Value value) {
    static Majority of(Violation violation) {
      Group group = violation.getGroup();
      return new Majority(
          group.getDeterminant(),
          group.getKey().values(),
          violation.getColumn(),
          group.getPluralityValue(violation.getColumn()));
    }

    static Majority readFrom(MessageReader reader) {
      return new Majority(
          reader.readInt(),
          reader.readList(reader::readNonNullValue),
          reader.readInt(),
          reader.readValue());
    }

    void writeTo(MessageWriter writer) {
      writer.writeVarint(determinant);
      writer.writeList(key, writer::writeValue);
      writer.writeVarint(column);
      writer.writeValue(value);
    }
  }

  private final EngineContext context;
  private final ErrorModel errors;
  private final Map<Majority, Long> localRowCounts = new ConcurrentHashMap<>();
  private Supplier<Map<Majority, Support>> sharedSamples = Map::of;

  MajoritySamples(EngineContext context, ErrorModel errors) {
    this.context = context;
    this.errors = errors;
  }

  /**
   * Returns the size beyond which a majority is sampled. There, reading its rows costs as much as
   * finding its sample among all rows of the table.
   */
  static long getMaxUnsampledRowCount(long tableRowCount) {
    return Math.max(
        MIN_SAMPLED_ROW_COUNT,
        (long) Math.sqrt((double) tableRowCount * SAMPLE_SIZE / TESTS_PER_READ));
  }

  /** Notes the majorities that a row of the next batch may challenge. */
  void addBatch(ViolationSet violations) {
    context.runInParallel(
        violations.getRows().size(), index -> addRow(violations.getRows().get(index)));
  }

  /** Adds the majorities that any worker has noted, with their sizes, to {@code reduction}. */
  Supplier<Map<Majority, Long>> shareMajorities(ReductionBatch reduction) {
    return reduction.addRecord(UNION, localRowCounts);
  }

  /** Adds this worker's samples to {@code reduction}, unless there is no majority to sample. */
  void drawSamples(Map<Majority, Long> rowCountsByMajority, ReductionBatch reduction) {
    if (rowCountsByMajority.isEmpty()) {
      return;
    }
    int[] rows =
        TableSample.selectRows(
            context.getTable(), Collections.min(rowCountsByMajority.values()), SAMPLE_SIZE);
    List<List<Integer>> determinantsAndColumns =
        rowCountsByMajority.keySet().stream()
            .map(majority -> List.of(majority.determinant, majority.column))
            .distinct()
            .toList();
    Map<Majority, Support> supports = new ConcurrentHashMap<>();
    context.runInParallel(
        rows.length,
        index -> {
          var row = new ViolatingRow(context.rules(), context.rewrites(), rows[index]);
          row.setSourceMask(errors.getSources().findMask(row));
          for (List<Integer> pair : determinantsAndColumns) {
            int determinant = pair.getFirst();
            int column = pair.getLast();
            Group group = row.hasException(column) ? null : row.findGroup(determinant, row);
            if (group != null) {
              var majority =
                  new Majority(determinant, group.getKey().values(), column, row.getValue(column));
              if (rowCountsByMajority.containsKey(majority)) {
                supports.merge(majority, row.createSupport(determinant, column), Support::plus);
              }
            }
          }
        });
    sharedSamples = Suppliers.memoize(reduction.addRecord(SUM, supports)::get);
  }

  /** Gives each violation of a batch the sample of its majority, if there is one. */
  void setSamples(ViolationSet violations) {
    Map<Majority, Support> samples = sharedSamples.get();
    for (int index = 0; !samples.isEmpty() && index < violations.getViolations().size(); index++) {
      Violation violation = violations.getViolations().get(index);
      violation.setMajoritySample(samples.get(Majority.of(violation)));
    }
  }

  private void addRow(ViolatingRow row) {
    long maxUnsampledRowCount = getMaxUnsampledRowCount(context.counter().getTableRowCount());
    for (Violation violation : row.getViolations()) {
      Group group = violation.getGroup();
      int column = violation.getColumn();
      Value plurality = group.getPluralityValue(column);
      Value value = row.getValue(column);
      long rowCount = group.countRows(column, plurality);
      if (rowCount > maxUnsampledRowCount && !Objects.equals(value, plurality)) {
        var conflict =
            new Conflict(
                group,
                column,
                new Violation.Side(value, row.createSupport(group.getDeterminant(), column)),
                new Violation.Side(plurality, group.getCountedSupport(column, plurality)),
                violation,
                false);
        if (row.getTimeline().isAccepted(group.getDeterminant(), column)
            || new LoadedChanges(context.rules(), errors).mayBeDegraded(conflict, false)) {
          localRowCounts.put(Majority.of(violation), rowCount);
        }
      }
    }
  }

  private static <T> Reduction<Map<Majority, T>> createReduction(
      RecordCodec<T> codec, BinaryOperator<T> combiner) {
    return new Reduction<>(
        new RecordCodec<>(
            (map, writer) ->
                writer.writeList(
                    map.entrySet(),
                    entry -> {
                      entry.getKey().writeTo(writer);
                      codec.encoder().accept(entry.getValue(), writer);
                    }),
            reader -> {
              Map<Majority, T> map = new LinkedHashMap<>();
              for (int remaining = reader.readElementCount(); remaining > 0; remaining--) {
                map.put(Majority.readFrom(reader), codec.decoder().apply(reader));
              }
              return map;
            }),
        (left, right) -> {
          Map<Majority, T> union = new LinkedHashMap<>(left);
          right.forEach((majority, value) -> union.merge(majority, value, combiner));
          return union;
        });
  }
}
