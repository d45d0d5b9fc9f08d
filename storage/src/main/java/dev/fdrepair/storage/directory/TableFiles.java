package dev.fdrepair.storage.directory;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.file.OverflowMemory;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.segment.RowHashLayout;
import dev.fdrepair.storage.segment.SegmentLayout;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The directory that holds a table's immutable files on one replica, possibly beside other tables'
 * files. Its owner deletes unreferenced files. Thread-safe and cheap to create.
 */
public final class TableFiles {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{32}\\.[a-z]+");
  private static final int MAX_OVERFLOW_BUILDER_COUNT = 25;
  private static final double MAX_MERGE_HEAP_SHARE = 0.25;

  /** A smaller result may exceed that share by half, because each file takes a mapping. */
  private static final int MIN_FILE_BYTES = 64 << 10;

  private final Environment environment;
  private final Path directory;
  private final Schema schema;
  private final StorageLimits limits;
  private final long rowHashSeed;
  private final MappingReclaimer reclaimer;
  private final FileCache cache;
  private final SweepMonitor sweepMonitor;

  public TableFiles(Environment environment, Path directory, Schema schema) {
    this(environment, directory, schema, StorageLimits.DEFAULT);
  }

  public TableFiles(Environment environment, Path directory, Schema schema, StorageLimits limits) {
    this(environment, directory, schema, limits, 0, new MappingReclaimer());
  }

  private TableFiles(
      Environment environment,
      Path directory,
      Schema schema,
      StorageLimits limits,
      long rowHashSeed,
      MappingReclaimer reclaimer) {
    this.environment = environment;
    this.directory = directory;
    this.schema = schema;
    this.limits = limits;
    this.rowHashSeed = rowHashSeed;
    this.reclaimer = reclaimer;
    this.cache = new FileCache(environment.disk(), reclaimer);
    this.sweepMonitor = new SweepMonitor(() -> false);
  }

  private TableFiles(TableFiles source, SweepMonitor sweepMonitor) {
    environment = source.environment;
    directory = source.directory;
    schema = source.schema;
    limits = source.limits;
    rowHashSeed = source.rowHashSeed;
    reclaimer = source.reclaimer;
    cache = source.cache;
    this.sweepMonitor = sweepMonitor;
  }

  /** Returns a copy with the same mappings, whose sweeps report to {@code monitor}. */
  public TableFiles withSweepMonitor(SweepMonitor monitor) {
    return new TableFiles(this, monitor);
  }

  public SweepMonitor getSweepMonitor() {
    return sweepMonitor;
  }

  /**
   * Returns a copy whose new segments hash their rows under {@code seed}. A pass can use the stored
   * hashes of one seed only, so all shards of a table should have the same.
   */
  public TableFiles withRowHashSeed(long seed) {
    return new TableFiles(environment, directory, schema, limits, seed, reclaimer);
  }

  /** Returns a copy that reads and writes the same files with other trailing columns. */
  public TableFiles withSchema(Schema newSchema) {
    return new TableFiles(environment, directory, newSchema, limits, rowHashSeed, reclaimer);
  }

  /** Returns a copy whose unused files {@code newReclaimer} unmaps. Otherwise they stay mapped. */
  public TableFiles withReclaimer(MappingReclaimer newReclaimer) {
    return new TableFiles(environment, directory, schema, limits, rowHashSeed, newReclaimer);
  }

  /** Returns a copy that shares no mapping with this one, for a new owner. */
  public TableFiles withEmptyCache() {
    return withReclaimer(reclaimer);
  }

  /** Returns a copy for {@code otherDirectory}, whose files stay mapped until it unmaps them. */
  public TableFiles withDirectory(Path otherDirectory) {
    return new TableFiles(
        environment, otherDirectory, schema, limits, rowHashSeed, new MappingReclaimer());
  }

  /** Gives this directory the file {@code name} of {@code source}, as a hard link if possible. */
  public void importFile(TableFiles source, String name, FileKind kind) {
    if (!environment.disk().exists(resolveName(name))) {
      source.openFile(name, kind).linkOrCopy(environment.disk(), resolveName(name));
    }
  }

  public FileCache getCache() {
    return cache;
  }

  public MappingReclaimer.Lease openLease() {
    return reclaimer.openLease();
  }

  /** Reads a whole storage file and throws a {@code CorruptFileException} if it is damaged. */
  public static void verifyFile(Disk disk, Path file) {
    FramedFile.verifyChecksums(disk, file);
  }

  public Schema getSchema() {
    return schema;
  }

  public Scheduler getScheduler() {
    return environment.scheduler();
  }

  public MemoryBudget getMemory() {
    return environment.memory();
  }

  public StorageLimits getLimits() {
    return limits;
  }

  /** Returns the layout of table segments: the table's columns and the history column. */
  public SegmentLayout getRowLayout() {
    return new SegmentLayout(
        schema.getColumnCount() + 1,
        schema.keyColumns(),
        RowHashLayout.ofTable(schema, rowHashSeed));
  }

  /** Returns a name that no file on any node has. */
  public String createName(FileKind kind) {
    return HexFormat.of().toHexDigits(environment.random().nextLong())
        + HexFormat.of().toHexDigits(environment.random().nextLong())
        + kind.getSuffix();
  }

  public FramedFile.Writer createFile(FileKind kind) {
    return createFile(createName(kind), kind);
  }

  public FramedFile.Writer createFile(String name, FileKind kind) {
    return new FramedFile.Writer(environment.disk(), directory.resolve(name), kind);
  }

  /**
   * Returns a result of about {@code byteCount} that need not be durable. It is in memory if the
   * disk is nearly full, because reads must go on, and while half of the heap's size, at most 2
   * GiB, holds all such results.
   *
   * @param inMemoryByteCount returns the size of the result of {@code inMemory}
   */
  public <T> T storeTemporarily(
      long byteCount, Supplier<T> inMemory, LongSupplier inMemoryByteCount, Supplier<T> inFile) {
    OverflowMemory memory = reclaimer.getOverflowMemory();
    if (!DiskReserve.isNearlyFull(environment.disk().getUsableBytes(directory) - byteCount)
        || !memory.tryReclaimMemory(
            MAX_OVERFLOW_BUILDER_COUNT * limits.otherSegments().maxHeapBytes() - byteCount,
            getScheduler())) {
      return inFile.get();
    }
    T result = inMemory.get();
    memory.addOwner(result, inMemoryByteCount.getAsLong());
    return result;
  }

  /**
   * Like {@link #storeTemporarily}, for a result that belongs in memory. Cuts and cursors can
   * retain any number of those, so all of the node's together take a share of the heap's size.
   */
  public <T> T storeSmallResult(
      long byteCount, Supplier<T> inMemory, LongSupplier inMemoryByteCount, Supplier<T> inFile) {
    OverflowMemory memory = reclaimer.getMergeMemory();
    double share = MAX_MERGE_HEAP_SHARE * (byteCount < MIN_FILE_BYTES ? 1.5 : 1);
    long maxBytes = (long) (share * getMemory().getHeapBytes());
    if (!memory.tryReclaimMemory(maxBytes - byteCount, getScheduler())) {
      return storeTemporarily(byteCount, inMemory, inMemoryByteCount, inFile);
    }
    T result = inMemory.get();
    memory.addOwner(result, inMemoryByteCount.getAsLong());
    return result;
  }

  public boolean isDiskNearlyFull() {
    return DiskReserve.isNearlyFull(environment.disk().getUsableBytes(directory));
  }

  /** Writes and fsyncs a file that has only metadata, and returns its name. */
  public String writeMetadataFile(FileKind kind, MessageLite metadata) {
    try (FramedFile.Writer writer = createFile(kind)) {
      return writer.finishDurably(metadata);
    }
  }

  /** Returns {@code values} in a mapped file that has been deleted. */
  public SectionSlice spillLongs(FileKind kind, LongList values) {
    var section = new SectionBuffer();
    values.forEach(section::appendLong);
    try (FramedFile.Writer writer = createFile(kind)) {
      writer.appendSection(section.getContent());
      FramedFile file = openFile(writer.finishTemporarily(Empty.getDefaultInstance()), kind);
      return file.openSection(0).readSlice(section.getContent().byteSize());
    }
  }

  public FramedFile openFile(String name, FileKind kind) {
    return cache.openFile(resolveName(name), kind);
  }

  public long getFileSize(String name) {
    Path path = resolveName(name);
    if (!environment.disk().exists(path)) {
      throw new CorruptFileException(path, "it does not exist");
    }
    return environment.disk().getFileSize(path);
  }

  private Path resolveName(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "a reference to a file has an invalid name");
    }
    return directory.resolve(name);
  }
}
