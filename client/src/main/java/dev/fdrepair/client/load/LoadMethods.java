package dev.fdrepair.client.load;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.load.proto.AppendBatchRequest;
import dev.fdrepair.client.load.proto.AppendBatchResponse;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.AwaitCompactionRequest;
import dev.fdrepair.client.load.proto.DescribeSourceRequest;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.load.proto.OpenShardResponse;
import dev.fdrepair.client.load.proto.RecountRequest;
import dev.fdrepair.client.load.proto.RecountResponse;
import dev.fdrepair.client.load.proto.SendPartRequest;
import dev.fdrepair.client.load.proto.SendPartResponse;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.client.load.proto.UploadId;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import java.time.Duration;

/** The remote procedures of a bulk load. */
public final class LoadMethods {
  public static final Method<DescribeSourceRequest, SourceDescription> DESCRIBE_SOURCE =
      Method.of(
              "load.describe_source",
              Role.ADMIN,
              DescribeSourceRequest.parser(),
              SourceDescription.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<OpenShardRequest, OpenShardResponse> OPEN_SHARD =
      Method.of(
              "load.open_shard", Role.WRITER, OpenShardRequest.parser(), OpenShardResponse.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<AppendBatchRequest, AppendBatchResponse> APPEND_BATCH =
      Method.of(
              "load.append_batch",
              Role.WRITER,
              AppendBatchRequest.parser(),
              AppendBatchResponse.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<AppendBlockRequest, Empty> APPEND_BLOCK =
      Method.of("load.append_block", Role.WRITER, AppendBlockRequest.parser(), Empty.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<SendPartRequest, SendPartResponse> SEND_PART =
      Method.of("load.send_part", Role.ADMIN, SendPartRequest.parser(), SendPartResponse.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<FinishShardRequest, FinishShardResponse> FINISH_SHARD =
      Method.of(
              "load.finish_shard",
              Role.WRITER,
              FinishShardRequest.parser(),
              FinishShardResponse.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<NearDuplicateRequest, NearDuplicateResponse> FIND_NEAR_DUPLICATES =
      Method.of(
              "load.find_near_duplicates",
              Role.WRITER,
              NearDuplicateRequest.parser(),
              NearDuplicateResponse.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<RecountRequest, RecountResponse> RECOUNT =
      Method.of("load.recount", Role.WRITER, RecountRequest.parser(), RecountResponse.parser());
  public static final Method<UploadId, Empty> RENEW_UPLOAD =
      Method.of("load.renew_upload", Role.WRITER, UploadId.parser(), Empty.parser());

  public static final Method<UploadId, Empty> END_UPLOAD =
      Method.of("load.end_upload", Role.WRITER, UploadId.parser(), Empty.parser());

  /** A long poll, which yields whether the compaction is still running. */
  public static final Method<AwaitCompactionRequest, BoolValue> AWAIT_COMPACTION =
      Method.of(
          "load.await_compaction",
          Role.WRITER,
          AwaitCompactionRequest.parser(),
          BoolValue.parser());

  /** How long a load that has committed waits for a shard that does not answer. */
  public static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(4);

  /** How long a committed load waits for its compaction in all. */
  public static final Duration MAX_COMPACTION_WAIT = Duration.ofSeconds(30);

  /** A node discards an upload that its client has not renewed for this long. */
  public static final Duration UPLOAD_LEASE_DURATION = Duration.ofSeconds(20);

  private LoadMethods() {}
}
