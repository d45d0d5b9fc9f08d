package dev.fdrepair.repair.count.aggregate;

import com.google.common.collect.Iterables;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.index.CountContext;
import java.util.List;
import java.util.Optional;

/**
 * Which groupings need no round for a lookup. That changes only in rounds, and is equal on all
 * workers. Thread-safe between two rounds.
 *
 * @param projections those that all workers have
 */
record DirectEndpoints(
    CountContext context,
    List<GroupingCounter> plannedCounters,
    List<ProjectedCounter> projections,
    List<Route> routes) {
  /** Returns the grouping of the endpoint that would serve {@code grouping}. */
  Grouping findEndpointGrouping(Grouping grouping) {
    return findPlannedCounter(grouping).map(GroupingCounter::getGrouping).orElse(grouping);
  }

  /** Returns nothing if only a broadcast serves {@code grouping}, or a round must prepare it. */
  Optional<LookupEndpoint> createEndpoint(Grouping grouping) {
    Optional<GroupingCounter> planned = findPlannedCounter(grouping);
    if (planned.isPresent()) {
      return planned.get().createEndpoint();
    }
    if (Iterables.any(plannedCounters, source -> ProjectedCounter.canProject(source, grouping))) {
      return projections.stream()
          .filter(projection -> projection.getGrouping().equals(grouping))
          .findFirst()
          .map(ProjectedCounter::createEndpoint);
    }
    return RoutedCounter.chooseRoute(context, grouping, routes)
        .filter(route -> route.tracksColumns(grouping.listColumns()))
        .map(route -> new RoutedCounter(context, grouping, route));
  }

  private Optional<GroupingCounter> findPlannedCounter(Grouping grouping) {
    return plannedCounters.stream()
        .filter(counter -> counter.getGrouping().subsumes(grouping))
        .findFirst();
  }
}
