package dev.fdrepair.client;

import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableClient;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.netty.NettyTransport;
import dev.fdrepair.rpc.relay.RelayingTransport;
import java.nio.file.Path;

/**
 * A connection to a cluster. One thread-safe instance serves a whole application.
 *
 * <pre>{@code
 * try (FdRepairClient client = FdRepairClient.connect(Path.of("cluster"), Role.WRITER)) {
 *   Table contacts = client.openTable("contacts");
 *   contacts.put(Key.of("17"), Map.of("city", "Boston"));
 *   Optional<Row> row = contacts.get(Key.of("17"));
 * }
 * }</pre>
 */
public final class FdRepairClient implements AutoCloseable {
  private final Environment environment;
  private final Transport transport;
  private final ControllerClient controller;
  private final AdminClient admin;
  private final TableClient tables;
  private final boolean ownsResources;

  private FdRepairClient(
      Environment environment,
      Transport transport,
      ControllerClient controller,
      boolean ownsResources) {
    this.environment = environment;
    this.transport = transport;
    this.controller = controller;
    this.admin = new AdminClient(environment, transport, controller);
    this.tables = new TableClient(environment, transport, controller, admin);
    this.ownsResources = ownsResources;
  }

  /**
   * Reads the addresses and the password of {@code role} from {@code clusterDirectory}. Sockets are
   * opened on demand.
   */
  public static FdRepairClient connect(Path clusterDirectory, Role role) {
    var directory = new ClusterDirectory(clusterDirectory);
    ClusterConfig config = directory.readConfig();
    Transport directTransport = NettyTransport.connect(directory, role);
    Environment environment = Environment.createReal();
    Transport transport =
        RelayingTransport.createForClient(
            environment.scheduler(), directTransport, role, config.getNodeCount());
    var controller = new ControllerClient(environment, transport, config);
    if (config.isResized()) {
      // The initial map would send most requests to nodes that have no replica any more.
      var _ = environment.scheduler().await(controller.refreshShardMap());
    }
    return new FdRepairClient(environment, transport, controller, true);
  }

  /** Returns a client on an environment and a transport that the caller owns and closes. */
  public static FdRepairClient create(
      Environment environment, Transport transport, ClusterConfig config) {
    return create(environment, transport, new ControllerClient(environment, transport, config));
  }

  /** Returns a client inside a node, which shares the node's shard map and leader hints. */
  public static FdRepairClient create(
      Environment environment, Transport transport, ControllerClient controller) {
    return new FdRepairClient(environment, transport, controller, false);
  }

  /** Returns a handle that is valid until the table is dropped, or throws TABLE_NOT_FOUND. */
  public Table openTable(String name) {
    TableDescriptor table = admin.getTable(name);
    var _ = environment.scheduler().await(tables.fetchNewGroups(table));
    return openTable(table);
  }

  /** Returns a handle of {@code table} without contacting the cluster. */
  public Table openTable(TableDescriptor table) {
    return tables.openTable(table);
  }

  /** Returns the client for cluster status, tables and rules. */
  public AdminClient getAdminClient() {
    return admin;
  }

  /** Returns the client for repair, undo, verify, check and schedules. */
  public PassClient getPassClient() {
    return admin.getPassClient();
  }

  /** Returns the client for atomic bulk loads. */
  public BulkLoader getLoader() {
    return new BulkLoader(environment, transport, controller);
  }

  /** Returns the client for backups and restores. */
  public BackupClient getBackupClient() {
    return new BackupClient(environment, controller);
  }

  /** Returns the client for the recovery from a permanent loss of nodes. */
  public RecoveryClient getRecoveryClient() {
    return new RecoveryClient(environment.scheduler(), transport, controller);
  }

  public ControllerClient getControllerClient() {
    return controller;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Releases the sockets and threads that {@link #connect} created. */
  @Override
  public void close() {
    if (ownsResources) {
      controller.getRouter().close();
      transport.close();
      environment.close();
    }
  }
}
