package dev.fdrepair.workload.cascade;

import dev.fdrepair.workload.WorkloadParameters;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One class that is a path through all rows: a row shares its pickup with one neighbour and its
 * delivery with the other, and both determine the route. An error is a wrong route.
 */
public final class PathWorkload extends CascadeWorkload {
  private static final List<String> COLUMN_NAMES = List.of("id", "pickup", "delivery", "route");
  private static final int ROUTE_COLUMN = COLUMN_NAMES.indexOf("route");
  private static final int ROUTE_COUNT = 1_000_000;

  public PathWorkload(WorkloadParameters parameters) {
    super(parameters, COLUMN_NAMES);
  }

  @Override
  public String getRulesText() {
    return "pickup -> route\ndelivery -> route\n";
  }

  @Override
  String[] createCleanCells(long id) {
    return new String[] {Long.toString(id), "P" + id / 2, "D" + (id + 1) / 2, "R0"};
  }

  @Override
  void corruptCells(String[] cells, SplittableRandom random) {
    cells[ROUTE_COLUMN] = "R" + random.nextInt(1, ROUTE_COUNT);
  }
}
