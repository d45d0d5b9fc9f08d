package dev.fdrepair.cli.report;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.proto.DecisionRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Samples, the largest classes and the first rows of selected decisions of a rewrite log, in
 * bounded memory. The result is independent of the order of the entries. Thread-safe.
 */
final class LogSummary {
  private static final int MAX_SAMPLES = 24;
  private static final int MAX_CLASSES = 10;
  private static final Comparator<RewriteEntry> LARGEST_CLASS_FIRST =
      Comparator.<RewriteEntry>comparingLong(entry -> -entry.explanation().cellCount())
          .thenComparingInt(RewriteEntry::column)
          .thenComparingLong(RewriteEntry::classId);

  private final Map<Integer, TreeSet<RewriteEntry>> samplesByColumn = new TreeMap<>();
  private final TreeMap<RewriteEntry, RewrittenClass> largestClasses =
      new TreeMap<>(LARGEST_CLASS_FIRST);

  private final Map<Long, TreeMap<Key, List<RewriteEntry>>> rowsByDecision = new HashMap<>();

  LogSummary(Collection<DecisionRecord> decisions) {
    decisions.forEach(
        decision -> rowsByDecision.put(decision.getId(), new TreeMap<>(PassLog.KEY_ORDER)));
  }

  synchronized void addEntry(RewriteEntry entry) {
    TreeMap<Key, List<RewriteEntry>> rows = rowsByDecision.get(entry.decisionId());
    if (rows != null) {
      rows.computeIfAbsent(entry.key(), _ -> new ArrayList<>()).add(entry);
      if (rows.size() > DecisionCard.MAX_REWRITTEN_ROWS) {
        rows.pollLastEntry();
      }
    }
    TreeSet<RewriteEntry> samples =
        samplesByColumn.computeIfAbsent(entry.column(), _ -> new TreeSet<>(PassLog.ENTRY_ORDER));
    samples.add(entry);
    if (samples.size() > MAX_SAMPLES) {
      samples.removeLast();
    }
    largestClasses.merge(entry, new RewrittenClass(entry, 1), RewrittenClass::merge);
    if (largestClasses.size() > MAX_CLASSES) {
      largestClasses.pollLastEntry();
    }
  }

  /** Returns samples that are spread evenly over the rewritten columns. */
  synchronized List<RewriteEntry> getSamples() {
    return IntStream.range(0, MAX_SAMPLES)
        .boxed()
        .flatMap(rank ->
            samplesByColumn.values().stream()
                .flatMap(samples -> samples.stream().skip(rank).limit(1)))
        .limit(Math.max(MAX_SAMPLES, samplesByColumn.size()))
        .sorted(Comparator.comparingInt(RewriteEntry::column))
        .toList();
  }

  /** Returns the entries of the first rows of one of the constructor's decisions. */
  synchronized Map<Key, List<RewriteEntry>> getRows(DecisionRecord decision) {
    return requireNonNull(rowsByDecision.get(decision.getId()));
  }

  synchronized List<RewrittenClass> getLargestClasses() {
    return List.copyOf(largestClasses.values());
  }

  /** A class with the first of its {@code rewriteCount} log entries. */
  record RewrittenClass(RewriteEntry firstEntry, long rewriteCount) {
    RewrittenClass merge(RewrittenClass other) {
      return new RewrittenClass(
          PassLog.ENTRY_ORDER.compare(firstEntry, other.firstEntry) <= 0
              ? firstEntry
              : other.firstEntry,
          rewriteCount + other.rewriteCount);
    }
  }
}
