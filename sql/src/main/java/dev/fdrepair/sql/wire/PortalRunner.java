package dev.fdrepair.sql.wire;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.RequestObserver;
import dev.fdrepair.sql.copy.CopyEncoder;
import dev.fdrepair.sql.relation.BatchedRows;
import dev.fdrepair.sql.relation.EncodedBatch;
import dev.fdrepair.sql.relation.PlainRowEncoder;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Executes portals and sends their results. Runs on the session's thread. */
record PortalRunner(
    Session session, MessageQueue input, MessageWriter output, RequestObserver observer) {
  private static final String REQUEST_NAME = "sql.execute";

  void describePortal(Portal portal) {
    List<Field> fields = portal.describeResult(session);
    if (fields.isEmpty()) {
      output.writeMessage(Response.NO_DATA);
    } else {
      output.writeMessage(
          Response.ROW_DESCRIPTION,
          new RowEncoder(fields, portal.getResultFormats())::encodeDescription);
    }
  }

  /**
   * Leaves the description to {@link #runExtended} if the next message executes the portal, because
   * until then the cached schema may be that of a dropped table.
   */
  void describeNamedPortal(String name) {
    Portal portal = session.getPortals().getOrThrow(name);
    if (!input.peekMessage().executesPortal(name) || !portal.deferDescription()) {
      describePortal(portal);
    }
  }

  void runSimple(Portal portal, boolean isLastOfBatch) {
    runStatement(
        isLastOfBatch,
        /* canReportPartialBatch= */ true,
        () -> {
          Result result = executePortal(portal);
          if (result instanceof Result.Rows) {
            describePortal(portal);
          }
          sendPortalResult(portal, result, Long.MAX_VALUE);
        });
  }

  /**
   * Waits for the next message first. A client sends Sync or Flush before it expects a result.
   * After an error, pgjdbc reports all statements since its last Sync as failed.
   */
  void runExtended(Portal portal, long maxRowCount, boolean isJdbcClient) {
    runStatement(
        input.peekMessage().type() == Message.SYNC,
        /* canReportPartialBatch= */ !isJdbcClient,
        () -> {
          boolean needsDescription = portal.isDescriptionDeferred();
          Result result = executePortal(portal);
          if (needsDescription) {
            describePortal(portal);
          }
          sendPortalResult(portal, result, maxRowCount);
        });
  }

  private Result executePortal(Portal portal) {
    return portal.execute(
        session,
        (fields, rows) -> {
          var encoder = new RowEncoder(fields, portal.getResultFormats());
          for (List<@Nullable Value> row : rows) {
            row.forEach(PortalRunner::checkNoNul);
            MessageWriter.checkMessage(body -> encoder.encodeRow(row, body));
          }
        });
  }

  private void runStatement(
      boolean isLastOfBatch, boolean canReportPartialBatch, Runnable statement) {
    long startNanos = System.nanoTime();
    boolean isSuccess = false;
    try {
      session.getTransaction().beginStatement(isLastOfBatch, canReportPartialBatch);
      session
          .getCancellation()
          .runCancellably(
              statement,
              session.getTransaction().getSettings().getDuration(Setting.STATEMENT_TIMEOUT),
              session.getClient().getEnvironment().scheduler());
      isSuccess = true;
    } finally {
      observer.recordRequest(REQUEST_NAME, System.nanoTime() - startNanos, isSuccess);
    }
  }

  private void sendPortalResult(Portal portal, Result result, long maxRowCount) {
    try {
      sendResult(result, portal.getResultFormats(), maxRowCount);
    } catch (RuntimeException failure) {
      portal.markRowsAsLost(session);
      throw failure;
    }
  }

  private void sendResult(Result result, FormatCodes formats, long maxRowCount) {
    switch (result) {
      case Result.Completion(String tag) -> sendCompletion(tag);
      case Result.Rows rows -> {
        var encoder = new RowEncoder(rows.fields(), formats);
        long rowCount =
            sendRows(rows.stream(), maxRowCount, Response.DATA_ROW, encoder, encoder::encodeRow);
        if (rowCount == maxRowCount) {
          output.writeMessage(Response.PORTAL_SUSPENDED);
        } else {
          sendCompletion(rows.command() + " " + rowCount);
        }
      }
      case Result.CopyOut copy -> sendCopyData(copy);
      case Result.CopyIn copy -> {
        beginCopy(Response.COPY_IN, copy.columnCount());
        output.flush();
        sendCompletion("COPY " + copy.consumer().applyAsLong(new CopyChunks(input)));
      }
    }
  }

  private void sendCopyData(Result.CopyOut copy) {
    List<Field> fields = copy.rows().fields();
    var encoder =
        new CopyEncoder(
            copy.format(), SqlType.formatRow(fields.stream().map(Field::name).toArray()));
    beginCopy(Response.COPY_OUT, fields.size());
    if (copy.format().hasHeader()) {
      output.writeMessage(Response.COPY_DATA, encoder::encodeHeader);
    }
    long rowCount =
        sendRows(
            copy.rows().stream(), Long.MAX_VALUE, Response.COPY_DATA, encoder, encoder::encodeRow);
    output.writeMessage(Response.COPY_DONE);
    sendCompletion("COPY " + rowCount);
  }

  /** The overall format and the format of every column are 0, which is text. */
  private void beginCopy(Response response, int columnCount) {
    output.writeMessage(
        response,
        body -> body.writeByte(0).writeShort(columnCount).writeZero(Short.BYTES * columnCount));
  }

  private long sendRows(
      RowStream rows,
      long maxRowCount,
      Response response,
      PlainRowEncoder plainEncoder,
      BiConsumer<List<@Nullable Value>, ByteBuf> encoder) {
    long rowCount = 0;
    while (rowCount < maxRowCount && rows.iterator().hasNext()) {
      int plainCount = 0;
      if (rows.iterator() instanceof BatchedRows stored) {
        EncodedBatch batch = stored.encodeBatch((byte) response.getType(), plainEncoder);
        plainCount = output.writePlainRows(batch, stored.getRow(), maxRowCount - rowCount);
        stored.skipRows(plainCount);
        rowCount += plainCount;
      }
      if (plainCount == 0) {
        List<@Nullable Value> row = rows.iterator().next();
        row.forEach(PortalRunner::checkNoNul);
        output.writeMessage(response, body -> encoder.accept(row, body));
        rowCount++;
      }
    }
    return rowCount;
  }

  /** Files and the Java client can store a NUL byte, at which libpq would truncate the cell. */
  private static void checkNoNul(@Nullable Value cell) {
    if (cell != null && Bytes.contains(cell.getBytes(), (byte) 0)) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a selected cell has a NUL byte, which SQL text cannot contain; read it with `fdrepair get`, `fdrepair export` or the Java client");
    }
  }

  private void sendCompletion(String tag) {
    if (tag.isEmpty()) {
      output.writeMessage(Response.EMPTY_QUERY);
    } else {
      output.writeMessage(Response.COMMAND_COMPLETE, body -> MessageWriter.writeString(body, tag));
    }
  }
}
