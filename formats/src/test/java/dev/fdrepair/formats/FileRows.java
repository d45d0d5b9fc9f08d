package dev.fdrepair.formats;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reads and writes whole files as lists of text. */
public final class FileRows {
  private FileRows() {}

  public static List<String> createRow(String... cells) {
    return Arrays.asList(cells);
  }

  public static List<List<String>> readRows(Path path) {
    return readRows(new InputFiles(List.of(path), CsvOptions.DEFAULT));
  }

  /** Returns the header, followed by the rows. */
  public static List<List<String>> readRows(RowSource source) {
    List<List<String>> rows = new ArrayList<>(List.of(source.getColumnNames()));
    for (int split = 0; split < source.getSplitCount(); split++) {
      source.readSplit(
          split,
          (buffer, offsets, lengths, _) ->
              rows.add(
                  RowBuilder.copyCells(buffer, offsets, lengths).stream()
                      .map(cell -> Objects.toString(cell, null))
                      .toList()));
    }
    return rows;
  }

  /** Writes {@code rows}, whose first element is the header. */
  public static void writeRows(Path file, FileFormat format, List<List<String>> rows) {
    try (RowWriter writer = format.createWriter(file, rows.getFirst())) {
      rows.stream()
          .skip(1)
          .forEach(row -> writer.writeRow(row.stream().map(Value::ofNullable).toList()));
    }
  }
}
