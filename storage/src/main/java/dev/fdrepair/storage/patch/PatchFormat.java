package dev.fdrepair.storage.patch;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.proto.StoredRewriteCause;
import dev.fdrepair.storage.proto.StoredVote;
import dev.fdrepair.storage.proto.StoredVotes;
import dev.fdrepair.storage.row.CellEffect;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a {@link CellRewrite} to and from one row of a patch segment. An instance writes, on one
 * thread.
 */
public final class PatchFormat {
  static final int OLD_VALUE_COLUMN = 0;
  public static final int NEW_VALUE_COLUMN = 1;
  static final int IDS_COLUMN = 2;
  static final int CAUSE_COLUMN = 3;
  static final int VOTES_COLUMN = 4;
  private static final int FIRST_KEY_COLUMN = 5;
  private static final int NULL_LENGTH = -1;
  static final List<RewriteReason> REASONS = List.of(RewriteReason.values());

  private record Cause(
      int column,
      int ruleIndex,
      RewriteReason reason,
      boolean clearsException,
      String decision,
      List<Integer> ruleIndexes,
      @Nullable List<Integer> exceptionDeterminants) {
    Value encodeCell() {
      return Messages.encodeCell(
          StoredRewriteCause.newBuilder()
              .setColumn(column)
              .setRuleIndex(ruleIndex)
              .setReason(REASONS.indexOf(reason))
              .setClearsException(clearsException)
              .setDecision(decision)
              .addAllRuleIndexes(ruleIndexes)
              .setSetsException(exceptionDeterminants != null)
              .addAllExceptionDeterminants(
                  Objects.requireNonNullElse(exceptionDeterminants, List.of()))
              .build());
    }
  }

  /** A cell of the ids column. In format version 1 it ends after the class id. */
  private record Ids(long classId, long decisionId, float confidence, long spreadEditTime) {
    private static final int DECISION_ID_OFFSET = 8;
    private static final int CONFIDENCE_OFFSET = 16;
    private static final int SPREAD_TIME_OFFSET = 20;

    static Ids readCell(Segment segment, int row) {
      ByteBuffer cell = ByteBuffer.wrap(segment.getRequiredValue(row, IDS_COLUMN).getBytes());
      long classId = cell.getLong(0);
      if (cell.limit() == DECISION_ID_OFFSET) {
        return new Ids(classId, classId, Float.NaN, 0);
      }
      long spreadEditTime =
          cell.limit() == SPREAD_TIME_OFFSET ? 0 : cell.getLong(SPREAD_TIME_OFFSET);
      return new Ids(
          classId,
          cell.getLong(DECISION_ID_OFFSET),
          cell.getFloat(CONFIDENCE_OFFSET),
          spreadEditTime);
    }
  }

  /** A cause contains no cell value, so a patch has few distinct ones. */
  private final Map<Cause, Value> cellsByCause = new HashMap<>();

  private final ByteBuffer idsCell = ByteBuffer.allocate(3 * Long.BYTES + Float.BYTES);

  static SegmentLayout createLayout(Schema schema) {
    int columnCount = FIRST_KEY_COLUMN + schema.keyColumns().size();
    return new SegmentLayout(
        columnCount, IntStream.range(FIRST_KEY_COLUMN, columnCount).boxed().toList());
  }

  void writeRewrite(CellRewrite rewrite, SegmentBuilder builder) {
    @Nullable Value[] cells = encodeCells(rewrite);
    for (int column = 0; column < cells.length; column++) {
      builder.getColumn(column).addValue(cells[column]);
    }
  }

  /** Returns each cell of the row after its length, for {@link #writeEncodedRow}. */
  byte[] encodeRow(CellRewrite rewrite) {
    @Nullable Value[] cells = encodeCells(rewrite);
    int byteCount = 0;
    for (Value cell : cells) {
      byteCount += Integer.BYTES + (cell == null ? 0 : cell.getLength());
    }
    ByteBuffer row = ByteBuffer.allocate(byteCount);
    for (Value cell : cells) {
      if (cell == null) {
        row.putInt(NULL_LENGTH);
      } else {
        row.putInt(cell.getLength()).put(cell.getBytes());
      }
    }
    return row.array();
  }

  /** Writes a result of {@link #encodeRow}, with {@code confidence} in place of its own. */
  void writeEncodedRow(ByteBuffer row, float confidence, SegmentBuilder builder) {
    for (int column = 0; row.hasRemaining(); column++) {
      int length = row.getInt();
      if (length == NULL_LENGTH) {
        builder.getColumn(column).addNull();
      } else if (column == IDS_COLUMN) {
        row.get(idsCell.array(), 0, length);
        idsCell.putFloat(Ids.CONFIDENCE_OFFSET, confidence);
        builder.getColumn(column).addBytes(idsCell.array(), 0, length);
      } else {
        builder.getColumn(column).addBytes(row.array(), row.arrayOffset() + row.position(), length);
        row.position(row.position() + length);
      }
    }
  }

  private @Nullable Value[] encodeCells(CellRewrite rewrite) {
    var cause =
        new Cause(
            rewrite.column(),
            rewrite.ruleIndex(),
            rewrite.reason(),
            rewrite.exception() == null && !rewrite.isLogged(),
            rewrite.explanation().decision(),
            rewrite.explanation().ruleIndexes(),
            rewrite.exception() == null ? null : rewrite.exception().determinantColumns());
    var cells = new @Nullable Value[FIRST_KEY_COLUMN + rewrite.key().size()];
    cells[OLD_VALUE_COLUMN] = rewrite.oldValue();
    cells[NEW_VALUE_COLUMN] = rewrite.newValue();
    idsCell
        .clear()
        .putLong(rewrite.classId())
        .putLong(rewrite.decisionId())
        .putFloat(rewrite.confidence());
    if (rewrite.spreadEditTime() != 0) {
      idsCell.putLong(rewrite.spreadEditTime());
    }
    cells[IDS_COLUMN] = Value.wrap(Arrays.copyOf(idsCell.array(), idsCell.position()));
    cells[CAUSE_COLUMN] = cellsByCause.computeIfAbsent(cause, Cause::encodeCell);
    cells[VOTES_COLUMN] = Messages.encodeCell(encodeVotes(rewrite));
    for (int i = 0; i < rewrite.key().size(); i++) {
      cells[FIRST_KEY_COLUMN + i] = rewrite.key().get(i);
    }
    return cells;
  }

  public static CellRewrite readRewrite(Segment segment, int row) {
    StoredRewriteCause cause = readCause(segment, row);
    StoredVotes votes = segment.parseCell(row, VOTES_COLUMN, StoredVotes.parser());
    Value oldValue = segment.getColumn(OLD_VALUE_COLUMN).getValue(row);
    Value newValue = readNewValue(segment, row);
    List<ValueCount> topValues =
        votes.getVotesList().stream().map(vote -> decodeVote(vote, oldValue, newValue)).toList();
    Ids ids = Ids.readCell(segment, row);
    return new CellRewrite(
        segment.getKey(row).values(),
        cause.getColumn(),
        oldValue,
        newValue,
        ids.classId(),
        cause.getRuleIndex(),
        decodeReason(cause),
        new Explanation(
            cause.getDecision(),
            List.copyOf(cause.getRuleIndexesList()),
            votes.getCellCount(),
            topValues),
        ids.decisionId(),
        ids.confidence(),
        ids.spreadEditTime(),
        decodeException(cause, ids));
  }

  public static long readDecisionId(Segment segment, int row) {
    return Ids.readCell(segment, row).decisionId();
  }

  /** Passes the decision id of each row from {@code start} to {@code end}, exclusive, in order. */
  public static void visitDecisionIds(Segment segment, int start, int end, LongConsumer visitor) {
    ColumnVector column = segment.getColumn(IDS_COLUMN);
    int[] codes = new int[end - start];
    column.gatherCodes(IntStream.range(start, end).toArray(), codes.length, codes);
    column.visitValues(
        codes,
        codes.length,
        (_, bytes, offset, length) ->
            visitor.accept(
                ByteBuffer.wrap(bytes)
                    .getLong(
                        offset + (length == Ids.DECISION_ID_OFFSET ? 0 : Ids.DECISION_ID_OFFSET))));
  }

  public static float readConfidence(Segment segment, int row) {
    return Ids.readCell(segment, row).confidence();
  }

  public static CellEffect readEffect(Segment segment, int row) {
    StoredRewriteCause cause = readCause(segment, row);
    Ids ids = Ids.readCell(segment, row);
    return new CellEffect(
        cause.getColumn(),
        readNewValue(segment, row),
        decodeReason(cause),
        ids.spreadEditTime(),
        decodeException(cause, ids),
        cause.getClearsException());
  }

  public static StoredRewriteCause readCause(Segment segment, int row) {
    return segment.parseCell(row, CAUSE_COLUMN, StoredRewriteCause.parser());
  }

  static @Nullable Value readNewValue(Segment segment, int row) {
    return segment.getColumn(NEW_VALUE_COLUMN).getValue(row);
  }

  public static RewriteReason decodeReason(StoredRewriteCause cause) {
    return REASONS.get(cause.getReason());
  }

  /** Refers to the old and the new value by a flag, so that most rewrites share their votes. */
  private static StoredVotes encodeVotes(CellRewrite rewrite) {
    StoredVotes.Builder votes =
        StoredVotes.newBuilder().setCellCount(rewrite.explanation().cellCount());
    for (ValueCount topValue : rewrite.explanation().topValues()) {
      StoredVote.Builder vote = StoredVote.newBuilder().setCount(topValue.count());
      Value value = topValue.value();
      if (Objects.equals(value, rewrite.oldValue())) {
        vote.setIsOldValue(true);
      } else if (Objects.equals(value, rewrite.newValue())) {
        vote.setIsNewValue(true);
      } else if (value != null) {
        vote.setLiteral(Messages.encodeValue(value));
      }
      votes.addVotes(vote);
    }
    return votes.build();
  }

  private static ValueCount decodeVote(
      StoredVote vote, @Nullable Value oldValue, @Nullable Value newValue) {
    Value value =
        switch (vote.getValueCase()) {
          case IS_OLD_VALUE -> oldValue;
          case IS_NEW_VALUE -> newValue;
          case LITERAL -> Messages.decodeValue(vote.getLiteral());
          case VALUE_NOT_SET -> null;
        };
    return new ValueCount(value, vote.getCount());
  }

  private static @Nullable ExemptionMark decodeException(StoredRewriteCause cause, Ids ids) {
    return cause.getSetsException()
        ? new ExemptionMark(ids.decisionId(), cause.getExceptionDeterminantsList())
        : null;
  }
}
