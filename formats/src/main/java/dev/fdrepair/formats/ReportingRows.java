package dev.fdrepair.formats;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.SourceFile;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.csv.CsvFile;
import dev.fdrepair.formats.proto.ReadReport;
import java.util.List;
import java.util.function.Consumer;

/** Passes the {@link ReadReport} of files that the client reads to a listener, which may throw. */
public final class ReportingRows extends ForwardingRows {
  private final Consumer<ReadReport> reportListener;

  public ReportingRows(RowSource source, Consumer<ReadReport> reportListener) {
    super(source);
    this.reportListener = reportListener;
  }

  public static ReadReport parseReport(ByteString report) {
    try {
      return ReadReport.parseFrom(report);
    } catch (InvalidProtocolBufferException failure) {
      throw FdRepairException.from(failure);
    }
  }

  @Override
  public void readSplit(int split, RowSink sink, BadRowListener badRows) {
    source.readSplit(split, sink, badRows);
  }

  @Override
  public List<SourceFile> listFiles() {
    return source.listFiles();
  }

  @Override
  public ByteString finishReading() {
    ByteString report = source.finishReading();
    ReadReport content = parseReport(report);
    CsvFile.checkEscapeScope(content.getEscapeEvidence());
    reportListener.accept(content);
    return report;
  }
}
