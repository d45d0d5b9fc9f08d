package dev.fdrepair.testkit.scenario;

import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.SourceFile;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of a load of several files with the same columns. The files are named by index. */
record FileRowSource(List<String> columnNames, List<List<List<String>>> rowsByFile)
    implements RowSource {
  static String getFileName(int file) {
    return "feed" + file + ".csv";
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public int getSplitCount() {
    return rowsByFile.size();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    new ListRowSource(columnNames, rowsByFile.get(split)).readSplit(0, sink);
  }

  @Override
  public List<SourceFile> listFiles() {
    return IntStream.range(0, rowsByFile.size())
        .mapToObj(file ->
            SourceFile.newBuilder()
                .setName(getFileName(file))
                .setFirstSplit(file)
                .setColumnCount(columnNames.size())
                .build())
        .toList();
  }
}
