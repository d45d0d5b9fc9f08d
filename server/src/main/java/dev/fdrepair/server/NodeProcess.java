package dev.fdrepair.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.protobuf.BoolValue;
import com.google.protobuf.DoubleValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.netty.Credentials;
import dev.fdrepair.rpc.netty.Listeners;
import dev.fdrepair.rpc.netty.NettyTransport;
import dev.fdrepair.server.job.HeapMonitor;
import dev.fdrepair.server.membership.ClusterIdentity;
import dev.fdrepair.server.membership.InitialPlacementFile;
import dev.fdrepair.server.metrics.DataFileSizes;
import dev.fdrepair.server.metrics.HttpEndpoint;
import dev.fdrepair.server.metrics.Metrics;
import dev.fdrepair.server.metrics.WebPage;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.server.raft.log.OnlyReplicas;
import dev.fdrepair.server.warmup.WarmUp;
import dev.fdrepair.sql.wire.SqlServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on the operating system's threads, sockets and files. */
public final class NodeProcess implements AutoCloseable {
  private static final Duration TASK_EXIT_TIMEOUT = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

  /** A job sizes its temporary data for this fraction of the heap, and reserves its results too. */
  private static final int JOB_MEMORY_DIVISOR = 3;

  /** Closed in reverse order of addition. */
  private final Closer resources = Closer.create();

  private final Dispatcher dispatcher = new Dispatcher();
  private final Map<String, WebPage> pagesByPath = new ConcurrentHashMap<>();
  private @Nullable FdRepairClient client;
  private @Nullable CompletableFuture<FdRepairException> replacementError;

  private NodeProcess() {}

  /**
   * Starts node {@code nodeId}, and returns once it listens.
   *
   * @param trustDisk see {@link RaftOptions}
   */
  public static NodeProcess start(
      ClusterDirectory cluster, int nodeId, Path dataDirectory, boolean trustDisk) {
    var options =
        new NodeOptions(
            cluster.readConfig(),
            dataDirectory,
            new RaftOptions(nodeId, dataDirectory.resolve("groups"), trustDisk),
            Runtime.getRuntime().maxMemory() / JOB_MEMORY_DIVISOR,
            ProcessHandle.current().pid(),
            NodeOptions.DEFAULT_RECENT_PASS_COUNT);
    var process = new NodeProcess();
    try {
      process.startServices(cluster, options);
    } catch (IOException | RuntimeException failure) {
      process.close();
      throw FdRepairException.from(failure);
    }
    LOGGER.info("Node {} started with data directory {}", nodeId, dataDirectory);
    return process;
  }

  /** Returns the dispatcher, to which the embedding program may add handlers. */
  public Dispatcher getDispatcher() {
    return dispatcher;
  }

  /** Returns a client that shares the node's connections and its role. */
  public FdRepairClient getClient() {
    return requireNonNull(client);
  }

  /** Serves {@code page} on the node's HTTP port. */
  public void registerPage(String path, WebPage page) {
    pagesByPath.put(path, page);
  }

  /**
   * Blocks until the node is removed or another process has replaced it, and returns the error to
   * end with.
   */
  public FdRepairException awaitReplacement() {
    return requireNonNull(replacementError).join();
  }

  @Override
  public void close() {
    try {
      resources.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void startServices(ClusterDirectory cluster, NodeOptions options) throws IOException {
    DataDirectory.activateVersion(new FileSystemDisk(), options);
    if (!DataDirectory.isClaimed(new FileSystemDisk(), options)) {
      PeerVersionCheck.checkPeers(cluster, options.getNodeId(), options.config().listNodes());
    }
    MemoryBudget memory = MemoryBudget.createForProcess();
    var identity =
        new ClusterIdentity(
            new FileSystemDisk(), options.dataDirectory(), options.config(), options.raft());
    NettyTransport transport =
        NettyTransport.startNode(cluster, options.getNodeId(), dispatcher, memory, identity);
    resources.register(transport::close);
    lockDirectory(options.dataDirectory());
    InitialPlacementFile.checkPlacement(
        new FileSystemDisk(), options.dataDirectory(), options.config());
    if (identity.isOnlyNode()) {
      var disk = new FileSystemDisk();
      OnlyReplicas.prepareDirectories(
          disk,
          options.raft().directory(),
          options.config().shardCount(),
          disk.exists(DataDirectory.getIdentityFile(options)));
    }
    Environment environment = Environment.createReal().withMemory(memory);
    // An interrupted task can still finish a write, which must precede the directory's unlocking.
    resources.register(() -> environment.scheduler().awaitTermination(TASK_EXIT_TIMEOUT));
    resources.register(environment::close);
    // Peers must see a closed connection, and not the final errors of the interrupted tasks.
    resources.register(transport::close);
    long rowHashSecret =
        Hashing.hmacSha256(cluster.readPassword(Role.NODE).getBytes(UTF_8))
            .hashString("row hashes", UTF_8)
            .asLong();
    identity.startSaving(environment.scheduler());
    Node node = Node.start(environment, transport, dispatcher, options, rowHashSecret);
    resources.register(node::close);

    identity.setControllerClient(node.getControllerClient());
    transport.startStallMonitors(environment.scheduler());
    node.startDiskProbe();
    node.warmUpReads();
    Credentials credentials = transport.getCredentials();
    credentials.startReloading(environment.scheduler());
    node.reportCredentials(credentials);
    replacementError =
        node.getReplacementError()
            .applyToEither(identity.getSecondClusterError(), Function.identity());
    resources.register(HeapMonitor.start(node.getWorkers())::close);
    BooleanSupplier isWarmingUp =
        WarmUp.start(
            environment,
            options.dataDirectory(),
            options.jobMemoryBytes(),
            () -> node.getStatus().getState() == NodeStatus.State.UP,
            node::isBusy,
            node.getWorkers().getSlowdown()::recordEarlyPasses);
    node.setWarmUpDetector(isWarmingUp);
    client = node.createClient();

    var listeners =
        new Listeners(credentials, options.config().getNode(options.getNodeId()).address());
    resources.register(listeners::close);
    var metrics = new Metrics(client, node::getStatus);
    metrics.observeRowRequests(dispatcher);
    dispatcher.register(
        AdminMethods.GET_CPU_SECONDS, _ -> CompletableFuture.completedFuture(readCpuSeconds()));
    dispatcher.register(
        AdminMethods.IS_WARMING_UP,
        _ -> CompletableFuture.completedFuture(BoolValue.of(isWarmingUp.getAsBoolean())));
    dispatcher.register(
        AdminMethods.GET_DISK_USAGE,
        _ ->
            environment
                .scheduler()
                .startTask(
                    "disk-usage", () -> DataFileSizes.measureDirectory(options.dataDirectory())));
    HttpEndpoint.start(listeners, metrics, pagesByPath);
    resources.register(
        SqlServer.start(
                new SqlServer.Context(
                    options.raft().nodeId(), listeners, client, options.dataDirectory(), metrics),
                dispatcher)
            ::close);
    // Runs first, while the node still serves its clients.
    resources.register(node::drain);
  }

  private static DoubleValue readCpuSeconds() {
    return DoubleValue.of(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9);
  }

  /** The operating system releases the lock when the process ends, however it ends. */
  private void lockDirectory(Path dataDirectory) throws IOException {
    Path lockFile = Files.createDirectories(dataDirectory).resolve("lock");
    FileChannel channel =
        resources.register(
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (channel.tryLock() == null) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "another process uses the data directory " + dataDirectory);
    }
  }
}
