package dev.fdrepair.client.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.AbortLoadRequest;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.LoadHandle;
import dev.fdrepair.client.admin.proto.LoadMembership;
import dev.fdrepair.client.admin.proto.OperationStatus;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Method;
import java.security.SecureRandom;
import java.time.Duration;

/**
 * An open load, which holds its table's lock. The caller stages files on the shards under {@link
 * #getOperationId}, then commits. A timer renews the load's lease, so the controller aborts the
 * load if this process disappears. One task owns the object.
 */
public final class LoadOperation implements AutoCloseable {
  /** The time after the last renewal at which the controller aborts a load. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(15);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  private static final SecureRandom TOKEN_GENERATOR = new SecureRandom();

  private static final String CLOSE_REASON = "the client closed the load without committing it";

  private final AdminCalls calls;
  private final LoadHandle handle;
  private final OperationId id;
  private final TableDescriptor table;
  private final LoadMembership membership;
  private final boolean sharesCommit;
  private final long ticket;
  private volatile boolean isOpen = true;

  private LoadOperation(
      AdminCalls calls,
      OperationId id,
      long token,
      OperationStatus status,
      BeginLoadRequest request) {
    this.sharesCommit = request.getSharesCommit() && request.getRequiredVersion() == 0;
    this.ticket = request.getTicket();
    this.handle = LoadHandle.newBuilder().setOperationId(id.getId()).setLoadToken(token).build();
    this.calls = calls;
    this.id = id;
    this.table = status.getTable();
    this.membership = status.getMembership();
  }

  static LoadOperation begin(
      AdminCalls calls, Method<BeginLoadRequest, OperationId> method, BeginLoadRequest request) {
    long token = TOKEN_GENERATOR.nextLong();
    OperationId id = calls.callLeader(method, request.toBuilder().setLoadToken(token).build());
    OperationStatus status =
        calls.pollUntil(
            AdminMethods.AWAIT_LOAD_BEGIN, id, polled -> polled.getBegun() || polled.hasDecision());
    if (status.getIsExcluded()) {
      return begin(
          calls, method, request.toBuilder().setRequestId(calls.createRequestId()).build());
    }
    if (status.hasDecision()) {
      throw new FdRepairException(ErrorCode.ABORTED, status.getAbortReason());
    }
    var load = new LoadOperation(calls, id, token, status, request);
    load.scheduleRenewal();
    return load;
  }

  public long getOperationId() {
    return id.getId();
  }

  /** Returns the number with which an excluded load keeps its position among the waiting ones. */
  public long getTicket() {
    return ticket;
  }

  /** Returns the secret that the shards require for staging. */
  public long getLoadToken() {
    return handle.getLoadToken() ^ membership.getMaskedToken();
  }

  /** Returns the default instance unless the load has joined another one. */
  public LoadMembership getMembership() {
    return membership;
  }

  /** Whether other loads can join this one until its commit. */
  public boolean acceptsMembers() {
    return sharesCommit && membership.getFirstOperationId() == 0;
  }

  /** Ends the load, and returns whether it was aborted only because it had joined other loads. */
  public boolean isExcluded() {
    if (membership.getFirstOperationId() == 0) {
      return false;
    }
    endLoad(AbortLoadRequest.newBuilder().setReason(CLOSE_REASON));
    return calls
        .pollUntil(AdminMethods.AWAIT_OPERATION, id, OperationStatus::hasDecision)
        .getIsExcluded();
  }

  /**
   * Returns the table as it will be directly before the commit. Its version is 0 if the load
   * creates it.
   */
  public TableDescriptor getTable() {
    return table;
  }

  /**
   * Commits the files whose staging the shards have acknowledged, and returns the new table
   * version. Throws ABORTED if the load changed nothing, or OUTCOME_UNKNOWN if the controller is
   * unreachable.
   */
  @CanIgnoreReturnValue
  public TableDescriptor commit() {
    return commit(CommitLoadRequest.newBuilder());
  }

  /** Like {@link #commit()}, with the {@code record} for the table's load history. */
  @CanIgnoreReturnValue
  public TableDescriptor commit(LoadRecord record) {
    return commit(CommitLoadRequest.newBuilder().setRecord(record));
  }

  private TableDescriptor commit(CommitLoadRequest.Builder request) {
    isOpen = false;
    calls.changeState(
        AdminMethods.COMMIT_LOAD,
        request.setOperationId(id.getId()).setLoadToken(handle.getLoadToken()).build());
    return calls.awaitCommit(id);
  }

  /** Aborts the load, unless {@link #commit} or this method has already been called. */
  public void abort(String reason) {
    endLoad(AbortLoadRequest.newBuilder().setReason(reason).setIsFinal(true));
  }

  /** Like {@link #abort}, for a member that will begin again with its {@link #getTicket}. */
  public void leaveCommit() {
    endLoad(
        AbortLoadRequest.newBuilder()
            .setReason("the load has left the commit")
            .setIsExclusion(true));
  }

  private void endLoad(AbortLoadRequest.Builder request) {
    if (isOpen) {
      isOpen = false;
      calls.callLeader(
          AdminMethods.ABORT_LOAD,
          request.setOperationId(id.getId()).setLoadToken(handle.getLoadToken()).build());
    }
  }

  @Override
  public void close() {
    abort(CLOSE_REASON);
  }

  private void scheduleRenewal() {
    calls.environment().scheduler().schedule(RENEWAL_INTERVAL, this::renewLease);
  }

  private void renewLease() {
    if (isOpen) {
      // An expired lease is reported by the next staging call or by commit().
      Futures.onCompletion(
          calls.controller().callLeader(AdminMethods.RENEW_LOAD, handle),
          (_, _) -> scheduleRenewal());
    }
  }
}
