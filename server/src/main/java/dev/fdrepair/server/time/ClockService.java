package dev.fdrepair.server.time;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.time.proto.ClockReading;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link LogicalClock} in step with the others, and saves it. Each round exchanges
 * readings with the nodes that share a shard with this one, so that it works wherever a write does,
 * and with one controller replica, so that a time crosses any cluster in a few rounds.
 *
 * <p>The file {@code logical-time} holds the time and its bitwise complement, as 8 big-endian bytes
 * each.
 */
public final class ClockService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockService.class);
  private static final Method<ClockReading, ClockReading> EXCHANGE_READINGS =
      Method.of("time.exchange", Role.NODE, ClockReading.parser(), ClockReading.parser())
          .withTrafficClass(TrafficClass.BULK);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Clocks that are in step drift apart by less than a millisecond in this many ticks. */
  private static final int MAX_TICKS_PER_ROUND = 32;

  /** After a larger jump, the rounds start again at every tick. */
  private static final long MAX_DRIFT_MILLIS = 100;

  private final Environment environment;
  private final Transport transport;
  private final int nodeId;
  private final Supplier<ShardMap> shardMaps;
  private final Path file;
  private final Executor saveExecutor;
  private final LogicalClock clock;
  private volatile boolean hasExchanged;

  // Confined to the timer thread.
  private long lastOffset;
  private long lastSavedTime;
  private boolean wasProvisional = true;
  private int ticksPerRound = 1;
  private int ticksSinceRound;
  private int roundCount;

  public ClockService(
      Environment environment,
      Transport transport,
      int nodeId,
      Supplier<ShardMap> shardMaps,
      Path dataDirectory) {
    this.environment = environment;
    this.transport = transport;
    this.nodeId = nodeId;
    this.shardMaps = shardMaps;
    this.file = dataDirectory.resolve("logical-time");
    this.saveExecutor = environment.scheduler().createSerialExecutor("logical-time");
    this.clock =
        new LogicalClock(
            environment.scheduler()::getNanoTime, readSavedTime(environment.disk(), file));
    this.lastSavedTime = clock.getTime();
  }

  public LogicalClock getClock() {
    return clock;
  }

  /** Registers the handler, and runs rounds until the scheduler is closed. */
  public void start(Dispatcher dispatcher) {
    dispatcher.register(
        EXCHANGE_READINGS,
        reading -> {
          clock.observeReading(reading);
          return CompletableFuture.completedFuture(clock.getReading());
        });
    environment.scheduler().schedule(Duration.ZERO, this::runTick);
  }

  private void runTick() {
    environment.scheduler().schedule(TICK_INTERVAL, this::runTick);
    long offset = clock.getOffset();
    boolean isConfirmedNow = wasProvisional && !clock.getReading().getProvisional();
    wasProvisional &= !isConfirmedNow;
    if (!hasExchanged || isConfirmedNow || Math.abs(offset - lastOffset) > MAX_DRIFT_MILLIS) {
      ticksPerRound = 1;
    }
    lastOffset = offset;
    if (++ticksSinceRound >= ticksPerRound) {
      ticksSinceRound = 0;
      ticksPerRound = Math.min(2 * ticksPerRound, MAX_TICKS_PER_ROUND);
      selectPeers().forEach(this::exchangeReadings);
    }
    long time = clock.getTime();
    if (isConfirmedNow || time - lastSavedTime >= LogicalClock.SAVE_INTERVAL.toMillis()) {
      lastSavedTime = time;
      Futures.logFailure(
          "Saving the logical time",
          CompletableFuture.runAsync(() -> saveTime(time), saveExecutor));
    }
  }

  private Set<Integer> selectPeers() {
    ShardMap shardMap = shardMaps.get();
    List<Integer> controllerNodes = shardMap.getReplicas(ShardMap.CONTROLLER_GROUP);
    Set<Integer> peers = new TreeSet<>();
    peers.add(controllerNodes.get(Math.floorMod(nodeId + roundCount++, controllerNodes.size())));
    IntStream.range(0, shardMap.getShardCount())
        .mapToObj(shardMap::getReplicas)
        .filter(nodes -> nodes.contains(nodeId))
        .forEach(peers::addAll);
    peers.remove(nodeId);
    return peers;
  }

  private void exchangeReadings(int peer) {
    Futures.onCompletion(
        transport.call(peer, EXCHANGE_READINGS, clock.getReading(), CALL_TIMEOUT),
        (reading, _) -> {
          if (reading != null) {
            clock.observeReading(reading);
            hasExchanged = true;
          }
        });
  }

  private void saveTime(long time) {
    environment
        .disk()
        .writeFileAtomically(
            file, ByteBuffer.allocate(2 * Long.BYTES).putLong(time).putLong(~time).array());
  }

  /** A damaged file counts as absent, because the logs and the other nodes also have the time. */
  private static long readSavedTime(Disk disk, Path file) {
    if (!disk.exists(file)) {
      return 0;
    }
    try {
      ByteBuffer content = ByteBuffer.wrap(disk.readFile(file));
      if (content.remaining() == 2 * Long.BYTES
          && content.getLong(0) == ~content.getLong(Long.BYTES)) {
        return content.getLong(0);
      }
      LOGGER.warn("Ignoring the damaged file {}", file);
    } catch (FdRepairException failure) {
      LOGGER.warn("Ignoring the saved logical time: {}", failure.getMessage());
    }
    return 0;
  }
}
