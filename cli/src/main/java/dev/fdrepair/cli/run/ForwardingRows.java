package dev.fdrepair.cli.run;

import dev.fdrepair.client.load.RowSource;
import java.util.List;

/** A view that changes the cells of {@link #source}, and keeps its splits and row positions. */
abstract class ForwardingRows implements RowSource {
  final RowSource source;

  ForwardingRows(RowSource source) {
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
  public String describePosition(int split, long position) {
    return source.describePosition(split, position);
  }

  @Override
  public String describeHeader() {
    return source.describeHeader();
  }
}
