package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.table.Ranges;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** An unmodifiable view of several lists, one after another, whose sizes must not change. */
final class ConcatenatedList<T> extends AbstractList<T> implements RandomAccess {
  private final List<List<T>> parts;
  private final int[] firstIndexes;

  ConcatenatedList(List<List<T>> parts) {
    this.parts = parts;
    firstIndexes = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      firstIndexes[part + 1] = Math.addExact(firstIndexes[part], parts.get(part).size());
    }
  }

  @Override
  public T get(int index) {
    int part = Ranges.findRange(firstIndexes, Objects.checkIndex(index, size()));
    return parts.get(part).get(index - firstIndexes[part]);
  }

  @Override
  public int size() {
    return firstIndexes[parts.size()];
  }
}
