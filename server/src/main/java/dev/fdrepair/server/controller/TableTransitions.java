package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.CreateTableRequest;
import dev.fdrepair.client.admin.proto.DropTableRequest;
import dev.fdrepair.client.admin.proto.SetRulesRequest;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.IndexRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.controller.proto.ArchiveRules;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RulesChange;
import dev.fdrepair.server.controller.proto.RulesRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The commands that create, load and drop tables and change their rules. */
final class TableTransitions {
  /** PostgreSQL's identifier limit, so that every table can be named in SQL. */
  private static final Pattern TABLE_NAME = Pattern.compile("\\P{Cntrl}{1,63}");

  private TableTransitions() {}

  static Catalog createTable(Catalog catalog, CreateTableRequest request, boolean usesRandomId) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    if (request.hasKnownPosition()) {
      RecentRequests.checkOperationNotEvicted(catalog, request.getKnownPosition());
    }
    TableRecord table =
        findOrCreateTable(
            catalog, request.getTable(), request.getSchema(), request.getRequestId(), usesRandomId);
    if (table.getTable().getVersion() > 0) {
      throw new FdRepairException(
          ErrorCode.TABLE_EXISTS, "table \"" + request.getTable() + "\" already exists");
    }
    return OperationTransitions.openOperation(
        catalog, table, createOperation(OperationKind.CREATE, request.getRequestId()));
  }

  static Catalog beginLoad(Catalog catalog, BeginLoadRequest request, boolean usesRandomId) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    OperationRecord.Builder load =
        createOperation(OperationKind.LOAD, request.getRequestId())
            .setLoadToken(request.getLoadToken())
            .setSharesCommit(LoadGroups.sharesCommit(request))
            .setLoadId(request.getLoadId());
    if (!LoadQueue.hasTicket(catalog, request)) {
      return openLoad(catalog, request, load, usesRandomId);
    }
    load.setQueueEntry(LoadQueue.getEntry(catalog, request));
    return openLoad(
        LoadQueue.removeLoadsUpTo(catalog, load.getQueueEntry()), request, load, usesRandomId);
  }

  private static Catalog openLoad(
      Catalog catalog,
      BeginLoadRequest request,
      OperationRecord.Builder load,
      boolean usesRandomId) {
    Optional<OperationRecord> first = LoadGroups.findGroup(catalog, request);
    if (first.isPresent()) {
      return LoadGroups.addMember(catalog, first.get(), load);
    }
    TableRecord table =
        request.hasSchema()
            ? findOrCreateTable(
                catalog,
                request.getTable(),
                request.getSchema(),
                request.getRequestId(),
                usesRandomId)
            : catalog.getTable(request.getTable(), request.getTableId());
    Catalog opened =
        OperationTransitions.openOperation(
            catalog, checkVersion(table, request.getRequiredVersion()), load);
    if (request.getAddedColumnsCount() == 0) {
      return opened;
    }
    // Until the commit, only the operation has the new schema.
    OperationRecord.Builder operation =
        opened.getOperation(catalog.state().getPosition()).toBuilder();
    TableSchema.Builder schema = operation.getTableBuilder().getSchemaBuilder();
    if (catalog.getClusterVersion().tracksCommittedColumns()) {
      operation.setCommittedColumnCount(schema.getColumnNamesCount());
    }
    List<String> names =
        ColumnNames.appendMissingNames(
            List.copyOf(schema.getColumnNamesList()), request.getAddedColumnsList());
    var _ = validateSchema(schema.clearColumnNames().addAllColumnNames(names).build());
    return opened.withOperation(operation.build());
  }

  /** The shards must be prepared, or they would acknowledge writes after the commit. */
  static Catalog beginDrop(Catalog catalog, DropTableRequest request) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    ReferenceChecks.checkUnreferenced(catalog, request.getTable());
    return OperationTransitions.openOperation(
        catalog,
        checkVersion(table, request.getRequiredVersion()),
        createOperation(OperationKind.DROP, request.getRequestId()));
  }

  /** Replays a command of release 0.2.0, which both opens and commits the drop. */
  static Catalog dropTable(Catalog catalog, DropTableRequest request) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    return OperationTransitions.decideOperation(
        beginDrop(catalog, request),
        DecideOperation.newBuilder()
            .setOperationId(catalog.state().getPosition())
            .setOutcome(Outcome.COMMITTED)
            .build());
  }

  static Catalog setRules(Catalog catalog, RulesChange change) {
    SetRulesRequest request = change.getRequest();
    TableRecord table = catalog.getTable(request.getTable());
    if (RecentRequests.isDuplicate(table, request.getRequestId())
        || table.getRulesList().stream()
            .anyMatch(rules -> rules.getRequestId() == request.getRequestId())) {
      return catalog;
    }
    if (request.hasKnownPosition()) {
      RecentRequests.checkSettingNotEvicted(table, request.getKnownPosition());
    }
    if (table.getTable().getTableId() != change.getTableId()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "table \"" + request.getTable() + "\" was replaced while its rules were being validated");
    }
    catalog.checkUnlocked(table);
    // Throws if a reference table was dropped while the rules were being validated.
    change.getReferenceTablesList().forEach(name -> checkNotBeingDropped(catalog, name));
    int version = table.getTable().getRulesVersion() + 1;
    boolean disablesSchedule =
        table.getScheduleIntervalMillis() > 0 && change.getEquivalentVersion() != version - 1;
    TableRecord.Builder changed = table.toBuilder();
    if (disablesSchedule) {
      changed.clearScheduleIntervalMillis();
    }
    changed.getTableBuilder().setRulesVersion(version);
    changed
        .addRulesBuilder()
        .addAllReferenceTables(change.getReferenceTablesList())
        .setRequestId(request.getRequestId())
        .setScheduleDisabled(disablesSchedule)
        .getRulesBuilder()
        .setVersion(version)
        .setText(request.getText())
        .setTimeMillis(catalog.state().getTimeMillis());
    return catalog.withTable(changed.build());
  }

  /** Needs no lock, because it only keeps a delayed attempt of {@code request} from applying. */
  static Catalog recordUnchangedRules(Catalog catalog, SetRulesRequest request) {
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    return RecentRequests.isDuplicate(table, request.getRequestId())
        ? catalog
        : catalog.withTable(
            RecentRequests.recordRequest(catalog, table, request.getRequestId()).build());
  }

  static Catalog archiveRules(Catalog catalog, ArchiveRules change) {
    TableRecord table = catalog.getTable(change.getTable(), change.getTableId());
    PassTransitions.checkPrecondition(
        table.getRulesArchive().equals(change.getOldArchive()),
        "another leader has replaced the table's rules archive");
    TableRecord.Builder changed =
        table.toBuilder().clearRules().setRulesArchive(change.getNewArchive());
    for (RulesRecord record : table.getRulesList()) {
      if (record.getRules().getVersion() > change.getLastVersion()) {
        changed.addRules(record);
      } else {
        changed = RecentRequests.recordRequest(catalog, changed.build(), record.getRequestId());
      }
    }
    return catalog.withTable(changed.build());
  }

  /** Creating an index that exists, or dropping one that does not, changes nothing. */
  static Catalog setIndex(Catalog catalog, IndexRequest request) {
    TableRecord current = catalog.getTable(request.getTable(), request.getTableId());
    if (RecentRequests.isDuplicate(current, request.getRequestId())) {
      return catalog;
    }
    if (request.hasKnownPosition()) {
      RecentRequests.checkSettingNotEvicted(current, request.getKnownPosition());
    }
    TableRecord.Builder table =
        RecentRequests.recordRequest(catalog, current, request.getRequestId());
    String name = request.getName();
    if (!request.hasColumn()) {
      table.getTableBuilder().removeIndexes(name);
      return catalog.withTable(table.build());
    }
    if (request.getRequiresUnusedName()
        && catalog.getClusterVersion().checksIndexNames()
        && catalog.state().getTablesMap().values().stream()
            .anyMatch(other -> other.getTable().containsIndexes(name))) {
      throw new FdRepairException(
          ErrorCode.TABLE_EXISTS, "relation \"%s\" already exists".formatted(name));
    }
    Schema schema = Schemas.fromTable(table.getTable());
    int column = schema.getColumnIndex(request.getColumn());
    int existingColumn = table.getTable().getIndexesOrDefault(name, column);
    if (existingColumn != column) {
      throw new FdRepairException(
          ErrorCode.TABLE_EXISTS,
          "index \"%s\" already exists on column \"%s\""
              .formatted(name, schema.getColumnName(existingColumn)));
    }
    table.getTableBuilder().putIndexes(name, column);
    return catalog.withTable(table.build());
  }

  /** The operation's lock then keeps the version until its decision. 0 accepts any version. */
  private static TableRecord checkVersion(TableRecord table, long requiredVersion) {
    new ExpectedTable(0, requiredVersion).checkVersion(table.getTable());
    return table;
  }

  private static void checkNotBeingDropped(Catalog catalog, String tableName) {
    TableRecord table = catalog.getTable(tableName);
    if (catalog.isLocked(tableName)
        && catalog.getOperation(table.getLockOperationId()).getKind() == OperationKind.DROP) {
      catalog.checkUnlocked(table);
    }
  }

  private static OperationRecord.Builder createOperation(OperationKind kind, long requestId) {
    return OperationRecord.newBuilder().setKind(kind).setRequestId(requestId);
  }

  /**
   * A request id is random, and equal on all controller replicas, so it can seed the row hashes. It
   * also supplies the high bits of the table's id, because a restored cluster reuses log positions.
   */
  private static TableRecord findOrCreateTable(
      Catalog catalog, String name, TableSchema schema, long requestId, boolean usesRandomId) {
    checkTableName(name);
    long highBits = usesRandomId ? (requestId & Integer.MAX_VALUE) << Integer.SIZE : 0;
    var descriptor =
        TableDescriptor.newBuilder()
            .setTableId(highBits ^ catalog.state().getPosition())
            .setName(name)
            .setShardCount(catalog.state().getShardMap().getShardCount())
            .setSchema(
                validateSchema(schema).toBuilder().setRowHashSeed(Hashes.mixBits(requestId)));
    TableRecord.Builder table = TableRecord.newBuilder().setTable(descriptor);
    if (usesRandomId) {
      table.setCreationPosition(catalog.state().getPosition());
    }
    return catalog.findTable(name).orElse(table.build());
  }

  static void checkTableName(String name) {
    if (!TABLE_NAME.matcher(name).matches()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a table name needs 1 to 63 characters, none of which is a control character");
    }
  }

  private static TableSchema validateSchema(TableSchema schema) {
    int columnCount = schema.getColumnNamesCount();
    if (Stream.concat(
            schema.getKeyColumnsList().stream(), schema.getPartitionColumnsList().stream())
        .anyMatch(column -> column < 0 || column >= columnCount)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a key column index is outside the schema's " + columnCount + " columns");
    }
    return Schemas.toMessage(Schemas.fromMessage(schema));
  }
}
