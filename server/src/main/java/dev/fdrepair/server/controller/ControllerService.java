package dev.fdrepair.server.controller;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.GetRulesRequest;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.admin.proto.SetRulesRequest;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableList;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.controller.proto.VersionPin;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.Heartbeat;
import dev.fdrepair.server.controller.proto.RulesChange;
import dev.fdrepair.server.controller.proto.RulesRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the requests that involve no shard: catalog reads, pins, heartbeats and rule changes. */
public final class ControllerService {
  /** The file name that a parse error shows for rules that arrive as text. */
  public static final String RULES_SOURCE_NAME = "rules";

  private final Scheduler scheduler;
  private final Controller controller;

  public ControllerService(Scheduler scheduler, Controller controller) {
    this.scheduler = scheduler;
    this.controller = controller;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(HeartbeatSender.HEARTBEAT, this::recordHeartbeat);
    dispatcher.register(ControllerMethods.RENEW_PIN, this::renewPin);
    dispatcher.register(AdminMethods.SET_RULES, this::setRules);
    dispatcher.register(
        ControllerMethods.LIST_TABLES, _ -> queryCatalog(ControllerService::listTables));
    dispatcher.register(ControllerMethods.PIN_VERSION, name -> queryCatalog(_ -> pinVersion(name)));
    dispatcher.register(
        AdminMethods.GET_CLUSTER_STATUS, _ -> queryCatalog(_ -> getClusterStatus()));
    dispatcher.register(
        ControllerMethods.GET_TABLE,
        name -> queryCatalog(catalog -> catalog.getTable(name.getName()).getTable()));
    dispatcher.register(
        ControllerMethods.GET_DECISION,
        id -> queryCatalog(catalog -> catalog.getOperation(id.getId()).getDecision()));
    dispatcher.register(
        AdminMethods.GET_RULES, request -> queryCatalog(catalog -> getRules(catalog, request)));
  }

  private <R> CompletableFuture<R> queryCatalog(Function<Catalog, R> query) {
    return controller.readCatalog().thenApply(query);
  }

  private CompletableFuture<ShardMapChanges> recordHeartbeat(Heartbeat heartbeat) {
    controller.getLeadership().getLiveness().recordHeartbeat(heartbeat.getStatus());
    ShardMapChanges changes = controller.getLocalCatalog().state().getShardMap();
    boolean isNewer = changes.getEpoch() > heartbeat.getShardMapEpoch();
    return CompletableFuture.completedFuture(
        isNewer ? changes : ShardMapChanges.getDefaultInstance());
  }

  private ClusterStatus getClusterStatus() {
    NodeLiveness liveness = controller.getLeadership().getLiveness();
    if (!liveness.isComplete()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the controller's new leader is still collecting heartbeats");
    }
    return ClusterStatuses.assembleStatus(controller.getShardMap(), liveness.getStatuses());
  }

  private TableDescriptor pinVersion(TableName name) {
    VersionPins pins = controller.getLeadership().getVersionPins();
    return pins.pinCurrentVersion(controller::getLocalCatalog, name.getName());
  }

  private CompletableFuture<Empty> renewPin(VersionPin pin) {
    controller.getLeadership().getVersionPins().renewPin(pin);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<SetRulesResponse> setRules(SetRulesRequest request) {
    String name = request.getTable();
    return controller
        .readCatalog()
        .thenCompose(
            catalog -> scheduler.startTask("parse-rules", () -> validateRules(catalog, request)))
        .thenCompose(command -> controller.executeWhenUnlocked(name, command))
        .thenApply(catalog -> describeRulesChange(catalog.getTable(name), request.getRequestId()));
  }

  private static CatalogCommand.Builder validateRules(Catalog catalog, SetRulesRequest request) {
    TableDescriptor table = catalog.getTable(request.getTable()).getTable();
    RuleSet rules =
        RulesParser.parseRules(RULES_SOURCE_NAME, request.getText(), Schemas.fromTable(table));
    ReferenceChecks.checkRules(catalog, table, rules);
    return CatalogCommand.newBuilder()
        .setSetRules(
            RulesChange.newBuilder()
                .setRequest(request)
                .setTableId(table.getTableId())
                .addAllReferenceTables(rules.listReferenceTables()));
  }

  private static SetRulesResponse describeRulesChange(TableRecord table, long requestId) {
    SetRulesResponse.Builder response = SetRulesResponse.newBuilder();
    for (RulesRecord record : table.getRulesList()) {
      if (record.getRequestId() == requestId) {
        response.setCurrent(record.getRules()).setScheduleDisabled(record.getScheduleDisabled());
        break;
      }
      response.setPrevious(record.getRules());
    }
    return response.build();
  }

  private static RulesVersion getRules(Catalog catalog, GetRulesRequest request) {
    return new PassHistory(catalog.getTable(request.getTable())).getRules(request.getPass());
  }

  private static TableList listTables(Catalog catalog) {
    return TableList.newBuilder()
        .addAllTables(catalog.listTables().stream().map(TableRecord::getTable).toList())
        .build();
  }
}
