package dev.fdrepair.client.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.CreateTableRequest;
import dev.fdrepair.client.admin.proto.DropTableRequest;
import dev.fdrepair.client.admin.proto.GetRulesRequest;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.PurgeRowRequest;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.admin.proto.SetRulesRequest;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.IndexRequest;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadHistoryRequest;
import dev.fdrepair.client.load.proto.LoadPolicyRequest;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.rpc.CertificateErrors;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Cluster status, tables, rules and loads. Methods block and throw FdRepairException. A request
 * that needs a table's lock waits up to a minute for it, then fails with TABLE_LOCKED. Thread-safe.
 */
public final class AdminClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;
  private final AdminCalls calls;

  public AdminClient(Environment environment, Transport transport, ControllerClient controller) {
    this(
        transport,
        new AdminCalls(
            environment,
            controller,
            ExpectedTable.ANY,
            ControllerClient.DEFAULT_TIMEOUT,
            () -> false));
  }

  private AdminClient(Transport transport, AdminCalls calls) {
    this.scheduler = calls.environment().scheduler();
    this.transport = transport;
    this.controller = calls.controller();
    this.calls = calls;
  }

  /** Returns a client that changes only {@code table}, and reads only its rules and passes. */
  public AdminClient withExpectedTable(ExpectedTable table) {
    return new AdminClient(transport, calls.withExpectedTable(table));
  }

  /**
   * Returns a client whose requests wait for a lock, at their position in its queue, for another
   * minute whenever {@code extendsWait} returns true.
   */
  public AdminClient withLockWait(BooleanSupplier extendsWait) {
    return new AdminClient(transport, calls.withLockWait(extendsWait));
  }

  /** Returns the client for repair, undo, verify, check and schedules. */
  public PassClient getPassClient() {
    return new PassClient(calls);
  }

  /**
   * Returns the controller's view. If the controller is unavailable, asks each node instead, and
   * throws UNAVAILABLE if none answers and one has an untrusted certificate.
   */
  public ClusterStatus getClusterStatus() {
    try {
      return scheduler.await(
          controller.callLeader(
              AdminMethods.GET_CLUSTER_STATUS, Empty.getDefaultInstance(), STATUS_TIMEOUT));
    } catch (FdRepairException failure) {
      if (!failure.getCode().isRetryable()) {
        throw failure;
      }
      return collectNodeStatuses();
    }
  }

  /** Returns the tables in order of name. */
  public List<TableDescriptor> listTables() {
    return calls
        .callLeader(ControllerMethods.LIST_TABLES, Empty.getDefaultInstance())
        .getTablesList();
  }

  /** Returns the table, or throws TABLE_NOT_FOUND. */
  public TableDescriptor getTable(String table) {
    return scheduler.await(controller.getTable(AdminCalls.checkTableName(table)));
  }

  public Optional<TableDescriptor> findTable(String table) {
    return listTables().stream().filter(candidate -> candidate.getName().equals(table)).findFirst();
  }

  /** Creates an empty table, or throws TABLE_EXISTS. */
  @CanIgnoreReturnValue
  public TableDescriptor createTable(String table, Schema schema) {
    var request =
        CreateTableRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(AdminCalls.checkTableName(table))
            .setSchema(encodeSchema(schema));
    return calls.awaitCommit(
        calls.changeStateOnce(
            AdminMethods.CREATE_TABLE, position -> request.setKnownPosition(position).build()));
  }

  /** Deletes the table with its rules, passes and rewrite logs. */
  public void dropTable(String table) {
    var request =
        DropTableRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(table)
            .setTableId(calls.fetchTableId(table))
            .setRequiredVersion(calls.expectedTable().version());
    calls.awaitCommit(calls.changeState(AdminMethods.DROP_TABLE, request.build()));
  }

  /**
   * Deletes the row with the cells {@code key}, if it exists, and removes its values from the
   * histories, snapshots and logs. The nodes delete the replaced files within five minutes. Returns
   * false, and changes nothing, if the table has no data of that key.
   */
  @CanIgnoreReturnValue
  public boolean purgeRow(String table, List<Value> key) {
    var request =
        PurgeRowRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(table)
            .setTableId(calls.fetchTableId(table));
    key.forEach(cell -> request.addKey(ByteString.copyFrom(cell.getBytes())));
    try {
      calls.awaitCommit(calls.changeState(AdminMethods.PURGE_ROW, request.build()));
      return true;
    } catch (FdRepairException failure) {
      if (AdminMethods.UNKNOWN_KEY_REASON.equals(failure.getMessage())) {
        return false;
      }
      throw failure;
    }
  }

  /**
   * Like {@link #createIndex(String, String, String)}, and returns the name {@code
   * TABLE_COLUMN_idx}.
   */
  @CanIgnoreReturnValue
  public String createIndex(String table, String column) {
    String name = table + "_" + column + "_idx";
    createIndex(table, column, name);
    return name;
  }

  /**
   * Has {@code column} indexed for equality filters, unless the index exists. The nodes build it in
   * the background. The columns of rules are indexed without this.
   */
  public void createIndex(String table, String column, String name) {
    setIndex(
        createIndexRequest(table, name)
            .setColumn(UnicodeText.checkEncodable(column, "the column name")));
  }

  /**
   * Like {@link #createIndex(String, String, String)}, but throws TABLE_EXISTS if any table has an
   * index {@code name}.
   */
  public void createIndexWithUnusedName(String table, String column, String name) {
    setIndex(
        createIndexRequest(table, name)
            .setColumn(UnicodeText.checkEncodable(column, "the column name"))
            .setRequiresUnusedName(true));
  }

  /** Removes the index, if it exists. {@link #getTable} lists a table's indexes. */
  public void dropIndex(String table, String name) {
    setIndex(createIndexRequest(table, name));
  }

  /** Locks an existing table for a load, and returns once every shard accepts staged files. */
  public LoadOperation beginLoad(String table) {
    return beginLoad(table, List.of());
  }

  /**
   * Like {@link #beginLoad(String)}, but the commit also appends those of {@code addedColumns} that
   * the table lacks. That needs the admin role.
   */
  public LoadOperation beginLoad(String table, List<String> addedColumns) {
    return beginLoad(table, addedColumns, /* ticket= */ 0);
  }

  /** {@code ticket} is 0, or {@link LoadOperation#getTicket} after an exclusion. */
  public LoadOperation beginLoad(String table, List<String> addedColumns, long ticket) {
    addedColumns.forEach(name -> UnicodeText.checkEncodable(name, "a column name"));
    BeginLoadRequest request =
        createLoadRequest(table, ticket)
            .setTableId(calls.fetchTableId(table))
            .setRequiredVersion(calls.expectedTable().version())
            .addAllAddedColumns(addedColumns)
            .build();
    return LoadOperation.begin(
        calls,
        addedColumns.isEmpty() ? AdminMethods.BEGIN_LOAD : AdminMethods.BEGIN_FIRST_LOAD,
        request);
  }

  /**
   * Like {@link #beginLoad(String)}, but the load may share the lock and the commit of other such
   * loads, whose {@code loadId} differs or is empty. It can then be {@linkplain
   * LoadOperation#isExcluded excluded} through no fault of its own.
   */
  public LoadOperation beginSharedLoad(String table, String loadId) {
    return beginSharedLoad(table, loadId, /* ticket= */ 0);
  }

  /** {@code ticket} is 0, or {@link LoadOperation#getTicket} after an exclusion. */
  public LoadOperation beginSharedLoad(String table, String loadId, long ticket) {
    return LoadOperation.begin(
        calls,
        AdminMethods.BEGIN_LOAD,
        createLoadRequest(table, ticket)
            .setTableId(calls.fetchTableId(table))
            .setRequiredVersion(calls.expectedTable().version())
            .setSharesCommit(true)
            .setLoadId(loadId)
            .build());
  }

  /**
   * Appends {@code columns}, which are NULL in all rows, without rewriting the table. Throws
   * INVALID_INPUT if the table has one of the names, in any letter case. Handles that were opened
   * earlier do not have the columns.
   */
  @CanIgnoreReturnValue
  public TableDescriptor addColumns(String table, List<String> columns) {
    List<String> names = new ArrayList<>(getTable(table).getSchema().getColumnNamesList());
    for (String column : columns) {
      if (column.isBlank() || !new ColumnMatcher(names).findMatches(column).isEmpty()) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            column.isBlank()
                ? "a new column needs a name"
                : "the table already has the column \"" + column + "\"");
      }
      names.add(column);
    }
    try (LoadOperation operation = beginLoad(table, columns)) {
      // Another client may have added a column in another spelling before this one got the lock.
      if (!operation.getTable().getSchema().getColumnNamesList().containsAll(columns)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "the table already has one of the columns " + columns);
      }
      return operation.commit();
    }
  }

  /**
   * Like {@link #beginLoad}, but creates the table with {@code schema} if it does not exist. A new
   * table becomes visible only if the load commits.
   */
  public LoadOperation beginFirstLoad(String table, Schema schema) {
    BeginLoadRequest request =
        createLoadRequest(table, /* ticket= */ 0).setSchema(encodeSchema(schema)).build();
    return LoadOperation.begin(calls, AdminMethods.BEGIN_FIRST_LOAD, request);
  }

  /** Returns the table's latest loads, and whether it allows near duplicates. */
  public LoadHistory getLoadHistory(String table) {
    return calls.callLeader(AdminMethods.GET_LOAD_HISTORY, createHistoryRequest(table).build());
  }

  /**
   * Like {@link #getLoadHistory(String)}, with only the load of {@code loadId}, if there is one.
   */
  public LoadHistory getLoadHistory(String table, String loadId) {
    return calls.callLeader(
        AdminMethods.GET_LOAD_HISTORY, createHistoryRequest(table).setLoadId(loadId).build());
  }

  /** Sets whether loads may insert near duplicates of stored rows. By default they may not. */
  public void setNearDuplicatesAllowed(String table, boolean isAllowed) {
    var request =
        LoadPolicyRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(table)
            .setTableId(calls.fetchTableId(table))
            .setAllowsNearDuplicates(isAllowed);
    calls.changeStateOnce(
        AdminMethods.SET_LOAD_POLICY, position -> request.setKnownPosition(position).build());
  }

  /**
   * Validates {@code text} and, unless it is the current text, stores it as a new rules version. A
   * change of any statement turns the schedule off.
   */
  @CanIgnoreReturnValue
  public SetRulesResponse setRules(String table, String text) {
    var request =
        SetRulesRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(table)
            .setTableId(calls.fetchTableId(table))
            .setText(UnicodeText.checkEncodable(text, "the text of the rules"));
    return calls.changeStateOnce(
        AdminMethods.SET_RULES, position -> request.setKnownPosition(position).build());
  }

  /** Returns the current rules, or version 0 with empty text if there are none. */
  public RulesVersion getRules(String table) {
    return getRules(table, 0);
  }

  /** Returns the rules that pass number {@code pass} used, or the current rules if it is 0. */
  public RulesVersion getRules(String table, int pass) {
    return calls.callLeader(
        AdminMethods.GET_RULES, createRulesRequest(table).setPass(pass).build());
  }

  /** Returns the parsed rules {@code version} of {@code table}, or the current ones if it is 0. */
  public List<Rule> readRules(TableDescriptor table, int version) {
    RulesVersion rules =
        withExpectedTable(ExpectedTable.of(table)).getRulesVersion(table.getName(), version);
    return rules.getVersion() == 0
        ? List.of()
        : RulesParser.parseRules(
                "rules version " + rules.getVersion(),
                rules.getText(),
                Schemas.fromMessage(table.getSchema()))
            .rules();
  }

  public RulesVersion getRulesVersion(String table, int version) {
    return calls.callLeader(
        AdminMethods.GET_RULES, createRulesRequest(table).setVersion(version).build());
  }

  private void setIndex(IndexRequest.Builder request) {
    calls.changeStateOnce(
        AdminMethods.SET_INDEX, position -> request.setKnownPosition(position).build());
  }

  private IndexRequest.Builder createIndexRequest(String table, String name) {
    return IndexRequest.newBuilder()
        .setRequestId(calls.createRequestId())
        .setTable(table)
        .setTableId(calls.fetchTableId(table))
        .setName(UnicodeText.checkEncodable(name, "the index name"));
  }

  private BeginLoadRequest.Builder createLoadRequest(String table, long ticket) {
    long requestId = calls.createRequestId();
    return BeginLoadRequest.newBuilder()
        .setRequestId(requestId)
        .setTicket(ticket != 0 ? ticket : requestId)
        .setTable(AdminCalls.checkTableName(table));
  }

  private LoadHistoryRequest.Builder createHistoryRequest(String table) {
    return LoadHistoryRequest.newBuilder()
        .setTable(AdminCalls.checkTableName(table))
        .setTableId(calls.expectedTable().tableId());
  }

  private GetRulesRequest.Builder createRulesRequest(String table) {
    return GetRulesRequest.newBuilder()
        .setTable(AdminCalls.checkTableName(table))
        .setTableId(calls.expectedTable().tableId());
  }

  private static TableSchema encodeSchema(Schema schema) {
    schema.columnNames().forEach(name -> UnicodeText.checkEncodable(name, "a column name"));
    return Schemas.toMessage(schema);
  }

  private ClusterStatus collectNodeStatuses() {
    ShardMap shardMap = controller.getShardMap();
    List<Integer> nodeIds = shardMap.listNodes();
    List<CompletableFuture<NodeStatus>> statuses =
        nodeIds.stream().map(this::fetchNodeStatus).toList();
    List<NodeStatus> nodes =
        IntStream.range(0, statuses.size())
            .mapToObj(index ->
                statuses
                    .get(index)
                    .exceptionally(_ -> ClusterStatuses.createDownStatus(nodeIds.get(index))))
            .map(scheduler::await)
            .toList();
    if (statuses.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
      for (CompletableFuture<NodeStatus> status : statuses) {
        if (!status.isCancelled() && CertificateErrors.isCertificateError(status.exceptionNow())) {
          throw FdRepairException.from(status.exceptionNow());
        }
      }
    }
    return ClusterStatuses.assembleStatus(shardMap, nodes);
  }

  private CompletableFuture<NodeStatus> fetchNodeStatus(int nodeId) {
    return transport.call(
        nodeId, AdminMethods.GET_NODE_STATUS, Empty.getDefaultInstance(), STATUS_TIMEOUT);
  }
}
