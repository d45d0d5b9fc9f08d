package dev.fdrepair.repair.decision.statistics;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has been learned from each column of a {@link TableSample}, when it was first needed. The
 * workers of a node have equal samples, and share one instance. Thread-safe.
 */
final class ColumnModels {
  private final Slot[] slots;
  private final AtomicLong remainingBytes;

  private static final class Slot {
    volatile @Nullable Supplier<@Nullable ValueModel> model;
    volatile @Nullable SourceFormats formats;

    @Nullable ValueModel findModel() {
      Supplier<@Nullable ValueModel> reference = model;
      return reference == null ? null : reference.get();
    }
  }

  /** A model beyond {@code maxBytes} is built again after the garbage collector has freed it. */
  ColumnModels(int columnCount, long maxBytes) {
    slots = Stream.generate(Slot::new).limit(columnCount).toArray(Slot[]::new);
    remainingBytes = new AtomicLong(maxBytes);
  }

  int getColumnCount() {
    return slots.length;
  }

  ValueModel getModel(int column, IntFunction<ValueModel> factory) {
    ValueModel model = slots[column].findModel();
    return model != null ? model : cacheModel(column, factory);
  }

  SourceFormats getFormats(int column, IntFunction<SourceFormats> factory) {
    SourceFormats formats = slots[column].formats;
    return formats != null ? formats : cacheFormats(column, factory);
  }

  private ValueModel cacheModel(int column, IntFunction<ValueModel> factory) {
    Slot slot = slots[column];
    synchronized (slot) {
      ValueModel cached = slot.findModel();
      if (cached != null) {
        return cached;
      }
      ValueModel model = factory.apply(column);
      boolean isRetained = remainingBytes.addAndGet(-model.estimateHeapBytes()) >= 0;
      slot.model = isRetained ? () -> model : new WeakReference<>(model)::get;
      return model;
    }
  }

  private SourceFormats cacheFormats(int column, IntFunction<SourceFormats> factory) {
    Slot slot = slots[column];
    synchronized (slot) {
      SourceFormats formats = slot.formats;
      if (formats == null) {
        formats = factory.apply(column);
        slot.formats = formats;
      }
      return formats;
    }
  }
}
