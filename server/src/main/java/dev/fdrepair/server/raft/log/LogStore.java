package dev.fdrepair.server.raft.log;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.files.FileStore;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.LogMetadata;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Report;
import dev.fdrepair.server.raft.proto.SealedLog;
import dev.fdrepair.server.raft.proto.Snapshot;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable Raft state: the term, the vote, the snapshot and the log. Replacing the
 * metadata file is the commit point of a new term and of a new snapshot.
 *
 * <p>A log file gets a new name when it is sealed. An old copy of the disk has a prefix of that
 * file, which must not pass for the whole when the name comes back in another replica's snapshot.
 */
public final class LogStore implements RaftStore, AutoCloseable {
  private static final String METADATA_FILE = "metadata";

  private final Disk disk;
  private final FileStore files;
  private final FrameFile metadataFile;

  /** Includes the entries before the snapshot that MicroRaft may still send to a follower. */
  private final NavigableMap<Long, List<String>> entryFilesByPosition = new TreeMap<>();

  private volatile LogMetadata metadata = LogMetadata.getDefaultInstance();
  private LogFile log;

  /** Updated with every change of the log, before any message can depend on that change. */
  private volatile LogSummary summary;

  /** The name that the active file will get. */
  private String sealedName = "";

  private long truncatedPosition;

  /** The log's end at the last flush. No later entry has been acknowledged. */
  private EntryId flushedLogEnd = EntryId.getDefaultInstance();

  private record LogSummary(EntryId logEnd, List<MemberList> memberLists) {}

  /**
   * Opens the store in {@code directory}, or creates one that has {@code initialMembers}. Throws
   * CORRUPT_DATA if the metadata of a used store is missing.
   */
  public LogStore(Disk disk, Path directory, FileStore files, MemberList initialMembers) {
    this.disk = disk;
    this.files = files;

    this.metadataFile = new FrameFile(disk, directory.resolve(METADATA_FILE));
    if (disk.exists(directory.resolve(METADATA_FILE))
        || !files.listCompleteFiles().stream().allMatch(this::isUnusedLogFile)) {
      metadata = metadataFile.readCompleteFile(LogMetadata.parser()).getFirst();
    }
    if (!metadata.getLogFile().isEmpty()) {
      if (hasPreviousFile()) {
        // The metadata's fsync may have failed, and its predecessor names the unsealed file.
        writeMetadata(metadata);
        sealPreviousFile();
      }
      log = LogFile.open(disk, files.getDirectory().resolve(metadata.getLogFile()));
      log.getEntries().forEach(this::recordEntryFiles);
    } else {
      log = createLogFile(Snapshot.newBuilder().setMemberList(initialMembers).build(), List.of());
    }
    summary = summarizeLog();
    truncatedPosition = log.getSnapshot().getPosition();
    sealedName = createSealedName();
  }

  /**
   * Makes the store in {@code directory} open as an empty one that has {@code startNumber}. Its
   * files become garbage.
   */
  public static void discard(Disk disk, Path directory, int startNumber) {
    new FrameFile(disk, directory.resolve(METADATA_FILE))
        .writeMessage(LogMetadata.newBuilder().setStartNumber(startNumber).build());
  }

  public LogMetadata getMetadata() {
    return metadata;
  }

  /** Returns the newest snapshot. Before the first, it has position 0 and the initial members. */
  public Snapshot getSnapshot() {
    return log.getSnapshot();
  }

  /** Returns the entries after the snapshot. */
  public List<Entry> getEntries() {
    return log.getEntries();
  }

  /** Returns the position of the last entry that MicroRaft has dropped from its memory. */
  public long getTruncatedPosition() {
    return truncatedPosition;
  }

  public EntryId getLogEnd() {
    List<Entry> entries = getEntries();
    return entries.isEmpty()
        ? EntryIds.of(getSnapshot().getTerm(), getSnapshot().getPosition())
        : EntryIds.of(entries.getLast().getTerm(), entries.getLast().getPosition());
  }

  public EntryId getFlushedLogEnd() {
    return flushedLogEnd;
  }

  /** Returns the size of the active log file, whose entries are also on the heap. */
  long getWrittenBytes() {
    return log.getWrittenBytes();
  }

  /**
   * Returns what a stale-disk guard needs to know about this log. The end of a learner's log is
   * omitted: no commit depends on it, and no candidate might be able to reach it. Thread-safe.
   */
  public Report.Builder createReport(ReplicaId owner) {
    LogSummary current = summary;
    List<MemberList> lists = current.memberLists();
    List<Member> voters = collectMembers(lists, MemberList::getVotersList);
    Report.Builder report =
        Report.newBuilder()
            .setTerm(metadata.getTerm())
            .setStartNumber(metadata.getStartNumber())
            .setMemberListPosition(lists.getFirst().getPosition())
            .setLastMemberList(lists.getLast())
            .addAllMemberLists(lists)
            .addAllPossibleMembers(collectMembers(lists, MemberList::getMembersList))
            .addAllVoterNodes(voters.stream().map(Member::getNode).toList());
    return voters.contains(owner.toMessage()) ? report.setLogEnd(current.logEnd()) : report;
  }

  private LogSummary summarizeLog() {
    return new LogSummary(getLogEnd(), getMemberLists());
  }

  /** Returns the snapshot's member list and all later ones. */
  private List<MemberList> getMemberLists() {
    Stream<MemberList> laterLists =
        getEntries().stream()
            .filter(Entry::hasMemberChange)
            .map(entry -> entry.getMemberChange().getNewList());
    return Stream.concat(Stream.of(getSnapshot().getMemberList()), laterLists).toList();
  }

  private static List<Member> collectMembers(
      List<MemberList> lists, Function<MemberList, List<Member>> selection) {
    return lists.stream().flatMap(list -> selection.apply(list).stream()).distinct().toList();
  }

  /** Returns the files that a restart or a lagging follower can need. */
  public NavigableSet<String> getReferencedFiles() {
    NavigableSet<String> names = new TreeSet<>(EntryCodec.listFiles(getSnapshot()));
    names.add(metadata.getLogFile());
    entryFilesByPosition.values().forEach(names::addAll);
    return names;
  }

  /** Returns the last position up to {@code maxPosition} whose entry names a matching file. */
  public Optional<Long> findLastEntryWithFile(long maxPosition, Predicate<String> isMatch) {
    return entryFilesByPosition.headMap(maxPosition, true).descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().stream().anyMatch(isMatch))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Describes the active log file as a snapshot at {@code lastPosition} will seal it. */
  public SealedLog describeActiveFile(long checkpointPosition, long lastPosition) {
    SealedLog.Builder sealedLog =
        SealedLog.newBuilder()
            .setName(sealedName)
            .setLastPosition(lastPosition)
            .setCheckpointPosition(getSnapshot().getCheckpointPosition());
    entryFilesByPosition
        .subMap(checkpointPosition + 1, lastPosition + 1)
        .values()
        .forEach(sealedLog::addAllFiles);
    return sealedLog.build();
  }

  /** Durably enters {@code term}, having voted for {@code votedFor}. */
  public void writeTerm(int term, @Nullable RaftEndpoint votedFor) {
    LogMetadata.Builder newMetadata = metadata.toBuilder().setTerm(term).clearVotedFor();
    if (votedFor != null) {
      newMetadata.setVotedFor(Endpoint.getReplica(votedFor).toMessage());
    }
    writeMetadata(newMetadata.build());
  }

  public void writeStartNumber(int startNumber) {
    writeMetadata(metadata.toBuilder().setStartNumber(startNumber).build());
  }

  /**
   * Durably appends an entry of {@code term} that makes {@code survivor} the only member, and then
   * {@code command} unless it is empty. The whole log commits with the survivor's next election.
   */
  public void appendSoleMember(ReplicaId survivor, int term, ByteString command) {
    long position = getLogEnd().getPosition() + 1;
    Entry.Builder change = Entry.newBuilder().setPosition(position).setTerm(term);
    change
        .getMemberChangeBuilder()
        .setMember(survivor.toMessage())
        .getNewListBuilder()
        .setPosition(position)
        .addMembers(survivor.toMessage())
        .addVoters(survivor.toMessage());
    Entry next =
        Entry.newBuilder().setPosition(position + 1).setTerm(term).setCommand(command).build();
    writeTerm(term, null);
    persistLogEntries(
        EntryCodec.decodeEntries(
            command.isEmpty() ? List.of(change.build()) : List.of(change.build(), next)));
    flush();
  }

  /** Durably replaces the stored fences, unless they equal {@code fences}. */
  public void writeFences(List<Fence> fences) {
    if (!metadata.getFencesList().equals(fences)) {
      writeMetadata(metadata.toBuilder().clearFences().addAllFences(fences).build());
    }
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    writeTerm(state.getTerm(), state.getVotedFor());
  }

  @Override
  public void persistLogEntries(List<LogEntry> logEntries) {
    boolean hasMemberChange = false;
    for (LogEntry logEntry : logEntries) {
      Entry entry = EntryCodec.encodeEntry(logEntry);
      log.appendEntry(entry);
      recordEntryFiles(entry);
      hasMemberChange |= entry.hasMemberChange();
    }
    summary = hasMemberChange ? summarizeLog() : new LogSummary(getLogEnd(), summary.memberLists());
  }

  /** Starts a new log file. The later entries survive only if the log contains the snapshot's. */
  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    Snapshot snapshot = EntryCodec.encodeSnapshot(chunk);
    List<Entry> entries = getEntries();
    long coveredCount = snapshot.getPosition() - getSnapshot().getPosition();
    boolean isPrefix =
        coveredCount <= entries.size()
            && entries.get((int) coveredCount - 1).getTerm() == snapshot.getTerm();
    startLogFile(
        snapshot, isPrefix ? entries.subList((int) coveredCount, entries.size()) : List.of());
  }

  /** Seals the active file, and durably replaces it with {@code snapshot} and the later entries. */
  public void startLogFile(Snapshot snapshot, List<Entry> laterEntries) {
    log.finishFile();
    log = createLogFile(snapshot, laterEntries);
    flushedLogEnd = getLogEnd();
    summary = summarizeLog();
    sealPreviousFile();
    sealedName = createSealedName();
  }

  @Override
  public void truncateLogEntriesFrom(long position) {
    log.truncateFrom(position);
    summary = summarizeLog();
    entryFilesByPosition.tailMap(position).clear();
  }

  @Override
  public void truncateLogEntriesUntil(long position) {
    truncatedPosition = Math.max(truncatedPosition, position);
    entryFilesByPosition.headMap(position + 1).clear();
  }

  /** MicroRaft stops after an exception, but would take an {@link Error} for a completed flush. */
  @Override
  public void flush() {
    try {
      log.flush();
      flushedLogEnd = getLogEnd();
    } catch (Error failure) {
      log.close();
      throw new FdRepairException(
          ErrorCode.IO_ERROR, "cannot flush the Raft log: " + failure, failure);
    }
  }

  /** Stores nothing: the directory's name identifies the replica, and the log gives its role. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  /** Stores nothing: the initial members follow from the cluster's configuration. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  /** Deletes nothing: a snapshot has one chunk, so none is ever partially stored. */
  @Override
  public void deleteSnapshotChunks(long position, int chunkCount) {}

  /** Closes the log file. The getters keep working. */
  @Override
  public void close() {
    log.close();
  }

  private LogFile createLogFile(Snapshot snapshot, List<Entry> entries) {
    String name = files.createName(LogFile.ACTIVE_EXTENSION);
    try (Disk.Directory directory = disk.openDirectory(files.getDirectory())) {
      LogFile newLog = LogFile.create(disk, files.getDirectory().resolve(name), snapshot, entries);
      try {
        directory.sync();
        writeMetadata(
            metadata.toBuilder()
                .setLogFile(name)
                .setPreviousLogFile(metadata.getLogFile())
                .setPreviousSealedName(sealedName)
                .build());
        return newLog;
      } catch (RuntimeException failure) {
        newLog.close();
        throw failure;
      }
    }
  }

  /** Whether {@code name} is what a crash during the creation of the store leaves. */
  private boolean isUnusedLogFile(String name) {
    if (!name.endsWith(LogFile.ACTIVE_EXTENSION)) {
      return false;
    }
    try (LogFile file = LogFile.open(disk, files.getDirectory().resolve(name))) {
      return file.getSnapshot().getPosition() == 0 && file.getEntries().isEmpty();
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      return true;
    }
  }

  private String createSealedName() {
    return FrameFile.getNameStem(metadata.getLogFile())
        + "."
        + files.createName(LogFile.SEALED_EXTENSION);
  }

  /** Durably renames the previous file, which the metadata names only until the next snapshot. */
  private void sealPreviousFile() {
    if (!hasPreviousFile()) {
      return;
    }
    files.renameFile(metadata.getPreviousLogFile(), metadata.getPreviousSealedName());
    files.releaseLocally(List.of(metadata.getPreviousSealedName()));
  }

  private boolean hasPreviousFile() {
    return !metadata.getPreviousLogFile().isEmpty()
        && disk.exists(files.getDirectory().resolve(metadata.getPreviousLogFile()));
  }

  private void writeMetadata(LogMetadata newMetadata) {
    metadataFile.writeMessage(newMetadata);
    metadata = newMetadata;
  }

  private void recordEntryFiles(Entry entry) {
    if (entry.getFilesCount() > 0) {
      entryFilesByPosition.put(entry.getPosition(), entry.getFilesList());
    }
  }
}
