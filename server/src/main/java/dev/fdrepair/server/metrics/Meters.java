package dev.fdrepair.server.metrics;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A node's Micrometer registry. Gauges are computed during a scrape. */
final class Meters {
  private static final List<Duration> BUCKET_BOUNDS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1_000, 3_000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toList();

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, Timer> timers = new ConcurrentHashMap<>();
  private final MultiGauge activeReplicas =
      MultiGauge.builder("fdrepair.replica.active")
          .description("1 if the replica votes and serves")
          .register(registry);
  private final MultiGauge leaderReplicas =
      MultiGauge.builder("fdrepair.replica.leader")
          .description("1 if the replica leads its group")
          .register(registry);
  private final Supplier<NodeStatus> statusSupplier;
  private final ClusterGauges clusterGauges;

  private record Series(String method, boolean isSuccess) {}

  Meters(ControllerQueries controller, Supplier<NodeStatus> statusSupplier) {
    this.statusSupplier = statusSupplier;
    this.clusterGauges = new ClusterGauges(controller, registry);
    new JvmMemoryMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new DiskSpaceMetrics(new File(statusSupplier.get().getDataDirectory())).bindTo(registry);
  }

  /** Thread-safe. */
  void recordRequest(String method, long durationNanos, boolean isSuccess) {
    timers
        .computeIfAbsent(new Series(method, isSuccess), this::createTimer)
        .record(durationNanos, TimeUnit.NANOSECONDS);
  }

  /** Blocks. One thread at a time may call it. */
  String formatMetrics() {
    List<ReplicaStatus> replicas = statusSupplier.get().getReplicasList();
    updateFlags(activeReplicas, replicas, ReplicaStatus::getActive);
    updateFlags(leaderReplicas, replicas, ReplicaStatus::getLeader);
    // If every node reported these, the controller's load would grow as the square of the node
    // count.
    clusterGauges.updateGauges(replicas.stream().anyMatch(Meters::isController));
    return registry.scrape();
  }

  private static void updateFlags(
      MultiGauge gauge, List<ReplicaStatus> replicas, Predicate<ReplicaStatus> flag) {
    gauge.register(
        replicas.stream()
            .map(replica ->
                MultiGauge.Row.of(
                    Tags.of(
                        "group",
                        isController(replica) ? "controller" : "shard-" + replica.getGroup()),
                    flag.test(replica) ? 1 : 0))
            .toList(),
        true);
  }

  private static boolean isController(ReplicaStatus replica) {
    return replica.getGroup() == ShardMap.CONTROLLER_GROUP;
  }

  private Timer createTimer(Series series) {
    return Timer.builder("fdrepair.request.latency")
        .description("Time from a request's arrival at this node to its response")
        .tags("method", series.method(), "outcome", series.isSuccess() ? "success" : "error")
        .serviceLevelObjectives(BUCKET_BOUNDS.toArray(Duration[]::new))
        .register(registry);
  }
}
