package dev.fdrepair.client.admin;

import com.google.protobuf.BoolValue;
import com.google.protobuf.DoubleValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.proto.AbortLoadRequest;
import dev.fdrepair.client.admin.proto.AcceptRequest;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.CreateTableRequest;
import dev.fdrepair.client.admin.proto.DiskUsage;
import dev.fdrepair.client.admin.proto.DropTableRequest;
import dev.fdrepair.client.admin.proto.GetRulesRequest;
import dev.fdrepair.client.admin.proto.InspectRequest;
import dev.fdrepair.client.admin.proto.InspectResponse;
import dev.fdrepair.client.admin.proto.ListPassesRequest;
import dev.fdrepair.client.admin.proto.LoadHandle;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.OperationStatus;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.PurgeRowRequest;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.SetRulesRequest;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.IndexRequest;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadHistoryRequest;
import dev.fdrepair.client.load.proto.LoadPolicyRequest;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;

/**
 * The methods of {@code admin.proto}. A long poll responds as soon as the awaited event has
 * happened, or else after a fraction of a second with the current progress.
 */
public final class AdminMethods {
  public static final Method<Empty, ClusterStatus> GET_CLUSTER_STATUS =
      Method.of("admin.getClusterStatus", Role.READER, Empty.parser(), ClusterStatus.parser());

  /** Whether the called node is compacting a table on one of its replicas. */
  public static final Method<Empty, BoolValue> IS_COMPACTING =
      Method.of("admin.isCompacting", Role.READER, Empty.parser(), BoolValue.parser());

  /** Every node answers this about itself. The methods below need the controller's leader. */
  public static final Method<Empty, NodeStatus> GET_NODE_STATUS =
      Method.of("admin.getNodeStatus", Role.READER, Empty.parser(), NodeStatus.parser());

  public static final Method<CreateTableRequest, OperationId> CREATE_TABLE =
      Method.of("admin.createTable", Role.ADMIN, CreateTableRequest.parser(), OperationId.parser());

  public static final Method<DropTableRequest, OperationId> DROP_TABLE =
      Method.of("admin.dropTable", Role.ADMIN, DropTableRequest.parser(), OperationId.parser());

  /** The abort reason of a purge whose key is in none of the table's files. */
  public static final String UNKNOWN_KEY_REASON = "the table has no data of a row with this key";

  public static final Method<PurgeRowRequest, OperationId> PURGE_ROW =
      Method.of("admin.purgeRow", Role.ADMIN, PurgeRowRequest.parser(), OperationId.parser());

  public static final Method<IndexRequest, Empty> SET_INDEX =
      Method.of("admin.setIndex", Role.ADMIN, IndexRequest.parser(), Empty.parser());

  public static final Method<TableName, RetainedIndexStatus> GET_RETAINED_INDEX_STATUS =
      Method.of(
          "admin.getRetainedIndexStatus",
          Role.READER,
          TableName.parser(),
          RetainedIndexStatus.parser());

  /** Requires an existing table. */
  public static final Method<BeginLoadRequest, OperationId> BEGIN_LOAD =
      Method.of("admin.beginLoad", Role.WRITER, BeginLoadRequest.parser(), OperationId.parser());

  /** Like {@link #BEGIN_LOAD}, but may create the table. */
  public static final Method<BeginLoadRequest, OperationId> BEGIN_FIRST_LOAD =
      Method.of(
          "admin.beginFirstLoad", Role.ADMIN, BeginLoadRequest.parser(), OperationId.parser());

  /** A long poll. */
  public static final Method<OperationId, OperationStatus> AWAIT_LOAD_BEGIN =
      Method.of(
          "admin.awaitLoadBegin", Role.WRITER, OperationId.parser(), OperationStatus.parser());

  public static final Method<LoadHandle, Empty> RENEW_LOAD =
      Method.of("admin.renewLoad", Role.WRITER, LoadHandle.parser(), Empty.parser());

  public static final Method<CommitLoadRequest, Empty> COMMIT_LOAD =
      Method.of("admin.commitLoad", Role.WRITER, CommitLoadRequest.parser(), Empty.parser());
  public static final Method<LoadHistoryRequest, LoadHistory> GET_LOAD_HISTORY =
      Method.of(
          "admin.getLoadHistory", Role.READER, LoadHistoryRequest.parser(), LoadHistory.parser());
  public static final Method<LoadPolicyRequest, Empty> SET_LOAD_POLICY =
      Method.of("admin.setLoadPolicy", Role.ADMIN, LoadPolicyRequest.parser(), Empty.parser());

  public static final Method<AbortLoadRequest, Empty> ABORT_LOAD =
      Method.of("admin.abortLoad", Role.WRITER, AbortLoadRequest.parser(), Empty.parser());

  /** A long poll. */
  public static final Method<OperationId, OperationStatus> AWAIT_OPERATION =
      Method.of(
          "admin.awaitOperation", Role.WRITER, OperationId.parser(), OperationStatus.parser());

  public static final Method<SetRulesRequest, SetRulesResponse> SET_RULES =
      Method.of("admin.setRules", Role.ADMIN, SetRulesRequest.parser(), SetRulesResponse.parser());

  public static final Method<GetRulesRequest, RulesVersion> GET_RULES =
      Method.of("admin.getRules", Role.READER, GetRulesRequest.parser(), RulesVersion.parser());

  public static final Method<StartPassRequest, PassRequest> START_PASS =
      Method.of("admin.startPass", Role.ADMIN, StartPassRequest.parser(), PassRequest.parser());

  public static final Method<AcceptRequest, Empty> ACCEPT_DECISIONS =
      Method.of("admin.acceptDecisions", Role.ADMIN, AcceptRequest.parser(), Empty.parser());

  public static final Method<PassRequest, ReviewState> GET_REVIEW_STATE =
      Method.of("admin.getReviewState", Role.READER, PassRequest.parser(), ReviewState.parser());

  public static final Method<PassRequest, Pass> GET_PASS =
      Method.of("admin.getPass", Role.READER, PassRequest.parser(), Pass.parser());

  /** A long poll. */
  public static final Method<PassRequest, Pass> AWAIT_PASS =
      Method.of("admin.awaitPass", Role.READER, PassRequest.parser(), Pass.parser());

  public static final Method<PassRequest, Empty> ABORT_PASS =
      Method.of("admin.abortPass", Role.ADMIN, PassRequest.parser(), Empty.parser());

  public static final Method<ListPassesRequest, PassList> LIST_PASSES =
      Method.of("admin.listPasses", Role.READER, ListPassesRequest.parser(), PassList.parser());

  public static final Method<PassRequest, Empty> DELETE_PASSES =
      Method.of("admin.deletePasses", Role.ADMIN, PassRequest.parser(), Empty.parser());

  public static final Method<ScheduleRequest, Empty> SET_SCHEDULE =
      Method.of("admin.setSchedule", Role.ADMIN, ScheduleRequest.parser(), Empty.parser());

  /** A long poll. */
  public static final Method<InspectRequest, InspectResponse> INSPECT_TABLE =
      Method.of(
          "admin.inspectTable", Role.READER, InspectRequest.parser(), InspectResponse.parser());

  /** The CPU time of the called node's process. */
  public static final Method<Empty, DoubleValue> GET_CPU_SECONDS =
      Method.of("admin.getCpuSeconds", Role.READER, Empty.parser(), DoubleValue.parser());

  /** Whether the called node's warm-up has started and not ended. */
  public static final Method<Empty, BoolValue> IS_WARMING_UP =
      Method.of("admin.isWarmingUp", Role.READER, Empty.parser(), BoolValue.parser());

  /** The size of the called node's files. */
  public static final Method<Empty, DiskUsage> GET_DISK_USAGE =
      Method.of("admin.getDiskUsage", Role.READER, Empty.parser(), DiskUsage.parser());

  private AdminMethods() {}
}
