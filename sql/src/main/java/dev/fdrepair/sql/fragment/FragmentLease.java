package dev.fdrepair.sql.fragment;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.sql.fragment.proto.FragmentRequest;
import java.util.concurrent.CompletableFuture;

/** Tells a fragment's node that its reader still exists, also while that is idle. Thread-safe. */
final class FragmentLease {
  private final FdRepairClient client;
  private final FragmentRequest request;
  private final CompletableFuture<Integer> node;
  private Scheduler.Timer timer = () -> {};
  private boolean isStopped;

  FragmentLease(FdRepairClient client, FragmentRequest request, CompletableFuture<Integer> node) {
    this.client = client;
    this.request = request;
    this.node = node;
  }

  synchronized void scheduleRenewal() {
    if (!isStopped) {
      timer =
          client
              .getEnvironment()
              .scheduler()
              .schedule(FragmentService.RENEWAL_INTERVAL, this::renewLease);
    }
  }

  synchronized void stopRenewing() {
    isStopped = true;
    timer.cancel();
  }

  /** It expects a response, because only a timeout makes the transport look for a relay. */
  private void renewLease() {
    var _ =
        node.thenCompose(nodeId ->
            client
                .getTransport()
                .call(
                    nodeId,
                    FragmentMethods.RENEW_LEASE,
                    request,
                    FragmentService.RENEWAL_INTERVAL));
    scheduleRenewal();
  }
}
