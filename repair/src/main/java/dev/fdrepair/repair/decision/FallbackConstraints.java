package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds, for each violation, a row that can neither leave its group nor follow the counts. */
final class FallbackConstraints implements AutoCloseable {
  /** The dependent cell of such a row. A value is forced, and NULL has been cleared. */
  record Constraint(@Nullable Value value, Value primaryKey) {}

  private static final Comparator<Constraint> ORDER =
      Comparator.<Constraint, Boolean>comparing(constraint -> constraint.value() == null)
          .thenComparing(Constraint::primaryKey);

  private static final RecordCodec<Constraint> CODEC =
      new RecordCodec<>(
          (constraint, writer) -> {
            writer.writeValue(constraint.value());
            writer.writeValue(constraint.primaryKey());
          },
          reader -> new Constraint(reader.readValue(), reader.readNonNullValue()));

  private final EngineContext context;
  private final KeyedAggregation<Constraint> aggregation;

  FallbackConstraints(EngineContext context) {
    this.context = context;
    aggregation = new KeyedAggregation<>(context, CODEC, (_, records) -> selectStrongest(records));
  }

  /** Adds the cells of the next batch that {@code isConstraint} accepts. */
  void addBatch(ViolationSet violations, BiPredicate<ViolatingRow, Violation> isConstraint) {
    aggregation.addBatch(
        violations,
        (index, collector) -> {
          ViolatingRow row = violations.getRows().get(index);
          for (Violation violation : row.getViolations()) {
            if (isConstraint.test(row, violation)) {
              Value primaryKey = Value.of(context.getTable().formatPrimaryKey(row.getIndex()));
              collector.accept(
                  violation, new Constraint(row.getValue(violation.getColumn()), primaryKey));
            }
          }
        },
        FallbackConstraints::selectStrongest);
  }

  /** Collective. There are fewer constraints than sides, which {@code wereSidesGathered}. */
  void shareConstraints(boolean wereSidesGathered) {
    aggregation.sendRequests(new ReductionBatch(), wereSidesGathered);
    aggregation.receiveReplies(new ReductionBatch());
  }

  /** Returns the constraint of each violation of {@code batch} that has one. */
  Function<Violation, @Nullable Constraint> getConstraints(int batch) {
    return violation -> Iterables.getFirst(aggregation.getResult(batch, violation), null);
  }

  @Override
  public void close() {
    aggregation.close();
  }

  private static List<Constraint> selectStrongest(List<Constraint> constraints) {
    return constraints.stream().min(ORDER).stream().toList();
  }
}
