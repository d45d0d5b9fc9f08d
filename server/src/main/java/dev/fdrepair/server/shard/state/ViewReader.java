package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.shard.state.RetainedCuts.CutKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Maps each {@link ViewSelector} to the rows that it selects on one replica, and keeps the leases
 * of their cuts. No read of a view gets rows in another way, so none can bypass its cut. A method
 * that takes a table is called by a reader of {@link ShardReplica}. The others are thread-safe.
 */
public final class ViewReader {
  private final int shard;
  private final ShardStateMachine stateMachine;
  private final RetainedCuts cuts;

  /** See {@link ShardTable#multiRowWriteCount}. */
  public record Rows(TableSnapshot snapshot, long multiRowWriteCount) {}

  ViewReader(int shard, ShardStateMachine stateMachine) {
    this.shard = shard;
    this.stateMachine = stateMachine;
    this.cuts = stateMachine.getCuts();
  }

  /**
   * Returns the rows of {@code view}, of which the caller reads the first {@code columnCount}
   * columns.
   */
  public Rows openRows(ShardTable table, ViewSelector view, int columnCount) {
    return findEarlierRows(table, view, columnCount)
        .orElseGet(() -> new Rows(table.openSnapshot(view), table.multiRowWriteCount().get()));
  }

  /** Like {@link #openRows}, but returns nothing if those are the store's current rows. */
  public Optional<Rows> findEarlierRows(ShardTable table, ViewSelector view, int columnCount) {
    RetainedCuts.Rows cut = findCutRows(view).orElse(null);
    if (cut == null) {
      if (table.isLive(view)) {
        return Optional.empty();
      }
      boolean isImmutable = view.hasBeforeOperationId() || view.hasAfterOperationId();
      return Optional.of(
          new Rows(table.openSnapshot(view), isImmutable ? 0 : table.multiRowWriteCount().get()));
    }
    if (cut.version() != view.getVersion()) {
      // The version had ended before the write, so it still has the cut's rows.
      return Optional.of(new Rows(table.openSnapshot(view), cut.multiRowWriteCount()));
    }
    if (cut.snapshot().getColumnCount()
        < Math.min(columnCount, table.getSchema().getColumnCount())) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "the read must be repeated: it names the column \"%s\", which was added after it began"
              .formatted(
                  table
                      .getSchema()
                      .getColumnName(
                          Math.min(columnCount, table.getSchema().getColumnCount()) - 1)));
    }
    return Optional.of(new Rows(cut.snapshot(), cut.multiRowWriteCount()));
  }

  /** Returns the positions of the table's current rows, and retains their cut. */
  CutState openCut(ShardTable table, PositionRequest request) {
    long tableId = request.getView().getTableId();
    long readerId = getReaderId(request);
    CutKey transactionKey = getTransactionKey(tableId);
    var writeKey = new CutKey(tableId, cuts.getWritePosition(tableId), /* isRepeatable= */ true);
    boolean isRepeatable = request.getReaderId() != 0;
    cuts.releaseCuts(readerId);
    if (!cuts.renewCut(isRepeatable ? writeKey : transactionKey, readerId)
        || (request.getRetainsWrites() && !cuts.renewCut(writeKey, readerId))) {
      cuts.releaseCuts(readerId);
      throw new FdRepairException(
          ErrorCode.OVERLOADED,
          "shard %d retains earlier rows for too many open reads; close cursors and views"
              .formatted(shard));
    }
    // The positions of a split's children may continue directly after its prepare.
    long position =
        table.participant().isPaused()
            ? table.participant().getLatest().getPreparePosition()
            : stateMachine.getAppliedPosition();
    return CutState.newBuilder()
        .setPosition(position)
        .setTransactionPosition(transactionKey.position())
        .setWritePosition(writeKey.position())
        .setMissesTransaction(missesTransaction(table, request.getView()))
        .build();
  }

  /** Extends the lease of the cut of the request's view, if that has one. */
  void renewCut(PositionRequest request) {
    for (CutKey key : listCutKeys(request.getView())) {
      cuts.renewCut(key, getReaderId(request));
      cuts.pinCut(key);
    }
  }

  public void closeCut(PositionRequest request) {
    cuts.releaseCuts(getReaderId(request));
  }

  /** Whether a reader needs the rows that precede the table's next transaction. */
  boolean hasCurrentCut(long tableId) {
    return cuts.hasCut(getTransactionKey(tableId));
  }

  boolean isCut(ViewSelector view) {
    return view.containsTransactionPositions(shard) || view.containsWritePositions(shard);
  }

  /**
   * Returns the rows of the view's cut, or nothing if no write has followed it. It throws ABORTED,
   * because VERSION_EXPIRED would tell a reader of changes to give up its cursor.
   */
  Optional<RetainedCuts.Rows> findCutRows(ViewSelector view) {
    if (!isCut(view)) {
      return Optional.empty();
    }
    for (CutKey key : listCutKeys(view)) {
      if (key.isRepeatable()
          ? key.position() >= cuts.getWritePosition(key.tableId())
          : key.equals(getTransactionKey(key.tableId()))) {
        return Optional.empty();
      }
      Optional<RetainedCuts.Rows> rows = cuts.findRows(key);
      if (rows.isPresent()) {
        return rows;
      }
    }
    throw new FdRepairException(
        ErrorCode.ABORTED,
        "the read must be repeated: a shard has applied a write since it began, and no longer has the earlier rows");
  }

  /** Returns the cuts that can serve {@code view}, in order of preference. */
  private List<CutKey> listCutKeys(ViewSelector view) {
    return view.containsWritePositions(shard)
        ? streamCutKey(view, view.getWritePositionsMap(), /* isRepeatable= */ true).toList()
        : Stream.concat(
                streamCutKey(view, view.getPreferredWritePositionsMap(), /* isRepeatable= */ true),
                streamCutKey(view, view.getTransactionPositionsMap(), /* isRepeatable= */ false))
            .toList();
  }

  private Stream<CutKey> streamCutKey(
      ViewSelector view, Map<Integer, Long> positions, boolean isRepeatable) {
    Long position = positions.get(shard);
    return position == null
        ? Stream.empty()
        : Stream.of(new CutKey(view.getTableId(), position, isRepeatable));
  }

  /** See {@link CutState#getMissesTransaction}. The children of a split cannot be asked. */
  private boolean missesTransaction(ShardTable table, ViewSelector view) {
    long tableId = view.getTableId();
    return !table.isLive(view)
        && (table.participant().hasOtherShardCount(view.getShardCount())
            || !stateMachine.getState().getTransactions().listParts(tableId).isEmpty()
            || (getTransactionKey(tableId).position() != 0
                && cuts.getTransactionVersion(tableId) > view.getVersion()));
  }

  private CutKey getTransactionKey(long tableId) {
    return new CutKey(
        tableId,
        stateMachine.getState().getTransactions().getAppliedPosition(tableId),
        /* isRepeatable= */ false);
  }

  private static long getReaderId(PositionRequest request) {
    return request.getReaderId() != 0 ? request.getReaderId() : request.getLeaseId();
  }
}
