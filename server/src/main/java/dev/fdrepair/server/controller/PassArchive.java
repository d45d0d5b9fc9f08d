package dev.fdrepair.server.controller;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.controller.proto.ArchivePasses;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.archive.proto.StoredArchiveFile;
import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All passes of one table: those in the catalog, and the older ones in the controller's archive
 * files. A record's id is the pass number, and its key is the operation id. Methods block on files.
 */
public final class PassArchive {
  private final TableRecord table;
  private final Archive archive;
  private final Archive expiringArchive;
  private final RulesArchive rules;

  /** The archive and its streams are valid until {@code arena} is closed. */
  PassArchive(Disk disk, ReplicatedFiles files, TableRecord table, Arena arena) {
    this.table = table;
    var owner =
        new ControllerFiles(disk, files, arena, record -> decodePass(record).getOperationId());
    this.archive = new Archive(owner, table.getPassArchive());
    this.expiringArchive = new Archive(owner, table.getExpiringPassArchive());
    this.rules = new RulesArchive(disk, files, table, arena);
  }

  public RulesArchive getRules() {
    return rules;
  }

  public TableRecord getTable() {
    return table;
  }

  /** Returns pass number {@code number}, or throws NOT_FOUND. */
  public Pass getPass(int number) {
    return streamPasses(number)
        .findFirst()
        .filter(pass -> pass.getNumber() == number)
        .orElseThrow(() -> new PassHistory(table).createNotFoundError(number));
  }

  /** Lazily returns the passes from number {@code firstNumber} on, in order. */
  public Stream<Pass> streamPasses(int firstNumber) {
    return mergeWithCatalog(source -> source.readRecords(firstNumber))
        .filter(pass -> pass.getNumber() >= firstNumber);
  }

  /**
   * Returns, by the number of each undo of release 0.2.0 that outlives its repair when the passes
   * before {@code firstKeptNumber} are deleted, the rules version of that repair.
   */
  public Map<Integer, Integer> findUndoneRulesVersions(int firstKeptNumber) {
    return streamPasses(firstKeptNumber)
        .filter(pass -> pass.getUndonePass() != 0)
        .takeWhile(undo -> undo.getUndoneRulesVersion() == 0)
        .filter(undo ->
            undo.getUndonePass() >= table.getDeletedBeforePass()
                && undo.getUndonePass() < firstKeptNumber)
        .collect(
            Collectors.toMap(
                Pass::getNumber, undo -> getPass(undo.getUndonePass()).getRulesVersion()));
  }

  /** Like {@link #streamPasses}, for the recent passes and the older ones that are not archived. */
  public Stream<Pass> streamRecentPasses(int firstNumber) {
    int firstArchivedNumber =
        table.getFirstRecentPass() == 0
            ? Integer.MAX_VALUE
            : Math.max(firstNumber, table.getFirstRecentPass());
    return mergeWithCatalog(source -> source.readRecords(firstArchivedNumber))
        .filter(pass -> pass.getNumber() >= firstNumber);
  }

  /** Returns the totals of the passes that have one of {@code operationIds}, in order. */
  public List<Pass> findPasses(Set<Long> operationIds) {
    long[] keyHashes = operationIds.stream().mapToLong(Hashes::mixBits).toArray();
    return mergeWithCatalog(source -> source.findCandidates(keyHashes, 0))
        .filter(pass -> operationIds.contains(pass.getOperationId()))
        .map(pass -> PassHistory.clearDetails(pass.toBuilder()).build())
        .toList();
  }

  /** Writes the files of an archive that has {@code passes} too, and no deleted pass. */
  StoredArchive writeArchive(List<Pass> passes) {
    return archive
        .writeChanges(
            table.getDeletedBeforePass(), Lists.transform(passes, PassArchive::encodePass))
        .stored();
  }

  /** Like {@link #writeArchive}, for the passes that expire once they are not recent. */
  StoredArchive writeExpiringArchive(List<Pass> passes, int firstRecentPass) {
    int firstNumber = Math.max(firstRecentPass, table.getDeletedBeforePass());
    List<Pass> recentPasses =
        passes.stream().filter(pass -> pass.getNumber() >= firstNumber).toList();
    return expiringArchive
        .writeChanges(firstNumber, Lists.transform(recentPasses, PassArchive::encodePass))
        .stored();
  }

  /** Writes both archives again, with what {@code mapper} returns for each pass. */
  ArchivePasses writeMappedArchives(UnaryOperator<Pass> mapper) {
    return createChange()
        .setFirstRecentPass(table.getFirstRecentPass())
        .setNewArchive(mapArchive(archive, mapper))
        .setNewExpiringArchive(mapArchive(expiringArchive, mapper))
        .build();
  }

  /** Starts a command that is rejected if the archived or redacted passes have changed since. */
  ArchivePasses.Builder createChange() {
    return ArchivePasses.newBuilder()
        .setTable(table.getTable().getName())
        .setTableId(table.getTable().getTableId())
        .setRedactionCount(table.getRedactionCount())
        .setOldArchive(table.getPassArchive())
        .setOldExpiringArchive(table.getExpiringPassArchive());
  }

  private static StoredArchive mapArchive(Archive source, UnaryOperator<Pass> mapper) {
    StoredArchive.Builder result = StoredArchive.newBuilder();
    for (StoredArchiveFile file : source.stored().getFilesList()) {
      result.mergeFrom(
          source.transformFile(
              file, record -> Optional.of(encodePass(mapper.apply(decodePass(record))))));
    }
    return result.build();
  }

  private Stream<Pass> mergeWithCatalog(Function<Archive, Iterator<ArchiveRecord>> reader) {
    var history = new PassHistory(table);
    List<Iterator<Pass>> sortedRuns =
        List.of(
            Iterators.transform(
                reader.apply(archive), record -> history.omitExpiredDetails(decodePass(record))),
            Iterators.transform(
                reader.apply(expiringArchive),
                record -> history.omitExpiredDetails(decodePass(record))),
            table.getPassesList().iterator());
    return Streams.stream(
            Iterators.mergeSorted(sortedRuns, Comparator.comparingInt(Pass::getNumber)))
        .filter(pass -> pass.getNumber() >= table.getDeletedBeforePass());
  }

  private static ArchiveRecord encodePass(Pass pass) {
    return ArchiveRecord.newBuilder()
        .setId(pass.getNumber())
        .setContent(pass.toByteString())
        .build();
  }

  private static Pass decodePass(ArchiveRecord record) {
    return Messages.parseMessage(Pass.parser(), record.getContent());
  }
}
