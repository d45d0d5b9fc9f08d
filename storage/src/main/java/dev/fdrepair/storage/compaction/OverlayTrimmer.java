package dev.fdrepair.storage.compaction;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Frees deleted rewrite logs whose patches are still overlays of the live table or of a snapshot.
 * It replaces each by a copy without old values, votes and decisions. That changes the result of no
 * read, so each replica does it by itself.
 */
public final class OverlayTrimmer implements BackgroundJob.Step {
  private static final Explanation TRIMMED =
      new Explanation("log deleted", List.of(), 0, List.of());

  private final TableFiles files;
  private final TableState state;

  /** No overlay has the log of an operation before this one. Guarded by the store's lock. */
  private long firstUntrimmedOperationId;

  public OverlayTrimmer(TableFiles files, TableState state) {
    this.files = files;
    this.state = state;
  }

  @Override
  public boolean isDue() {
    return firstUntrimmedOperationId < state.finalLogs.getFirstKeptOperationId();
  }

  @Override
  public void runStep(List<String> newFileNames) {
    long firstKeptOperationId;
    List<CommittedPatch> overlays;
    synchronized (state) {
      firstKeptOperationId = state.finalLogs.getFirstKeptOperationId();
      overlays = listOverlaysWithoutLog();
    }
    for (CommittedPatch overlay : overlays) {
      if (ReadScope.readVerified(() -> isTrimmed(overlay.patch()))) {
        continue;
      }
      String fileName =
          ReadScope.readVerified(() -> writeTrimmedCopy(overlay.patch(), newFileNames));
      var copy =
          new CommittedPatch(Patch.open(files, fileName), overlay.stamp(), overlay.formatVersion());
      synchronized (state) {
        state.replaceOverlay(overlay.fileName(), copy);
      }
    }
    synchronized (state) {
      firstUntrimmedOperationId = firstKeptOperationId;
    }
  }

  private List<CommittedPatch> listOverlaysWithoutLog() {
    Set<String> excludedNames = new HashSet<>();
    state.operations.values().forEach(operation -> operation.collectFileNames(excludedNames));
    List<CommittedPatch> patches = new ArrayList<>();
    for (LayerStack layers : state.getLayerStacks()) {
      for (Overlay overlay : layers.overlays()) {
        if (overlay instanceof CommittedPatch patch && excludedNames.add(patch.fileName())) {
          patches.add(patch);
        }
      }
    }
    return patches;
  }

  private static boolean isTrimmed(Patch patch) {
    return PatchFormat.readRewrite(patch.segments().getFirst(), 0).explanation().equals(TRIMMED);
  }

  private String writeTrimmedCopy(Patch patch, List<String> newFileNames) {
    try (var writer = new PatchWriter(files)) {
      for (Segment segment : patch.segments()) {
        for (int row = 0; row < segment.getRowCount(); row++) {
          writer.addRewrite(trimRewrite(PatchFormat.readRewrite(segment, row)));
        }
      }
      newFileNames.add(writer.finish());
      return newFileNames.getLast();
    }
  }

  /** Of the old value, an overlay needs only whether it differs from the new one. */
  private static CellRewrite trimRewrite(CellRewrite rewrite) {
    Value differentValue = rewrite.newValue() == null ? Value.of("") : null;
    return new CellRewrite(
        rewrite.key(),
        rewrite.column(),
        rewrite.isLogged() ? differentValue : rewrite.oldValue(),
        rewrite.newValue(),
        0,
        0,
        rewrite.reason(),
        TRIMMED,
        rewrite.exception() == null ? 0 : rewrite.decisionId(),
        Float.NaN,
        rewrite.spreadEditTime(),
        rewrite.exception());
  }
}
