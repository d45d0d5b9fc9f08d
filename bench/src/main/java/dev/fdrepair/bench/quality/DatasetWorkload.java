package dev.fdrepair.bench.quality;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A directory with {@code dirty.csv}, {@code clean.csv} and {@code rules.fd}. The CSV files have
 * the same rows in the same order. Their first column is a row id, which the row's index replaces.
 */
final class DatasetWorkload implements Workload {
  private final String rulesText;
  private final List<List<String>> dirtyRecords;
  private final List<List<String>> cleanRecords;

  DatasetWorkload(Path directory) throws IOException {
    rulesText = Files.readString(directory.resolve("rules.fd"));
    dirtyRecords = readRecords(directory.resolve("dirty.csv"));
    cleanRecords = readRecords(directory.resolve("clean.csv"));
    if (dirtyRecords.isEmpty()
        || dirtyRecords.size() != cleanRecords.size()
        || !dirtyRecords.getFirst().equals(cleanRecords.getFirst())) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "dirty.csv and clean.csv in " + directory + " must have the same header and row count");
    }
  }

  @Override
  public Schema getSchema() {
    return new Schema(dirtyRecords.getFirst(), List.of(0), List.of(0));
  }

  @Override
  public String getRulesText() {
    return rulesText;
  }

  @Override
  public long getRowCount() {
    return dirtyRecords.size() - 1L;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    copyRecord(cleanRecords, id, row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    copyRecord(dirtyRecords, id, row);
  }

  private static void copyRecord(List<List<String>> records, long id, RowBuffer row) {
    String[] cells = records.get(Math.toIntExact(id + 1)).toArray(String[]::new);
    cells[0] = Long.toString(id);
    row.setCells(cells);
  }

  private static List<List<String>> readRecords(Path file) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(file)) {
      return reader.stream().map(CsvRecord::getFields).toList();
    }
  }
}
