package dev.fdrepair.testkit.scenario;

import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Generates rows with distinct keys on the nodes. */
public final class NumberedRowProvider implements RowSourceProvider {
  static final List<String> COLUMNS = List.of("id", "value");
  static final int ROWS_PER_PART = 10;

  private static final String NAME = "numbered";
  private static final String FEED = "feed";

  static NodeSource createFeed(int feed) {
    return new NodeSource(NAME, Map.of(FEED, "feed" + feed), false).withRelocatableParts();
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public RowSource openPart(Map<String, String> arguments, int part, int partCount) {
    return new ListRowSource(
        COLUMNS,
        IntStream.range(0, ROWS_PER_PART)
            .mapToObj(row -> List.of(arguments.get(FEED) + "part" + part + "row" + row, "x"))
            .toList());
  }
}
