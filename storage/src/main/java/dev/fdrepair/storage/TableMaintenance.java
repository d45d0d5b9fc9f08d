package dev.fdrepair.storage;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.proto.SupersededMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's background work: compaction, indexing, saving the superseded flags of committed
 * patches, and archiving rewrite logs.
 *
 * <p>None changes the result of any read, so replicas run them at different times. One step runs at
 * a time. It takes its immutable input and installs its output under the store's lock, and does the
 * work in between without it.
 */
final class TableMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintenance.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final String TASK_NAME = "table-maintenance";

  /** A longer bitmap of superseded flags is a file, to keep the manifest small. */
  private static final int MAX_INLINE_BITMAP_BYTES = 64;

  private final TableFiles files;
  private final FileListener listener;
  private final TableState state;
  private final Queue<OperationState> unflaggedOperations = new ArrayDeque<>();

  /** Whether a step is running, or a retry is waiting for its timer. */
  private boolean isBusy;

  private boolean isClosed;

  TableMaintenance(TableFiles files, FileListener listener, TableState state) {
    this.files = files;
    this.listener = listener;
    this.state = state;
    state.operations.values().forEach(this::enqueueOperation);
  }

  /** Arranges for the flags of a committed patch to be saved. The caller holds the lock. */
  void enqueueOperation(OperationState operation) {
    if (operation.layersAtCommit != null) {
      unflaggedOperations.add(operation);
    }
  }

  /** Starts a step if one is due. The caller holds the lock. */
  void startIfDue() {
    if (!isBusy
        && !isClosed
        && (!unflaggedOperations.isEmpty()
            || state.finalLogs.isArchivingDue()
            || state.live.needsCompaction()
            || state.live.needsIndexUpdate())) {
      isBusy = true;
      Futures.onCompletion(
          files.getScheduler().startBackgroundTask(TASK_NAME, Executors.callable(this::runStep)),
          (_, failure) -> finishStep(failure));
    }
  }

  /** The caller holds the lock. */
  boolean isBusy() {
    return isBusy;
  }

  /** Prevents further steps. The caller holds the lock. */
  void close() {
    isClosed = true;
  }

  private void runStep() {
    List<String> newFileNames = new ArrayList<>();
    try {
      compactLiveTable(newFileNames);
      saveSupersededFlags(newFileNames);
      state.finalLogs.archiveBatch(files, newFileNames);
      updateIndexes(newFileNames);
    } finally {
      listener.releaseFiles(newFileNames);
    }
  }

  private void compactLiveTable(List<String> newFileNames) {
    LayerStack layers;
    synchronized (state) {
      if (isClosed || !state.live.needsCompaction()) {
        return;
      }
      layers = state.live.sealMemtable();
    }
    SegmentList base = Compactor.compactLayers(files, layers, newFileNames);
    synchronized (state) {
      state.live.installBase(layers, base);
    }
  }

  private void updateIndexes(List<String> newFileNames) {
    SegmentList base;
    List<Integer> columns;
    synchronized (state) {
      if (isClosed || !state.live.needsIndexUpdate()) {
        return;
      }
      base = state.live.getSealedLayers().base();
      columns = state.live.getIndexedColumns();
    }
    SegmentList indexedBase = IndexUpdater.updateIndexes(files, base, columns, newFileNames);
    synchronized (state) {
      state.live.installBase(LayerStack.EMPTY, indexedBase);
    }
  }

  private void saveSupersededFlags(List<String> newFileNames) {
    OperationState operation;
    Supplier<BitSet> flagReader;
    synchronized (state) {
      unflaggedOperations.removeIf(queued -> !state.operations.containsValue(queued));
      operation = unflaggedOperations.peek();
      if (isClosed || operation == null) {
        return;
      }
      flagReader = operation.createFlagReader(files, operation.openPatch(files));
    }
    ByteString bitmap = Messages.encodeBitmap(flagReader.get());
    String fileName = null;
    if (bitmap.size() > MAX_INLINE_BITMAP_BYTES) {
      fileName =
          files.writeMetadataFile(
              FileKind.SUPERSEDED,
              SupersededMetadata.newBuilder().setSupersededRewrites(bitmap).build());
      newFileNames.add(fileName);
    }
    synchronized (state) {
      operation.supersededFileName = fileName;
      operation.supersededBitmap = fileName == null ? bitmap : null;
      operation.layersAtCommit = null;
      unflaggedOperations.remove();
    }
  }

  private void finishStep(@Nullable FdRepairException failure) {
    synchronized (state) {
      if (failure == null || isClosed) {
        resumeSteps();
        return;
      }
    }
    LOGGER.warn(
        "Table maintenance failed and will be retried in {} s", RETRY_DELAY.toSeconds(), failure);
    files.getScheduler().schedule(RETRY_DELAY, this::resumeSteps);
    if (failure instanceof CorruptFileException corruption) {
      listener.reportCorruptFile(corruption.getFileName());
    } else if (failure instanceof UnreadablePageException) {
      listener.reportCorruptFile(UnreadablePageException.UNKNOWN_FILE_NAME);
    }
  }

  private void resumeSteps() {
    synchronized (state) {
      isBusy = false;
      startIfDue();
    }
  }
}
