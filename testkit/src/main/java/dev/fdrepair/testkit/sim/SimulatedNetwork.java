package dev.fdrepair.testkit.sim;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Delivers messages between simulated processes with random delays, which also reorder them. */
public final class SimulatedNetwork {
  private static final long MIN_DELAY_NANOS = 50_000;

  /** The real transport closes a silent connection within this time. */
  private static final Duration MAX_LOSS_DETECTION_TIME = Duration.ofSeconds(11);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<Integer, SimulatedProcess> processes = new HashMap<>();
  private LinkFilter blockedLinks = (_, _) -> false;
  private Consumer<String> requestListener = _ -> {};
  private Function<String, Duration> requestDelays = _ -> Duration.ZERO;
  private Set<Integer> blockedPorts = Set.of();
  private double lossRate;
  private Duration maxDelay = Duration.ofMillis(1);

  /** Selects directed links by endpoint id. */
  @FunctionalInterface
  public interface LinkFilter {
    boolean matches(int sourceId, int targetId);
  }

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Loses every message on the matching links. Replaces the previous partition. */
  public void setPartition(LinkFilter links) {
    blockedLinks = links;
  }

  /** Partitions {@code endpointId} from all other endpoints, in both directions. */
  public void isolateEndpoint(int endpointId) {
    setPartition((sourceId, targetId) -> sourceId == endpointId || targetId == endpointId);
  }

  public void healPartition() {
    setPartition((_, _) -> false);
  }

  /** Loses the requests to {@code endpointIds}, but not the responses to their own requests. */
  public void setBlockedPorts(Set<Integer> endpointIds) {
    blockedPorts = endpointIds;
  }

  public void setLossRate(double probability) {
    lossRate = probability;
  }

  public void setMaxDelay(Duration delay) {
    maxDelay = delay;
  }

  /** Calls {@code listener} with the method name of every request that is sent. */
  public void setRequestListener(Consumer<String> listener) {
    requestListener = listener;
  }

  /** Holds each request back for the time that {@code delays} returns for its method name. */
  public void setRequestDelays(Function<String, Duration> delays) {
    requestDelays = delays;
  }

  /** Reports a request, and runs {@code transmission} after that request's extra delay. */
  void startRequest(String methodName, Runnable transmission) {
    requestListener.accept(methodName);
    Duration delay = requestDelays.apply(methodName);
    if (delay.isZero()) {
      transmission.run();
    } else {
      simulation.schedule(delay, transmission);
    }
  }

  void attachProcess(SimulatedProcess process) {
    SimulatedProcess previous = processes.put(process.getEndpointId(), process);
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException(
          "endpoint " + process.getEndpointId() + " already has a live process");
    }
  }

  /** Returns the transport that listens on {@code endpointId}, if any. */
  @Nullable SimulatedTransport findTransport(int endpointId) {
    SimulatedProcess process = processes.get(endpointId);
    return process == null || process.getTransport().isClosed() ? null : process.getTransport();
  }

  /** Like {@link #transmitMessage}, for a message to the port of {@code targetId}. */
  void transmitRequest(int sourceId, int targetId, Runnable deliveryAction, Runnable lossAction) {
    if (sourceId != targetId && blockedPorts.contains(targetId)) {
      simulation.schedule(MAX_LOSS_DETECTION_TIME, lossAction);
    } else {
      transmitMessage(sourceId, targetId, deliveryAction, lossAction);
    }
  }

  /** Runs {@code deliveryAction} after the network delay, or {@code lossAction} if it is lost. */
  void transmitMessage(int sourceId, int targetId, Runnable deliveryAction, Runnable lossAction) {
    if (sourceId == targetId) {
      simulation.scheduleNanos(MIN_DELAY_NANOS, deliveryAction);
    } else if (blockedLinks.matches(sourceId, targetId) || random.nextDouble() < lossRate) {
      simulation.scheduleNanos(random.nextLong(MAX_LOSS_DETECTION_TIME.toNanos()), lossAction);
    } else {
      simulation.scheduleNanos(
          MIN_DELAY_NANOS + random.nextLong(maxDelay.toNanos() + 1), deliveryAction);
    }
  }
}
