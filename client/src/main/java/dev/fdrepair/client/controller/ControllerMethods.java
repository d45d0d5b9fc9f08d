package dev.fdrepair.client.controller;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableList;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.controller.proto.VersionPin;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;

/** The methods of {@code controller.proto}. */
public final class ControllerMethods {
  /** Every node answers this from its own copy. The other methods need the controller's leader. */
  public static final Method<Empty, ShardMapChanges> GET_SHARD_MAP =
      Method.of("controller.getShardMap", Role.READER, Empty.parser(), ShardMapChanges.parser());

  public static final Method<Empty, ShardMapChanges> READ_SHARD_MAP =
      Method.of("controller.readShardMap", Role.READER, Empty.parser(), ShardMapChanges.parser());

  /** Every node answers this by calling {@link #READ_SHARD_MAP} on the leader. */
  public static final Method<Empty, ShardMapChanges> FORWARD_SHARD_MAP_READ =
      Method.of(
          "controller.forwardShardMapRead", Role.READER, Empty.parser(), ShardMapChanges.parser());

  public static final Method<TableName, TableDescriptor> GET_TABLE =
      Method.of("controller.getTable", Role.READER, TableName.parser(), TableDescriptor.parser());

  public static final Method<Empty, TableList> LIST_TABLES =
      Method.of("controller.listTables", Role.READER, Empty.parser(), TableList.parser());

  public static final Method<TableName, TableDescriptor> PIN_VERSION =
      Method.of("controller.pinVersion", Role.READER, TableName.parser(), TableDescriptor.parser());

  public static final Method<VersionPin, Empty> RENEW_PIN =
      Method.of("controller.renewPin", Role.READER, VersionPin.parser(), Empty.parser());

  public static final Method<OperationId, OperationDecision> GET_DECISION =
      Method.of(
          "controller.getDecision", Role.NODE, OperationId.parser(), OperationDecision.parser());

  public static final Method<Empty, Int64Value> GET_CATALOG_POSITION =
      Method.of("controller.getCatalogPosition", Role.READER, Empty.parser(), Int64Value.parser());

  private ControllerMethods() {}
}
