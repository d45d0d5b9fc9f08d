package dev.fdrepair.client.load;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.proto.UploadId;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps the nodes' state of one load, which needs no lock. The nodes discard that state if this
 * process disappears. One task owns the object.
 */
final class UploadLease implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(4);
  private static final Duration END_TIMEOUT = Duration.ofMillis(500);
  private static final SecureRandom ID_GENERATOR = new SecureRandom();

  private final NodeCalls calls;
  private final ControllerClient controller;
  private final UploadId id = UploadId.newBuilder().setId(ID_GENERATOR.nextLong()).build();
  private volatile boolean isOpen = true;

  UploadLease(NodeCalls calls, ControllerClient controller) {
    this.calls = calls;
    this.controller = controller;
    scheduleRenewal();
  }

  long getId() {
    return id.getId();
  }

  /** Has the nodes release what they have received and not staged. The id stays usable. */
  void discardRows() {
    List<CompletableFuture<Empty>> responses =
        streamNodeIds()
            .mapToObj(nodeId ->
                calls
                    .transport()
                    .call(nodeId, LoadMethods.END_UPLOAD, id, END_TIMEOUT)
                    .exceptionally(_ -> Empty.getDefaultInstance()))
            .toList();
    try {
      var _ = calls.awaitAll(responses);
    } catch (FdRepairException _) {
      // An interrupt ends only the wait. The thread keeps its interrupt status.
    }
  }

  /** Ends the lease of a committed load, whose rows the nodes need not release soon. */
  void closeWithoutWaiting() {
    isOpen = false;
    sendToAllNodes(LoadMethods.END_UPLOAD);
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      discardRows();
    }
  }

  private void scheduleRenewal() {
    calls
        .scheduler()
        .schedule(
            RENEWAL_INTERVAL,
            () -> {
              if (isOpen) {
                sendToAllNodes(LoadMethods.RENEW_UPLOAD);
                scheduleRenewal();
              }
            });
  }

  private void sendToAllNodes(Method<UploadId, Empty> method) {
    streamNodeIds().forEach(nodeId -> calls.transport().send(nodeId, method, id));
  }

  private IntStream streamNodeIds() {
    return controller.getShardMap().listNodes().stream().mapToInt(Integer::intValue);
  }
}
