package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.ColumnMatcher;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses a feed that writes integer keys as {@code 1.0} if the table has {@code 1}, or the
 * reverse, because every row would be inserted again. Text has no type, so the evidence is that the
 * sampled stored keys all have one notation, and the first rows of a split all have the other.
 */
public final class KeyNotationCheck extends ForwardingRows {
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");
  private static final Pattern FLOATING_POINT_INTEGER = Pattern.compile("-?\\d+\\.0+");
  private static final int CHECKED_ROW_COUNT = 200;

  private final int column;
  private final String storedExample;
  private final Pattern otherNotation;

  private KeyNotationCheck(
      RowSource source, int column, String storedExample, Pattern otherNotation) {
    super(source);
    this.column = column;
    this.storedExample = storedExample;
    this.otherNotation = otherNotation;
  }

  /** Returns {@code source} with a check of each key column whose stored values are integers. */
  public static RowSource wrapSource(
      RowSource source, Map<String, List<String>> storedValuesByKeyColumn) {
    var matcher = new ColumnMatcher(source.getColumnNames());
    RowSource checked = source;
    for (var entry : storedValuesByKeyColumn.entrySet()) {
      List<String> stored = entry.getValue();
      boolean hasFractions = stored.stream().allMatch(FLOATING_POINT_INTEGER.asMatchPredicate());
      if (hasFractions || stored.stream().allMatch(INTEGER.asMatchPredicate())) {
        for (int column : matcher.findMatches(entry.getKey())) {
          checked =
              new KeyNotationCheck(
                  checked,
                  column,
                  stored.getFirst(),
                  hasFractions ? INTEGER : FLOATING_POINT_INTEGER);
        }
      }
    }
    return checked;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var checkingSink = new CheckingSink(split, sink);
    source.readSplit(split, checkingSink);
    checkingSink.checkRows();
  }

  private final class CheckingSink implements RowSink {
    private final int split;
    private final RowSink sink;
    private boolean hasOnlyOtherNotation = true;
    private int rowCount;
    private String firstKey = "";
    private long firstPosition;

    CheckingSink(int split, RowSink sink) {
      this.split = split;
      this.sink = sink;
    }

    @Override
    public void addRow(byte[] buffer, int[] offsets, int[] lengths, long position) {
      if (hasOnlyOtherNotation && lengths[column] != NULL_LENGTH) {
        String key = new String(buffer, offsets[column], lengths[column], UTF_8);
        hasOnlyOtherNotation = otherNotation.matcher(key).matches();
        if (rowCount++ == 0) {
          firstKey = key;
          firstPosition = position;
        }
        if (rowCount == CHECKED_ROW_COUNT) {
          checkRows();
        }
      }
      sink.addRow(buffer, offsets, lengths, position);
    }

    void checkRows() {
      if (hasOnlyOtherNotation && rowCount > 0) {
        throw FileErrors.createError(
            describePosition(split, firstPosition),
            ("the table has integers like '%s' in the key column \"%s\", but this file writes them"
                    + " like '%s', which makes them other keys; write them as the table does")
                .formatted(storedExample, getColumnNames().get(column), firstKey));
      }
    }
  }
}
