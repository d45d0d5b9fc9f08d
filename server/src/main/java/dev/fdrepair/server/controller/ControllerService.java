package dev.fdrepair.server.controller;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.GetRulesRequest;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.admin.proto.SetRulesRequest;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.IndexRequest;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableList;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.controller.proto.VersionPin;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.Heartbeat;
import dev.fdrepair.server.controller.proto.HeartbeatResponse;
import dev.fdrepair.server.controller.proto.RulesChange;
import dev.fdrepair.server.controller.proto.RulesRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the requests that involve no shard: catalog reads, pins, heartbeats and rule changes. */
public final class ControllerService {
  /** The file name that a parse error shows for rules that arrive as text. */
  public static final String RULES_SOURCE_NAME = "rules";

  private final Scheduler scheduler;
  private final Controller controller;
  private final Transport transport;

  public ControllerService(Scheduler scheduler, Transport transport, Controller controller) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.controller = controller;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(HeartbeatSender.HEARTBEAT, this::recordHeartbeat);
    dispatcher.register(ControllerMethods.RENEW_PIN, this::renewPin);
    dispatcher.register(
        ControllerMethods.GET_CATALOG_POSITION,
        _ -> queryCatalog(catalog -> Int64Value.of(catalog.state().getPosition())));
    dispatcher.register(AdminMethods.SET_RULES, this::setRules);
    dispatcher.register(AdminMethods.SET_INDEX, this::setIndex);
    dispatcher.register(
        AdminMethods.SET_LOAD_POLICY,
        request ->
            controller
                .executeCommand(CatalogCommand.newBuilder().setSetLoadPolicy(request))
                .thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        AdminMethods.GET_LOAD_HISTORY,
        request -> queryCatalog(catalog -> LoadTransitions.readHistory(catalog, request)));
    dispatcher.register(
        ControllerMethods.LIST_TABLES, _ -> queryCatalog(ControllerService::listTables));
    dispatcher.register(ControllerMethods.PIN_VERSION, name -> queryCatalog(_ -> pinVersion(name)));
    dispatcher.register(
        AdminMethods.GET_CLUSTER_STATUS,
        _ -> controller.readCatalog().thenCompose(_ -> getClusterStatus()));
    dispatcher.register(
        ControllerMethods.GET_TABLE,
        name -> queryCatalog(catalog -> catalog.getTable(name.getName()).getTable()));
    dispatcher.register(
        ControllerMethods.GET_DECISION,
        id -> queryCatalog(catalog -> catalog.getOperation(id.getId()).getDecision()));
    dispatcher.register(AdminMethods.GET_RULES, this::getRules);
  }

  private <R> CompletableFuture<R> queryCatalog(Function<Catalog, R> query) {
    return controller.readCatalog().thenApply(query);
  }

  private CompletableFuture<HeartbeatResponse> recordHeartbeat(Heartbeat heartbeat) {
    NodeLiveness liveness = controller.getLeadership().getLiveness();
    liveness.receiveHeartbeat(transport, heartbeat.getStatus());
    Catalog catalog = controller.getLocalCatalog();
    ShardMapChanges changes = catalog.state().getShardMap();
    boolean isNewer = changes.getEpoch() > heartbeat.getShardMapEpoch();
    return CompletableFuture.completedFuture(
        HeartbeatResponse.newBuilder()
            .setShardMap(isNewer ? changes : ShardMapChanges.getDefaultInstance())
            .setHasSlowDisk(liveness.hasSlowDisk(heartbeat.getStatus()))
            .setPassAges(controller.getPassClock().computeAges(catalog))
            .build());
  }

  private CompletableFuture<ClusterStatus> getClusterStatus() {
    NodeLiveness liveness = controller.getLeadership().getLiveness();
    if (!liveness.isComplete()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the controller's new leader is still collecting heartbeats");
    }
    ShardMap shardMap = controller.getShardMap();
    return Futures.collectResults(
            shardMap.listNodes().stream()
                .map(nodeId -> liveness.confirmStatus(transport, nodeId))
                .toList())
        .thenApply(statuses -> ClusterStatuses.assembleStatus(shardMap, statuses));
  }

  private TableDescriptor pinVersion(TableName name) {
    VersionPins pins = controller.getLeadership().getVersionPins();
    return pins.pinCurrentVersion(controller::getLocalCatalog, name.getName());
  }

  private CompletableFuture<Empty> renewPin(VersionPin pin) {
    controller.getLeadership().getVersionPins().renewPin(pin);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> setIndex(IndexRequest request) {
    return controller
        .executeCommand(CatalogCommand.newBuilder().setSetIndex(request))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<SetRulesResponse> setRules(SetRulesRequest request) {
    return controller
        .readCatalog()
        .thenCompose(catalog -> {
          RulesVersion initial =
              new PassHistory(catalog.getTable(request.getTable(), request.getTableId()))
                  .getRules(0);
          return changeRules(catalog, request, initial)
              .thenCompose(table -> describeRulesChange(table, request.getRequestId(), initial));
        });
  }

  /** Yields the table directly after the change. */
  private CompletableFuture<TableRecord> changeRules(
      Catalog catalog, SetRulesRequest request, RulesVersion current) {
    String name = request.getTable();
    if (current.getVersion() > 0 && current.getText().equals(request.getText())) {
      return controller
          .executeCommand(
              CatalogCommand.newBuilder().setRecordUnchangedRules(request.toBuilder().clearText()))
          .thenApply(changed -> changed.getTable(name));
    }
    return scheduler
        .startTask("parse-rules", () -> validateRules(catalog, request))
        .thenCompose(command -> controller.executeWhenUnlocked(name, command))
        .thenApply(changed -> changed.getTable(name));
  }

  private static CatalogCommand.Builder validateRules(Catalog catalog, SetRulesRequest request) {
    TableDescriptor table = catalog.getTable(request.getTable()).getTable();
    Schema schema = Schemas.fromTable(table);
    RuleSet rules = RulesParser.parseRules(RULES_SOURCE_NAME, request.getText(), schema);
    ReferenceChecks.checkRules(catalog, table, rules);
    RulesVersion current = new PassHistory(catalog.getTable(request.getTable())).getRules(0);
    boolean isEquivalent =
        Set.copyOf(RulesFormatter.formatLabels(rules, schema))
            .equals(
                Set.copyOf(
                    RulesFormatter.formatLabels(
                        RulesParser.parseRules(RULES_SOURCE_NAME, current.getText(), schema),
                        schema)));
    return CatalogCommand.newBuilder()
        .setSetRules(
            RulesChange.newBuilder()
                .setRequest(request)
                .setTableId(table.getTableId())
                .setEquivalentVersion(isEquivalent ? current.getVersion() : 0)
                .addAllReferenceTables(rules.listReferenceTables()));
  }

  /** A request that stored no version has {@code initial} as its current and previous rules. */
  private CompletableFuture<SetRulesResponse> describeRulesChange(
      TableRecord table, long requestId, RulesVersion initial) {
    return controller.readArchives(
        table,
        passes -> {
          Optional<RulesRecord> stored = passes.getRules().findByRequest(requestId);
          RulesVersion current = stored.map(RulesRecord::getRules).orElse(initial);
          return SetRulesResponse.newBuilder()
              .setCurrent(current)
              .setPrevious(
                  stored.isPresent()
                      ? passes.getRules().getVersion(current.getVersion() - 1)
                      : current)
              .setScheduleDisabled(stored.filter(RulesRecord::getScheduleDisabled).isPresent())
              .build();
        });
  }

  private CompletableFuture<RulesVersion> getRules(GetRulesRequest request) {
    return controller.readPasses(
        request.getTable(),
        request.getTableId(),
        passes -> {
          var history = new PassHistory(passes.getTable());
          if (request.getPass() != 0
              && passes.getPass(request.getPass()).getOptions().hasTrialRules()) {
            return TrialRules.toVersion(
                passes.getPass(request.getPass()).getOptions().getTrialRules());
          }
          int version =
              request.getPass() == 0
                  ? request.getVersion()
                  : passes.getPass(request.getPass()).getRulesVersion();
          return version == 0 ? history.getRules(0) : passes.getRules().getVersion(version);
        });
  }

  private static TableList listTables(Catalog catalog) {
    return TableList.newBuilder()
        .addAllTables(catalog.listTables().stream().map(TableRecord::getTable).toList())
        .build();
  }
}
