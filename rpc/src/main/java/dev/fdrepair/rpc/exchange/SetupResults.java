package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.JobSetup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The results of the reductions that precede a job's logical workers. A node that rejoins the job
 * gets them from another one. The job's task owns an instance until the workers start.
 */
final class SetupResults {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final List<ByteString> results = new ArrayList<>();
  private int usedCount;

  byte[] addResult(byte[] result) {
    results.add(UnsafeByteOperations.unsafeWrap(result));
    return result;
  }

  /** Returns the next result that the first of {@code nodes} to respond has. */
  byte[] takeResult(Transport transport, Mailbox mailbox, long exchangeId, List<Integer> nodes) {
    for (int index = 0; results.isEmpty() && index < nodes.size(); index++) {
      results.addAll(
          mailbox.awaitUnlessClosed(
              transport
                  .call(
                      nodes.get(index),
                      ExchangeService.GET_SETUP,
                      Int64Value.of(exchangeId),
                      CALL_TIMEOUT)
                  .thenApply(JobSetup::getResultsList)
                  .exceptionally(_ -> List.of())));
    }
    if (usedCount == results.size()) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "no node has the setup of the job");
    }
    return results.get(usedCount++).toByteArray();
  }

  JobSetup toMessage() {
    return JobSetup.newBuilder().addAllResults(results).build();
  }
}
