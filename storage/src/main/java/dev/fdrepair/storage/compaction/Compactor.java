package dev.fdrepair.storage.compaction;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.google.protobuf.Empty;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.delta.CombinationPolicy;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.HelperTasks;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.MergedRowWriter;
import dev.fdrepair.storage.proto.DeltaReference;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.tombstone.TombstoneWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Writes the files that make a merged layer stack durable. An instance performs one compaction, in
 * which idle cores take some of the segments.
 */
final class Compactor {
  private static final int MAX_SMALL_SEGMENT_COUNT = 8;

  /** Any compaction rewrites a segment above this {@link #computeObsolescence}. */
  private static final double MAX_OBSOLESCENCE = 1.3;

  /**
   * The compaction of a large patch rewrites every segment above this. Moved rows make a retained
   * index slow or useless, but after such a patch it is rebuilt anyway.
   */
  private static final double MAX_OBSOLESCENCE_AFTER_PATCH = 0.65;

  private static final double MIN_LARGE_PATCH_ENTRIES_PER_ROW = 0.0025;

  private static final double MAX_DELTA_SIZE_RATIO = 2.5;
  private static final int LIMIT_STEP_COUNT = 64;

  private static final int MIN_ROW_COUNT_PER_HELPER = 1 << 16;

  /** A helper task is worth starting for deltas of this size. */
  private static final long DELTA_BYTES_PER_HELPER = 2 << 20;

  private final TableFiles files;
  private final List<String> newFileNames;
  private final Map<BaseSegment, TableSegment> segments =
      Collections.synchronizedMap(new LinkedHashMap<>());

  private Compactor(TableFiles files, SegmentList merged, List<String> newFileNames) {
    this.files = files;
    this.newFileNames = newFileNames;
    merged.segments().forEach(this::putSegment);
  }

  /**
   * Returns fsynced segments, deltas and tombstones with the content of {@code layers}.
   *
   * @param newFileNames a thread-safe list that receives the name of each file written, even if the
   *     compaction fails
   * @param hasWriteBacklog whether later writes wait for the next compaction
   * @param onSweepEnd runs before the files are written, which takes one core for half of the time
   */
  static SegmentList compactLayers(
      TableFiles files,
      LayerStack layers,
      List<String> newFileNames,
      BooleanSupplier hasWriteBacklog,
      Runnable onSweepEnd) {
    SegmentList merged = layers.mergeLayers(files);
    onSweepEnd.run();
    var compactor = new Compactor(files, merged, newFileNames);
    boolean hasLargePatch = compactor.hasLargePatch(layers);
    compactor.rewriteSegments(() -> hasLargePatch && !hasWriteBacklog.getAsBoolean());
    compactor.writeDeltas();
    long latestTime =
        layers.overlays().stream()
            .mapToLong(overlay -> overlay.stamp().time())
            .reduce(merged.tombstones().getLatestTime(), Math::max);
    return new SegmentList(
        "",
        List.copyOf(compactor.segments.values()),
        TombstoneWriter.compactTombstones(
            files, merged.tombstones(), latestTime, newFileNames::add));
  }

  private boolean hasLargePatch(LayerStack layers) {
    double minEntryCount =
        Math.max(
            files.getLimits().compactionRowCount(),
            MIN_LARGE_PATCH_ENTRIES_PER_ROW
                * segments.values().stream().mapToDouble(TableSegment::getLiveRowCount).sum());
    return layers.overlays().stream()
        .anyMatch(overlay ->
            overlay instanceof CommittedPatch && overlay.estimateKeyCount() >= minEntryCount);
  }

  /** Rewrites the transient segments, with those that are small, mostly deleted or much changed. */
  private void rewriteSegments(BooleanSupplier rewritesEarly) {
    List<TableSegment> smallestFirst =
        segments.values().stream()
            .sorted(Comparator.comparingInt(TableSegment::getLiveRowCount))
            .toList();
    var writer = new MergedRowWriter(files, this::writeSegment, this::putSegment);
    smallestFirst.stream()
        .filter(segment -> !segment.base().isDurable())
        .forEach(segment -> rewriteSegment(segment, writer));
    int maxRowCount = files.getLimits().otherSegments().maxRowCount();
    // Loads of new keys copy no row, so their segments would otherwise accumulate. The
    // largest stay, because each retained snapshot would keep a copy of them.
    long smallCount =
        smallestFirst.stream().filter(segment -> segment.getRowCount() <= maxRowCount / 2).count();
    long excessCount =
        writer.isEmpty() && smallCount > MAX_SMALL_SEGMENT_COUNT
            ? smallCount - MAX_SMALL_SEGMENT_COUNT / 2
            : 0;
    // Segments age at the same rate, so rewriting all that are due would stall writes.
    int remainingRowCount = maxRowCount;
    List<TableSegment> earlySegments = new ArrayList<>();
    for (TableSegment segment :
        Iterables.filter(smallestFirst, segment -> segment.base().isDurable())) {
      if (excessCount-- > 0 ? writer.hasCapacityFor(segment) : writer.shouldJoin(segment)) {
        rewriteSegment(segment, writer);
      } else if (remainingRowCount > 0 && computeObsolescence(segment) > MAX_OBSOLESCENCE) {
        remainingRowCount -= segment.getLiveRowCount();
        rewriteSegment(segment, writer);
      } else if (rewritesEarly.getAsBoolean()
          && computeObsolescence(segment) > MAX_OBSOLESCENCE_AFTER_PATCH) {
        earlySegments.add(segment);
      }
    }
    long earlyRowCount = earlySegments.stream().mapToLong(TableSegment::getLiveRowCount).sum();
    Thread owner = Thread.currentThread();
    HelperTasks.runBuilders(
        files,
        (int) (earlyRowCount / Math.max(maxRowCount, MIN_ROW_COUNT_PER_HELPER)),
        earlySegments,
        queue -> {
          MergedRowWriter ownWriter =
              Thread.currentThread().equals(owner)
                  ? writer
                  : new MergedRowWriter(files, this::writeSegment, this::putSegment);
          for (TableSegment segment = queue.poll();
              segment != null && rewritesEarly.getAsBoolean();
              segment = queue.poll()) {
            rewriteSegment(segment, ownWriter);
          }
          ownWriter.finish();
        });
  }

  /**
   * Returns 1 if half of the rows are deleted, if the replaced cells are a quarter of the file, or
   * if the deltas are as large as the file or as two builders. Histories count least, because a
   * rewrite frees none of them.
   */
  private double computeObsolescence(TableSegment segment) {
    double fileBytes = Math.max(1, files.getFileSize(segment.base().getFileName()));
    long deltaBytes = 0;
    long historyBytes = 0;
    for (SegmentDelta delta : segment.deltas()) {
      deltaBytes += delta.getReference().getByteCount();
      historyBytes += delta.getReference().getHistoryByteCount();
    }
    double limitFactor = computeLimitFactor(segment);
    return Doubles.max(
        2 * (1 - (double) segment.getLiveRowCount() / segment.getRowCount()),
        4 * (deltaBytes - historyBytes) / fileBytes / limitFactor,
        deltaBytes / fileBytes / limitFactor,
        segment.getDeltaByteCount() / (2.0 * Math.max(1, getMaxBuilderBytes())) / limitFactor);
  }

  /**
   * Returns a number from 1 to 2 that the segment's random name determines. Segments age at the
   * same rate, so equal limits would replace all their files in one night, while snapshots keep the
   * old ones.
   */
  private static double computeLimitFactor(TableSegment segment) {
    long hash = Hashes.mixBits(segment.base().getFileName().hashCode());
    return 1 + Hashes.getBucket(hash, LIMIT_STEP_COUNT) / (double) LIMIT_STEP_COUNT;
  }

  private long getMaxBuilderBytes() {
    return files.getLimits().otherSegments().maxHeapBytes();
  }

  private void rewriteSegment(TableSegment segment, MergedRowWriter writer) {
    segments.remove(segment.base());
    writer.addLiveRows(segment);
  }

  private BaseSegment writeSegment(SegmentBuilder builder) {
    BaseSegment segment = BaseSegment.writeDurably(files, builder);
    newFileNames.add(segment.getFileName());
    return segment;
  }

  /** Writes one file, with one combined delta for each segment that has a delta to replace. */
  private void writeDeltas() {
    Set<String> keptFileNames = findMostlyLiveDeltaFiles();
    List<TableSegment> targets =
        segments.values().stream()
            .filter(segment -> countKeptDeltas(segment, keptFileNames) < segment.deltas().size())
            .toList();
    if (targets.isEmpty()) {
      return;
    }
    record Replacement(TableSegment segment, int keptCount, DeltaReference reference) {}
    List<Replacement> replacements = new ArrayList<>();
    String fileName = files.createName(FileKind.DELTA);
    long transientBytes =
        targets.stream().mapToLong(TableSegment::getTransientDeltaByteCount).sum();
    try (FramedFile.Writer writer = files.createFile(fileName, FileKind.DELTA)) {
      HelperTasks.runBuilders(
          files,
          (int) (transientBytes / DELTA_BYTES_PER_HELPER),
          targets,
          queue -> {
            var builder = new DeltaBuilder();
            for (TableSegment segment = queue.poll(); segment != null; segment = queue.poll()) {
              List<SegmentDelta> deltas = segment.deltas();
              int keptCount = countKeptDeltas(segment, keptFileNames);
              builder.addDeltas(deltas.subList(keptCount, deltas.size()));
              DeltaBuilder.EncodedDelta delta = builder.encodeDelta(Compression.SYMBOL_TABLE);
              DeltaReference.Builder reference =
                  delta.reference().toBuilder().setFileName(fileName);
              synchronized (replacements) {
                writer.appendSection(delta.section());
                replacements.add(
                    new Replacement(
                        segment, keptCount, reference.setSection(replacements.size()).build()));
              }
            }
          });
      newFileNames.add(writer.finishDurably(Empty.getDefaultInstance()));
      FramedFile file = files.openFile(fileName, FileKind.DELTA);
      for (Replacement replacement : replacements) {
        TableSegment segment = replacement.segment();
        int section = replacement.reference().getSection();
        var delta =
            new SegmentDelta(
                replacement.reference(), segment.getRowCount(), () -> file.openSection(section));
        putSegment(segment.withDelta(replacement.keptCount(), delta));
      }
    }
  }

  private int countKeptDeltas(TableSegment segment, Set<String> keptFileNames) {
    List<SegmentDelta> deltas = segment.deltas();
    var policy =
        new CombinationPolicy(
            MAX_DELTA_SIZE_RATIO / computeLimitFactor(segment), getMaxBuilderBytes() * 2 / 3);
    return policy.countKeptDeltas(
        deltas,
        (int) deltas.stream().takeWhile(SegmentDelta::isDurable).count(),
        (int)
            deltas.stream()
                .takeWhile(delta -> keptFileNames.contains(delta.getReference().getFileName()))
                .count());
  }

  /** The deltas of the other files are copied, so that those files can be deleted. */
  private Set<String> findMostlyLiveDeltaFiles() {
    Map<String, Long> liveBytesByFile =
        segments.values().stream()
            .flatMap(segment -> segment.deltas().stream())
            .filter(SegmentDelta::isDurable)
            .collect(
                Collectors.toMap(
                    delta -> delta.getReference().getFileName(),
                    delta -> delta.getReference().getByteCount(),
                    Long::sum,
                    TreeMap::new));
    liveBytesByFile
        .entrySet()
        .removeIf(entry -> 2 * entry.getValue() < files.getFileSize(entry.getKey()));
    return liveBytesByFile.keySet();
  }

  private void putSegment(TableSegment segment) {
    segments.put(segment.base(), segment);
  }
}
