package dev.fdrepair.server.controller;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.controller.proto.RulesRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * All rules versions of one table: those in the catalog, and the older ones in archive files.
 * Methods block on files.
 */
public final class RulesArchive {
  private final PassHistory history;
  private final Archive archive;

  /** The archive and its streams are valid until {@code arena} is closed. */
  RulesArchive(Disk disk, ReplicatedFiles files, TableRecord table, Arena arena) {
    this.history = new PassHistory(table);
    this.archive =
        new Archive(
            new ControllerFiles(disk, files, arena, record -> decodeRules(record).getRequestId()),
            table.getRulesArchive());
  }

  /** Throws NOT_FOUND for a version that was never stored. Version 0 has no rules. */
  public RulesVersion getVersion(int version) {
    return archive
        .findRecord(version)
        .map(record -> decodeRules(record).getRules())
        .orElseGet(() -> history.getRulesVersion(version));
  }

  /** Lazily returns the rules under which any repair has committed, even a deleted one. */
  public Stream<RulesVersion> streamRepairedRules() {
    return Stream.concat(
        history.listRepairedRules().stream(),
        Streams.stream(archive.readRecords(0))
            .map(RulesArchive::decodeRules)
            .filter(RulesRecord::getHasRemovedRepair)
            .map(RulesRecord::getRules));
  }

  Optional<RulesRecord> findByRequest(long requestId) {
    return Stream.concat(
            history.table().getRulesList().stream(),
            Streams.stream(archive.findCandidates(new long[] {Hashes.mixBits(requestId)}, 0))
                .map(RulesArchive::decodeRules))
        .filter(record -> record.getRequestId() == requestId)
        .findFirst();
  }

  /** Writes the files of an archive that has {@code records} too. */
  StoredArchive writeArchive(List<RulesRecord> records) {
    return archive.writeChanges(0, Lists.transform(records, RulesArchive::encodeRules)).stored();
  }

  private static ArchiveRecord encodeRules(RulesRecord record) {
    return ArchiveRecord.newBuilder()
        .setId(record.getRules().getVersion())
        .setContent(record.toByteString())
        .build();
  }

  private static RulesRecord decodeRules(ArchiveRecord record) {
    return Messages.parseMessage(RulesRecord.parser(), record.getContent());
  }
}
