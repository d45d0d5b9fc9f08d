package dev.fdrepair.repair.spill;

import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.ToLongFunction;

/**
 * An append-only list that holds its first elements as objects. Once those exhaust the pool, it
 * encodes the rest, and decodes them on each read. Any thread may read it while none changes it.
 */
public final class SpillableObjectList<T> extends AbstractList<T> implements RandomAccess {
  private static final long RESERVATION_BYTES = 16 << 10;

  private final SlabPool pool;
  private final RecordCodec<T> codec;
  private final ToLongFunction<T> heapSizeFunction;
  private final List<T> objects = new ArrayList<>();
  private final SpillableStringList encodings;
  private final MessageWriter writer = new MessageWriter();

  /** The reserved bytes that no object occupies. */
  private long unusedBytes;

  /** Creates a list whose reservations end with those of {@code pool}. */
  public SpillableObjectList(
      SlabPool pool, RecordCodec<T> codec, ToLongFunction<T> heapSizeFunction) {
    this.pool = pool;
    this.codec = codec;
    this.heapSizeFunction = heapSizeFunction;
    encodings = new SpillableStringList(pool);
  }

  @Override
  public boolean add(T element) {
    if (!hasEncodedElements() && tryReserveBytes(heapSizeFunction.applyAsLong(element))) {
      objects.add(element);
    } else {
      writer.clear();
      codec.encoder().accept(element, writer);
      encodings.addString(writer.asSlice());
    }
    return true;
  }

  @Override
  public T get(int index) {
    return index < objects.size()
        ? objects.get(index)
        : codec.decoder().apply(encodings.getString(index - objects.size()).openReader());
  }

  @Override
  public int size() {
    return objects.size() + encodings.getSize();
  }

  public boolean hasEncodedElements() {
    return encodings.getSize() > 0;
  }

  private boolean tryReserveBytes(long byteCount) {
    if (byteCount > unusedBytes) {
      if (!pool.tryReserveBytes(byteCount + RESERVATION_BYTES)) {
        return false;
      }
      unusedBytes += byteCount + RESERVATION_BYTES;
    }
    unusedBytes -= byteCount;
    return true;
  }
}
