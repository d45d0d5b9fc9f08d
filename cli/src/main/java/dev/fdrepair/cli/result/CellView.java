package dev.fdrepair.cli.result;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.Provenance.Version;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One cell with the origin of its value, as {@code explain} shows it.
 *
 * @param earlier the retained earlier values, the latest first
 */
public record CellView(
    String column, @JsonUnwrapped VersionView current, List<VersionView> earlier) {
  /** A {@link Version}. */
  public record VersionView(
      @Nullable String value,
      boolean valueKnown,
      String origin,
      @Nullable Integer load,
      @Nullable String file,
      @Nullable Integer pass,
      @Nullable String time) {
    public static VersionView of(Version version) {
      Instant time = version.time();
      return new VersionView(
          version.value(),
          version.isValueKnown(),
          TerminalText.formatConstant(version.origin()),
          version.load(),
          version.file(),
          version.pass(),
          time == null ? null : TerminalText.formatTime(time.toEpochMilli()));
    }

    public String describeOrigin() {
      if (load != null) {
        return "load " + load + (file == null ? "" : " of " + file);
      }
      return pass != null ? "pass " + pass : "a " + origin;
    }
  }

  public static CellView of(Provenance.Cell cell) {
    List<VersionView> versions = cell.versions().stream().map(VersionView::of).toList();
    return new CellView(cell.column(), versions.getFirst(), versions.subList(1, versions.size()));
  }

  public static String formatCells(List<CellView> cells) {
    var table = new TextTable("COLUMN", "FROM", "AT", "VALUE");
    for (CellView cell : cells) {
      addVersion(table, cell.column(), cell.current());
      cell.earlier().forEach(version -> addVersion(table, "  before", version));
    }
    return table.toString();
  }

  private static void addVersion(TextTable table, String label, VersionView version) {
    table.addRow(
        label,
        version.describeOrigin(),
        Strings.nullToEmpty(version.time()),
        version.valueKnown() ? TerminalText.quoteCell(version.value()) : "not retained");
  }
}
