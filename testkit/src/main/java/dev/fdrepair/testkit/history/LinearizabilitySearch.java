package dev.fdrepair.testkit.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one row's steps that respects real time and the sequential
 * specification.
 *
 * <p>A <em>configuration</em> is a model state with the set of pending steps that have already
 * taken effect. The search sweeps the history in time order and keeps every reachable
 * configuration. When a step ends, it must have taken effect, possibly after other pending steps
 * (just-in-time linearization). The history is linearizable exactly if a configuration remains at
 * the end. The cost is exponential only in the number of concurrent steps.
 */
final class LinearizabilitySearch {
  private final boolean checksCity;

  /** The pending steps. A step's index is its bit in a configuration. */
  private final @Nullable RowStep[] pendingSteps = new RowStep[Long.SIZE];

  private long pendingMask;
  private long optionalMask;
  private Set<Configuration> configurations;

  private record Configuration(RowModel model, long appliedMask) {}

  private record PendingStep(RowStep step, int index) {}

  LinearizabilitySearch(RowState initialRow, boolean checksCity) {
    this.checksCity = checksCity;
    this.configurations = Set.of(new Configuration(new RowModel(initialRow, false, 0), 0));
  }

  /** Describes the first step that no order explains. {@code steps} are sorted by start time. */
  Optional<String> findContradiction(List<RowStep> steps) {
    var stepsByEnd =
        new PriorityQueue<PendingStep>(
            Comparator.comparingLong(pending -> pending.step().interval().endNanos()));
    int nextIndex = 0;
    while (nextIndex < steps.size() || !stepsByEnd.isEmpty()) {
      PendingStep ending = stepsByEnd.peek();
      if (ending == null
          || (nextIndex < steps.size()
              && steps.get(nextIndex).interval().startNanos()
                  <= ending.step().interval().endNanos())) {
        PendingStep started = startStep(steps.get(nextIndex++));
        if (!started.step().isOptional()) {
          stepsByEnd.add(started);
        }
      } else if (!endStep(stepsByEnd.remove().index())) {
        return Optional.of(describeContradiction(ending.step()));
      }
    }
    return Optional.empty();
  }

  private PendingStep startStep(RowStep step) {
    int index = Long.numberOfTrailingZeros(~pendingMask);
    checkState(
        index < pendingSteps.length,
        "a row has more than %s concurrent requests",
        pendingSteps.length);
    pendingSteps[index] = step;
    pendingMask |= 1L << index;
    if (step.isOptional()) {
      optionalMask |= 1L << index;
    }
    return new PendingStep(step, index);
  }

  /**
   * Keeps the configurations in which the step has taken effect; returns false if there is none.
   */
  private boolean endStep(int index) {
    long bit = 1L << index;
    Set<Configuration> results = new LinkedHashSet<>();
    Set<Configuration> visited = new HashSet<>(configurations);
    Deque<Configuration> queue = new ArrayDeque<>(configurations);
    while (!queue.isEmpty()) {
      Configuration current = queue.remove();
      if ((current.appliedMask() & bit) != 0) {
        results.add(new Configuration(current.model(), current.appliedMask() & ~bit));
      } else {
        forEachSuccessor(
            current,
            successor -> {
              if (visited.add(successor)) {
                queue.add(successor);
              }
            });
      }
    }
    if (results.isEmpty()) {
      return false;
    }
    pendingMask &= ~bit;
    pendingSteps[index] = null;
    configurations = optionalMask == 0 ? results : removeDominated(results);
    return true;
  }

  private void forEachSuccessor(Configuration current, Consumer<Configuration> action) {
    List<Configuration> successors = new ArrayList<>();
    for (long bits = pendingMask & ~current.appliedMask(); bits != 0; bits &= bits - 1) {
      RowStep step = requireNonNull(pendingSteps[Long.numberOfTrailingZeros(bits)]);
      RowModel model = step.applyTo(current.model(), checksCity);
      if (model == null) {
        continue;
      }
      var successor = new Configuration(model, current.appliedMask() | Long.lowestOneBit(bits));
      if (step instanceof RowStep.Read) {
        // A read changes nothing, so no order is lost by letting it take effect at once.
        action.accept(successor);
        return;
      }
      successors.add(successor);
    }
    successors.forEach(action);
  }

  /** Drops each configuration that differs from another only by having used more optional steps. */
  private Set<Configuration> removeDominated(Set<Configuration> candidates) {
    Set<Configuration> remaining = new LinkedHashSet<>(candidates);
    remaining.removeIf(
        candidate -> candidates.stream().anyMatch(other -> dominates(other, candidate)));
    return remaining;
  }

  private boolean dominates(Configuration first, Configuration second) {
    long difference = first.appliedMask() ^ second.appliedMask();
    return difference != 0
        && (difference & second.appliedMask() & optionalMask) == difference
        && first.model().equals(second.model());
  }

  private String describeContradiction(RowStep step) {
    return "%s is impossible in any of the states %s with the concurrent steps %s"
        .formatted(
            step,
            configurations.stream().map(Configuration::model).distinct().toList(),
            Arrays.stream(pendingSteps)
                .filter(other -> other != null && !other.equals(step))
                .toList());
  }
}
