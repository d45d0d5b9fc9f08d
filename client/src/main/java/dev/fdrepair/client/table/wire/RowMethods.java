package dev.fdrepair.client.table.wire;

import com.google.protobuf.Empty;
import dev.fdrepair.client.table.proto.AbortRequest;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.GetResponse;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.client.table.proto.GlobalIndexResponse;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.LookupResponse;
import dev.fdrepair.client.table.proto.PageToken;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.RewriteLogRequest;
import dev.fdrepair.client.table.proto.RewritePage;
import dev.fdrepair.client.table.proto.RowRewritesRequest;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import java.time.Duration;

/** The methods of {@code rows.proto}. */
public final class RowMethods {
  public static final Method<GetRequest, GetResponse> GET_ROWS =
      Method.of("rows.get", Role.READER, GetRequest.parser(), GetResponse.parser());
  public static final Method<WriteRequest, WriteResponse> WRITE_ROWS =
      Method.of("rows.write", Role.WRITER, WriteRequest.parser(), WriteResponse.parser());
  public static final Method<AbortRequest, Empty> ABORT_TRANSACTION =
      Method.of("rows.abortTransaction", Role.WRITER, AbortRequest.parser(), Empty.parser());

  public static final Method<LookupRequest, LookupResponse> LOOK_UP_ROWS =
      Method.of("rows.lookUp", Role.READER, LookupRequest.parser(), LookupResponse.parser());

  public static final Method<GlobalIndexRequest, GlobalIndexResponse> FIND_SHARDS =
      Method.of(
          "rows.findShards",
          Role.READER,
          GlobalIndexRequest.parser(),
          GlobalIndexResponse.parser());

  public static final Method<ScanRequest, ScanPage> START_SCAN =
      Method.of("rows.startScan", Role.READER, ScanRequest.parser(), ScanPage.parser())
          .withTrafficClass(TrafficClass.BULK);

  /** Served by the node that the token names, even if it no longer leads the shard. */
  public static final Method<PageToken, ScanPage> CONTINUE_SCAN =
      Method.of("rows.continueScan", Role.READER, PageToken.parser(), ScanPage.parser())
          .withTrafficClass(TrafficClass.BULK);

  public static final Method<PageToken, Empty> CLOSE_SCAN =
      Method.of("rows.closeScan", Role.READER, PageToken.parser(), Empty.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<RewriteLogRequest, RewritePage> READ_REWRITE_LOG =
      Method.of(
              "rows.readRewriteLog", Role.READER, RewriteLogRequest.parser(), RewritePage.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<RowRewritesRequest, RewritePage> FIND_ROW_REWRITES =
      Method.of(
          "rows.findRowRewrites", Role.READER, RowRewritesRequest.parser(), RewritePage.parser());

  public static final Method<PositionRequest, CutState> OPEN_CUT =
      Method.of("rows.openCut", Role.READER, PositionRequest.parser(), CutState.parser());

  /** Renews the lease of the view's cut and releases the hold. Any replica serves it. */
  public static final Method<PositionRequest, Empty> RENEW_CUT =
      Method.of("rows.renewCut", Role.READER, PositionRequest.parser(), Empty.parser());

  /** Releases the cut of the request's reader. */
  public static final Method<PositionRequest, Empty> CLOSE_CUT =
      Method.of("rows.closeCut", Role.READER, PositionRequest.parser(), Empty.parser());

  /** How long a replica retains a cut after a request for it. */
  public static final Duration CUT_LEASE_DURATION = Duration.ofSeconds(10);

  private RowMethods() {}
}
