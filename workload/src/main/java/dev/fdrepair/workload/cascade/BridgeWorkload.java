package dev.fdrepair.workload.cascade;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Fifty states, each determined by zip and by area code. Three hundred bridge rows have the zip of
 * another state, which joins all states into one class. The other errors are wrong states.
 */
public final class BridgeWorkload extends CascadeWorkload {
  private static final List<String> COLUMN_NAMES = List.of("id", "zip", "area_code", "state");
  private static final int ZIP_COLUMN = COLUMN_NAMES.indexOf("zip");
  private static final int STATE_COLUMN = COLUMN_NAMES.indexOf("state");
  private static final int BRIDGE_ROW_COUNT = 300;
  private static final int MIN_ROWS_PER_BRIDGE = 100;
  private static final int STATE_COUNT = 50;
  private static final int AREA_CODE_COUNT = 2 * STATE_COUNT;
  private static final int ZIP_COUNT = 9 * STATE_COUNT;

  public BridgeWorkload(WorkloadParameters parameters) {
    super(parameters, COLUMN_NAMES);
  }

  @Override
  public String getRulesText() {
    return "zip -> state\narea_code -> state\n";
  }

  @Override
  String[] createCleanCells(long id) {
    int location = getLocation(id);
    return new String[] {
      Long.toString(id),
      formatZip(location),
      "A" + location % AREA_CODE_COUNT,
      "S" + location % STATE_COUNT
    };
  }

  @Override
  String[] createDirtyCells(long id, SplittableRandom random) {
    if (id >= Math.min(BRIDGE_ROW_COUNT, getRowCount() / MIN_ROWS_PER_BRIDGE)) {
      return super.createDirtyCells(id, random);
    }
    String[] cells = createCleanCells(id);
    cells[ZIP_COLUMN] = formatZip(getLocation(id) + random.nextInt(1, STATE_COUNT));
    return cells;
  }

  @Override
  void corruptCells(String[] cells, SplittableRandom random) {
    cells[STATE_COLUMN] = "S" + random.nextInt(STATE_COUNT);
  }

  private int getLocation(long id) {
    return Hashes.getBucket(hashRow(id), ZIP_COUNT * AREA_CODE_COUNT);
  }

  private static String formatZip(int location) {
    return "Z" + location % ZIP_COUNT;
  }
}
