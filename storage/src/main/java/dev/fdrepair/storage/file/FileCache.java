package dev.fdrepair.storage.file;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Scheduler;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The mapped files of one store or one load, by name. Thread-safe.
 *
 * <p>A file is in use while its owner references it, while it is pinned, and from each access to
 * the next sweep of the {@link MappingReclaimer}. A sweep retires any other file, and unmaps it
 * once all leases from before its retirement are closed. Using it again ends the retirement.
 */
public final class FileCache {
  private static final long NOT_RETIRED = 0;

  private final Disk disk;
  private final MappingReclaimer reclaimer;

  @GuardedBy("this")
  private final Map<String, Entry> entriesByName = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Multiset<String> pinnedNames = HashMultiset.create();

  /** Yields a test of whether the owner references a name. At first it references all. */
  private volatile Supplier<Predicate<String>> references = () -> _ -> true;

  /** Keeps files mapped until it is closed. Closing it again does nothing. */
  public interface Pin extends AutoCloseable {
    @Override
    void close();
  }

  public FileCache(Disk disk, MappingReclaimer reclaimer) {
    this.disk = disk;
    this.reclaimer = reclaimer;
  }

  /** Makes each sweep call {@code referencedNames}, without a lock of this class. */
  public void setReferences(Supplier<Set<String>> referencedNames) {
    references = () -> referencedNames.get()::contains;
  }

  /** Maps the file at {@code path} unless one of that name is mapped. */
  public synchronized FramedFile openFile(Path path, FileKind kind) {
    String name = path.getFileName().toString();
    Entry entry = entriesByName.get(name);
    if (entry == null) {
      entry = mapFile(path, kind);
      entriesByName.put(name, entry);
      reclaimer.addCache(this);
    }
    entry.file.checkKind(kind);
    entry.isAccessed = true;
    return entry.file;
  }

  /** Records an access to the files, and returns whether all of them are still mapped. */
  public synchronized boolean touchFiles(Collection<String> names) {
    boolean areMapped = true;
    for (String name : names) {
      Entry entry = entriesByName.get(name);
      if (entry == null) {
        areMapped = false;
      } else {
        entry.isAccessed = true;
      }
    }
    return areMapped;
  }

  /** Pins the files of {@code names}, including those that are mapped later. */
  public synchronized Pin pinFiles(Set<String> names) {
    pinnedNames.addAll(names);
    var isClosed = new AtomicBoolean();
    return () -> {
      if (!isClosed.getAndSet(true)) {
        unpinFiles(names);
      }
    };
  }

  /** Verifies the blocks that any thread has read outside a {@link ReadScope}. */
  public void verifySharedReads() {
    listEntries().forEach(Entry::verifySharedReads);
  }

  /** Like {@link #verifySharedReads()}, on all cores. */
  public void verifySharedReads(Scheduler scheduler) {
    List<Entry> entries = listEntries();
    scheduler.runInParallel(entries.size(), index -> entries.get(index).verifySharedReads());
  }

  /** Returns {@link #verifySharedReads()} as one step for each file. */
  public List<Runnable> listVerificationSteps() {
    return Lists.transform(listEntries(), entry -> entry::verifySharedReads);
  }

  private synchronized List<Entry> listEntries() {
    return List.copyOf(entriesByName.values());
  }

  /** Unmaps all files at once, for an owner that knows all readers. A later read throws. */
  public synchronized void unmapAllFiles() {
    entriesByName.values().forEach(Entry::unmapFile);
    entriesByName.clear();
    reclaimer.removeCache(this);
  }

  void unmapUnusedFiles() {
    removeUnusedEntries(references.get()).forEach(Entry::unmapFile);
  }

  private synchronized void unpinFiles(Set<String> names) {
    names.forEach(pinnedNames::remove);
    var _ = touchFiles(names);
  }

  private synchronized List<Entry> removeUnusedEntries(Predicate<String> isReferenced) {
    List<Entry> unusedEntries = new ArrayList<>();
    for (Iterator<Entry> entries = entriesByName.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      String name = entry.file.getName();
      if (entry.isAccessed || isReferenced.test(name) || pinnedNames.contains(name)) {
        entry.isAccessed = false;
        entry.retirementEpoch = NOT_RETIRED;
        continue;
      }
      if (entry.retirementEpoch == NOT_RETIRED) {
        entry.retirementEpoch = reclaimer.startEpoch();
      }
      if (!reclaimer.hasLeaseBefore(entry.retirementEpoch)) {
        entries.remove();
        unusedEntries.add(entry);
      }
    }
    if (entriesByName.isEmpty()) {
      reclaimer.removeCache(this);
    }
    return unusedEntries;
  }

  @SuppressWarnings("MustBeClosedChecker") // The entry owns the arena.
  private Entry mapFile(Path path, FileKind kind) {
    if (!disk.exists(path)) {
      throw new CorruptFileException(path, "it does not exist");
    }
    Arena arena = Arena.ofShared();
    try {
      return new Entry(FramedFile.open(disk, path, kind, arena), arena);
    } catch (RuntimeException failure) {
      arena.close();
      throw failure;
    }
  }

  /** The cache's lock guards the mutable fields, and the entry's own lock the unmapping. */
  private static final class Entry {
    final FramedFile file;
    final Arena arena;
    boolean isAccessed;
    long retirementEpoch;

    Entry(FramedFile file, Arena arena) {
      this.file = file;
      this.arena = arena;
    }

    synchronized void verifySharedReads() {
      if (arena.scope().isAlive()) {
        file.verifySharedReads();
      }
    }

    synchronized void unmapFile() {
      arena.close();
    }
  }
}
