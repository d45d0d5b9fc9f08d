package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.TransactionOutcome;

/** What applying a command tells its proposer. */
public sealed interface CommandResult {
  CommandResult ACCEPTED = new Accepted();

  /** The step of an operation has taken effect, now or earlier. */
  record Accepted() implements CommandResult {}

  /** The write has been executed, now or earlier. */
  record Written(WriteResponse response) implements CommandResult {}

  /** The write was not executed, because the controller may have decided {@code operation}. */
  record DecisionRequired(OperationAttempt operation) implements CommandResult {}

  /**
   * The command was not executed, because of prepared transactions. It can be repeated after {@code
   * release}.
   */
  record Blocked(Blocker release) implements CommandResult {}

  /** The primary shard's final decision on a transaction. */
  record Decided(TransactionOutcome outcome) implements CommandResult {}

  /** The command has changed nothing. */
  record Rejected(ErrorCode code, String message) implements CommandResult {
    FdRepairException toException() {
      return new FdRepairException(code, message);
    }
  }
}
