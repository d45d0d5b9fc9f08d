package dev.fdrepair.storage.compaction;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.proto.SupersededMetadata;
import dev.fdrepair.storage.state.OperationState;
import dev.fdrepair.storage.state.TableState;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Saves the superseded flags of committed patches, and archives rewrite logs. Neither changes the
 * result of any read, so each replica does both by itself.
 */
public final class LogMaintenance implements BackgroundJob.Step {
  /** A longer bitmap of superseded flags is a file, to keep the manifest small. */
  private static final int MAX_INLINE_BITMAP_BYTES = 64;

  private final TableFiles files;

  private final TableState state;
  private final Queue<OperationState> unflaggedOperations = new ArrayDeque<>();

  public LogMaintenance(TableFiles files, TableState state) {
    this.files = files;
    this.state = state;
    state.operations.values().forEach(this::enqueueOperation);
  }

  /** Arranges for the flags of a committed patch to be saved. The caller holds the lock. */
  public void enqueueOperation(OperationState operation) {
    if (operation.layersAtCommit != null) {
      unflaggedOperations.add(operation);
    }
  }

  @Override
  public boolean isDue() {
    return !unflaggedOperations.isEmpty() || state.finalLogs.isArchivingDue();
  }

  @Override
  public void runStep(List<String> newFileNames) {
    saveSupersededFlags(newFileNames);
    state.finalLogs.archiveBatch(files, newFileNames);
  }

  private void saveSupersededFlags(List<String> newFileNames) {
    OperationState operation;
    Supplier<BitSet> flagReader;
    synchronized (state) {
      unflaggedOperations.removeIf(queued -> !state.operations.containsValue(queued));
      operation = unflaggedOperations.peek();
      if (operation == null) {
        return;
      }
      flagReader = operation.createFlagReader(files, operation.openPatch(files));
    }
    ByteString bitmap = Messages.encodeBitmap(ReadScope.readVerified(flagReader::get));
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
}
