package dev.fdrepair.formats;

import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.SourceFile;
import java.util.List;

/** The rows of copies of S3 objects, with the objects' locations as the names of the files. */
public final class DownloadedRows extends ForwardingRows {
  private final String directory;

  /** {@code directory} has each object as {@code BUCKET/KEY}. */
  public DownloadedRows(RowSource source, String directory) {
    super(source);
    this.directory = directory;
  }

  /** Replaces the paths of the copies in {@code text} with the objects' locations. */
  public static String restoreNames(String text, String directory) {
    return text.replace(directory + "/", "s3://");
  }

  @Override
  public void readSplit(int split, RowSink sink, BadRowListener badRows) {
    source.readSplit(split, sink, badRows);
  }

  @Override
  public List<SourceFile> listFiles() {
    return source.listFiles().stream()
        .map(file -> file.toBuilder().setName(restoreNames(file.getName(), directory)).build())
        .toList();
  }

  @Override
  public String describePosition(int split, long position) {
    return restoreNames(super.describePosition(split, position), directory);
  }
}
