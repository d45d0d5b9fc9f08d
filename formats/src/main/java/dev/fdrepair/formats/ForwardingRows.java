package dev.fdrepair.formats;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import java.util.List;

/** A view of {@link #source} that keeps its splits and row positions. */
public abstract class ForwardingRows implements RowSource {
  protected final RowSource source;

  protected ForwardingRows(RowSource source) {
    this.source = source;
  }

  @Override
  public List<String> getColumnNames() {
    return source.getColumnNames();
  }

  @Override
  public int getSplitCount() {
    return source.getSplitCount();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    source.readSplit(split, sink);
  }

  @Override
  public ByteString finishReading() {
    return source.finishReading();
  }

  @Override
  public long estimateHeapBytes(int split) {
    return source.estimateHeapBytes(split);
  }

  @Override
  public String describePosition(int split, long position) {
    return source.describePosition(split, position);
  }

  @Override
  public String describeHeader() {
    return source.describeHeader();
  }
}
