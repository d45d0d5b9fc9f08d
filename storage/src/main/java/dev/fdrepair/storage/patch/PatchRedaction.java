package dev.fdrepair.storage.patch;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.proto.StoredRewriteCause;
import dev.fdrepair.storage.proto.StoredVoteOrBuilder;
import dev.fdrepair.storage.proto.StoredVotes;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A patch without the values of a purged row. Every entry keeps its number, so the superseded flags
 * stay valid. The row's own entries have no effect on a table that lacks the row.
 *
 * @param isUnapplied selects the entries of a dry run, and the superseded ones. Their rows have
 *     never had their new values, so those are redacted too.
 */
public record PatchRedaction(
    TableFiles files, Patch patch, RowPurge purge, IntPredicate isUnapplied) {
  /** Whether the redacted patch differs from the original. */
  public boolean isNeeded() {
    if (purge.key() != null && !patch.findEntries(PrimaryKey.of(purge.key())).isEmpty()) {
      return true;
    }
    return IntStream.range(0, patch.getEntryCount()).anyMatch(this::hasUniqueValue)
        || IntStream.range(0, patch.decisionBlocks().getBlockCount())
            .mapToObj(patch.decisionBlocks()::readBlock)
            .anyMatch(block -> !Arrays.equals(block, purge.decisionRedactor().apply(block)));
  }

  /** Appends the redacted patch to {@code file}, and returns its metadata. */
  public SegmentFileMetadata writePatch(FramedFile.Writer file) {
    SegmentFileMetadata.Builder metadata = SegmentFileMetadata.newBuilder();
    int index = 0;
    for (Segment segment : patch.segments()) {
      var builder = new SegmentBuilder(segment.getLayout(), files.getLimits().otherSegments());
      for (int row = 0; row < segment.getRowCount(); row++) {
        List<@Nullable Value> cells = redactEntry(segment, row, index++);
        for (int column = 0; column < cells.size(); column++) {
          builder.getColumn(column).addValue(cells.get(column));
        }
      }
      metadata.mergeFrom(builder.writeSegment(file, Compression.NONE));
    }
    int blockCount = patch.decisionBlocks().getBlockCount();
    for (int block = 0; block < blockCount; block++) {
      file.appendSection(
          MemorySegment.ofArray(
              purge.decisionRedactor().apply(patch.decisionBlocks().readBlock(block))));
    }
    return metadata.setTrailingSectionCount(blockCount).build();
  }

  private List<@Nullable Value> redactEntry(Segment segment, int row, int index) {
    List<@Nullable Value> cells = new ArrayList<>();
    for (int column = 0; column < segment.getLayout().columnCount(); column++) {
      cells.add(segment.getColumn(column).getValue(row));
    }
    StoredVotes.Builder votes = readVotes(segment, row).toBuilder();
    votes.getVotesBuilderList().stream()
        .filter(vote -> isUniqueVote(segment, row, vote))
        .forEach(vote -> vote.setLiteral(Messages.encodeValue(RowPurge.REDACTED_VALUE)));
    cells.set(PatchFormat.VOTES_COLUMN, Messages.encodeCell(votes.build()));
    if (!segment.getKey(row).values().equals(purge.key())) {
      if (proposesUniqueValue(segment, row, index)) {
        cells.set(PatchFormat.NEW_VALUE_COLUMN, RowPurge.REDACTED_VALUE);
      }
      return cells;
    }
    boolean isLogged =
        !Objects.equals(
            cells.get(PatchFormat.OLD_VALUE_COLUMN), cells.get(PatchFormat.NEW_VALUE_COLUMN));
    cells.set(PatchFormat.OLD_VALUE_COLUMN, isLogged ? RowPurge.REDACTED_OLD_VALUE : null);
    cells.set(PatchFormat.NEW_VALUE_COLUMN, isLogged ? RowPurge.REDACTED_NEW_VALUE : null);
    // The ids and the votes would lead from the key to values that other rows have too.
    cells.set(PatchFormat.IDS_COLUMN, Value.wrap(new byte[Long.BYTES]));
    cells.set(PatchFormat.VOTES_COLUMN, Messages.encodeCell(StoredVotes.getDefaultInstance()));
    StoredRewriteCause cause = PatchFormat.readCause(segment, row);
    // Such an entry would insert the row again.
    if (PatchFormat.decodeReason(cause) == RewriteReason.UNDO_DELETE) {
      cells.set(
          PatchFormat.CAUSE_COLUMN,
          Messages.encodeCell(
              cause.toBuilder()
                  .setReason(PatchFormat.REASONS.indexOf(RewriteReason.UNDO_UPDATE))
                  .build()));
    }
    return cells;
  }

  private boolean hasUniqueValue(int index) {
    Patch.Entry entry = patch.getEntry(index);
    return proposesUniqueValue(entry.segment(), entry.row(), index)
        || readVotes(entry.segment(), entry.row()).getVotesList().stream()
            .anyMatch(vote -> isUniqueVote(entry.segment(), entry.row(), vote));
  }

  /** It tests the value first, because {@code isUnapplied} may have to derive all flags. */
  private boolean proposesUniqueValue(Segment segment, int row, int index) {
    Value newValue = PatchFormat.readNewValue(segment, row);
    return newValue != null
        && purge
            .uniqueValues()
            .containsCell(PatchFormat.readCause(segment, row).getColumn(), newValue)
        && !newValue.equals(segment.getColumn(PatchFormat.OLD_VALUE_COLUMN).getValue(row))
        && isUnapplied.test(index);
  }

  /** The rewrite of a determinant has the votes of its rule's dependent. */
  private boolean isUniqueVote(Segment segment, int row, StoredVoteOrBuilder vote) {
    if (!vote.hasLiteral()) {
      return false;
    }
    Value value = Messages.decodeValue(vote.getLiteral());
    StoredRewriteCause cause = PatchFormat.readCause(segment, row);
    return purge.uniqueValues().containsCell(cause.getColumn(), value)
        || cause.getRuleIndexesList().stream()
            .anyMatch(rule -> purge.uniqueValues().containsDependent(rule, value));
  }

  private static StoredVotes readVotes(Segment segment, int row) {
    return segment.parseCell(row, PatchFormat.VOTES_COLUMN, StoredVotes.parser());
  }
}
