package dev.fdrepair.storage.archive;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.archive.proto.StoredArchiveFile;
import dev.fdrepair.storage.file.FramedFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Records with distinct ids, which can be found by id and by key hash. The file count is
 * logarithmic in their size, plus one file per merge of the maximum size, and nothing per record is
 * on the heap.
 *
 * <p>Immutable. Methods block on files, and throw a {@code CorruptFileException} for a damaged one.
 * Iterators are lazy and in order of id.
 */
public record Archive(Owner owner, StoredArchive stored) {
  /** A file joins a merge if it is at most this many times as large as the newer data. */
  private static final int MERGE_SIZE_RATIO = 2;

  /**
   * A write merges its records with the newest files if they are at least {@code minFileCount}, and
   * not more than {@code maxBytes} in all.
   */
  public record MergePolicy(int minFileCount, long maxBytes) {
    static final MergePolicy DEFAULT = new MergePolicy(1, 32 << 20);
  }

  /** Provides an archive's directory, and interprets its records. */
  public interface Owner {
    FramedFile openFile(String name);

    FramedFile.Writer createFile();

    /** Returns the uniformly distributed hashes under which {@code record} is indexed. */
    long[] computeKeyHashes(ArchiveRecord record);

    default MergePolicy getMergePolicy() {
      return MergePolicy.DEFAULT;
    }
  }

  public static List<String> listFileNames(StoredArchive stored) {
    return Lists.transform(stored.getFilesList(), StoredArchiveFile::getName);
  }

  public static boolean hasRecordsBefore(StoredArchive stored, long id) {
    return stored.getFilesList().stream().anyMatch(file -> file.getFirstId() < id);
  }

  public Optional<ArchiveRecord> findRecord(long id) {
    return stored.getFilesList().stream()
        .filter(file -> file.getFirstId() <= id && id <= file.getLastId())
        .map(file -> openFile(file).readRecords(id).next())
        .filter(record -> record.getId() == id)
        .findFirst();
  }

  /** Returns the records with an id of at least {@code firstId}. */
  public Iterator<ArchiveRecord> readRecords(long firstId) {
    return readFiles(stored.getFilesList(), firstId, file -> file.readRecords(firstId));
  }

  /** Like {@link #readRecords}, for a superset of the records with one of {@code keyHashes}. */
  public Iterator<ArchiveRecord> findCandidates(long[] keyHashes, long firstId) {
    return readFiles(
        stored.getFilesList(), firstId, file -> file.findCandidates(keyHashes, firstId));
  }

  /**
   * Writes and returns an archive without the records before {@code firstKeptId}, and with {@code
   * newRecords}, which are in order of id and not before it.
   */
  public Archive writeChanges(long firstKeptId, List<ArchiveRecord> newRecords) {
    List<StoredArchiveFile> files = new ArrayList<>(stored.getFilesList());
    files.removeIf(file -> file.getLastId() < firstKeptId);
    if (!newRecords.isEmpty()) {
      List<StoredArchiveFile> mergedFiles = selectMergedSuffix(files, newRecords);
      Iterator<ArchiveRecord> olderRecords =
          readFiles(mergedFiles, firstKeptId, file -> file.readRecords(firstKeptId));
      mergedFiles.clear();
      files.add(writeFile(mergeById(List.of(olderRecords, newRecords.iterator()))));
    }
    files.replaceAll(file ->
        file.getFirstId() < firstKeptId
            ? writeFile(openFile(file).readRecords(firstKeptId))
            : file);
    return new Archive(owner, StoredArchive.newBuilder().addAllFiles(files).build());
  }

  /**
   * Writes an archive with what {@code mapper} returns for the records of {@code file}, under the
   * same ids.
   */
  public StoredArchive transformFile(
      StoredArchiveFile file, Function<ArchiveRecord, Optional<ArchiveRecord>> mapper) {
    Iterator<ArchiveRecord> records =
        Iterators.concat(
            Iterators.transform(
                openFile(file).readRecords(file.getFirstId()),
                record -> mapper.apply(record).stream().iterator()));
    return records.hasNext()
        ? StoredArchive.newBuilder().addFiles(writeFile(records)).build()
        : StoredArchive.getDefaultInstance();
  }

  /** Returns a view of the newest files, which are to be merged with {@code newRecords}. */
  private List<StoredArchiveFile> selectMergedSuffix(
      List<StoredArchiveFile> files, List<ArchiveRecord> newRecords) {
    long byteCount = newRecords.stream().mapToLong(ArchiveRecord::getSerializedSize).sum();
    MergePolicy policy = owner.getMergePolicy();
    int start = files.size();
    while (start > 0
        && files.get(start - 1).getByteCount()
            <= Math.min(MERGE_SIZE_RATIO * byteCount, policy.maxBytes() - byteCount)) {
      start--;
      byteCount += files.get(start).getByteCount();
    }
    return files.subList(
        files.size() - start >= policy.minFileCount() ? start : files.size(), files.size());
  }

  private ArchiveFile openFile(StoredArchiveFile file) {
    return new ArchiveFile(owner.openFile(file.getName()));
  }

  private Iterator<ArchiveRecord> readFiles(
      List<StoredArchiveFile> files,
      long firstId,
      Function<ArchiveFile, Iterator<ArchiveRecord>> reader) {
    return mergeById(
        files.stream()
            .filter(file -> file.getLastId() >= firstId)
            .map(this::openFile)
            .map(reader)
            .toList());
  }

  private StoredArchiveFile writeFile(Iterator<ArchiveRecord> records) {
    try (FramedFile.Writer file = owner.createFile()) {
      var writer = new ArchiveWriter(file);
      records.forEachRemaining(record -> writer.addRecord(record, owner.computeKeyHashes(record)));
      return writer.finish();
    }
  }

  private static Iterator<ArchiveRecord> mergeById(List<Iterator<ArchiveRecord>> sortedRuns) {
    return Iterators.mergeSorted(sortedRuns, Comparator.comparingLong(ArchiveRecord::getId));
  }
}
