package dev.fdrepair.client.load;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.client.load.proto.SourceFile;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The columns and the files of all parts of a load's input. Files of one name are one file, even on
 * different machines. Immutable.
 */
public final class InputLayout {
  private final List<SourceDescription> parts;
  private final List<String> columnNames;
  private final List<String> fileNames;
  private final NavigableMap<Long, Integer> filesByStartTag = new TreeMap<>();

  InputLayout(List<SourceDescription> parts) {
    this.parts = parts;
    List<String> names = List.copyOf(parts.getFirst().getColumnNamesList());
    Map<String, Integer> filesByName = new LinkedHashMap<>();
    for (int part = 0; part < parts.size(); part++) {
      names = ColumnNames.appendMissingNames(names, parts.get(part).getColumnNamesList());
      for (SourceFile file : parts.get(part).getFilesList()) {
        filesByName.putIfAbsent(file.getName(), filesByName.size());
        filesByStartTag.put(
            SourceTag.packTag(part, file.getFirstSplit(), 0), filesByName.get(file.getName()));
      }
    }
    columnNames = names;
    fileNames = List.copyOf(filesByName.keySet());
  }

  public static SourceDescription.Builder describeSource(RowSource source) {
    return SourceDescription.newBuilder()
        .addAllColumnNames(source.getColumnNames())
        .setLocation(source.describeHeader())
        .addAllFiles(source.listFiles());
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  String describeHeader() {
    return parts.getFirst().getLocation();
  }

  /** Returns the location of the first header that has {@code columnName}. */
  String describeHeader(String columnName) {
    return parts.stream()
        .flatMap(part -> part.getFilesList().stream())
        .filter(file -> file.getNewColumnNamesList().contains(columnName))
        .map(SourceFile::getHeaderLocation)
        .findFirst()
        .orElse(describeHeader());
  }

  List<String> getFileNames() {
    return fileNames;
  }

  /** Returns the empty string for a source without files. */
  String getFileName(int file) {
    return fileNames.isEmpty() ? "" : fileNames.get(file);
  }

  int findFile(long sourceTag) {
    Map.Entry<Long, Integer> entry = filesByStartTag.floorEntry(sourceTag);
    return entry == null ? 0 : entry.getValue();
  }

  void addFiles(LoadPlan.Builder plan) {
    int previousFile = 0;
    for (Map.Entry<Long, Integer> entry : filesByStartTag.entrySet()) {
      if (entry.getValue() != previousFile) {
        previousFile = entry.getValue();
        plan.addFileStartTags(entry.getKey()).addFiles(previousFile);
      }
    }
    plan.setHasPartialFiles(
        parts.stream()
            .flatMap(part -> part.getFilesList().stream())
            .anyMatch(file -> file.getColumnCount() < columnNames.size()));
  }

  /** Adds what the shards need to find ambiguous input. {@code plan} has its columns. */
  void addFileDetails(LoadPlan.Builder plan) {
    Map<String, SourceFile> filesByName = new LinkedHashMap<>();
    Map<String, BitSet> missingIndexesByName = new LinkedHashMap<>();
    for (SourceDescription part : parts) {
      List<Integer> indexes =
          ColumnNames.resolveColumns(columnNames, part.getColumnNamesList(), part.getLocation());
      var absentIndexes = new BitSet();
      absentIndexes.set(0, columnNames.size());
      indexes.forEach(absentIndexes::clear);
      for (SourceFile file : part.getFilesList()) {
        filesByName.putIfAbsent(file.getName(), file);
        BitSet missingIndexes =
            missingIndexesByName.computeIfAbsent(file.getName(), _ -> new BitSet());
        missingIndexes.or(absentIndexes);
        file.getMissingColumnsList().forEach(column -> missingIndexes.set(indexes.get(column)));
      }
    }
    plan.addAllPossibleOrders(PossibleOrders.listOrders(List.copyOf(filesByName.values())));
    Map<BitSet, LoadPlan.MissingColumns.Builder> groups = new LinkedHashMap<>();
    int file = 0;
    for (BitSet missingIndexes : missingIndexesByName.values()) {
      if (!missingIndexes.isEmpty()) {
        groups
            .computeIfAbsent(missingIndexes, _ -> addMissingColumns(plan, missingIndexes))
            .addFiles(file);
      }
      file++;
    }
  }

  private static LoadPlan.MissingColumns.Builder addMissingColumns(
      LoadPlan.Builder plan, BitSet sourceIndexes) {
    LoadPlan.MissingColumns.Builder group = plan.addMissingColumnsBuilder();
    sourceIndexes.stream()
        .map(plan::getSourceCells)
        .filter(cell -> cell >= 0)
        .forEach(cell -> group.addColumns(plan.getColumns(cell)));
    return group;
  }

  RejectedRow toRejectedRow(BadRow row) {
    return new RejectedRow(
        getFileName(findFile(row.getSourceTag())),
        SourceTag.unpackTag(row.getSourceTag()).position(),
        row.getCause(),
        row.getCellsList().stream().map(ByteString::toStringUtf8).toList());
  }
}
