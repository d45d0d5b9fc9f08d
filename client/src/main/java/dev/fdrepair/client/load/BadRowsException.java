package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;

/** A load has more bad rows than it may reject. The message lists the first 20. */
public final class BadRowsException extends FdRepairException {
  private static final long serialVersionUID = 1;

  private final transient List<RejectedRow> firstRows;

  /** {@code rows} are those of a {@link BadRowCollector} of {@code maxRowCount}, in order. */
  BadRowsException(List<BadRow> rows, int maxRowCount, InputLayout layout) {
    super(ErrorCode.valueOf(rows.getFirst().getCode()), formatMessage(rows, maxRowCount));
    firstRows =
        rows.stream().limit(BadRowCollector.LISTED_ROW_COUNT).map(layout::toRejectedRow).toList();
  }

  /** Returns the rows that the message lists. */
  public List<RejectedRow> getFirstRows() {
    return firstRows;
  }

  private static String formatMessage(List<BadRow> rows, int maxRowCount) {
    List<String> lines = new ArrayList<>();
    rows.stream()
        .limit(BadRowCollector.LISTED_ROW_COUNT)
        .forEach(row ->
            lines.add(
                (row.getLocation() + ": " + row.getCause())
                    .replace("\n", "\\n")
                    .replace("\r", "\\r")));
    if (maxRowCount > 0) {
      lines.add(
          "the input has more than %d bad rows, which is --max-rejects".formatted(maxRowCount));
    } else if (rows.size() > lines.size()) {
      lines.add("these are the first %d bad rows, and there are more".formatted(lines.size()));
    }
    return String.join("\n", lines);
  }
}
