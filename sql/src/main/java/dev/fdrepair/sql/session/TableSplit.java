package dev.fdrepair.sql.session;

import com.google.common.net.HostAndPort;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.Release;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One shard of one cut of a table version, which any connection can read while another keeps it
 * pinned.
 */
record TableSplit(ViewSelector view, int shard) {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(\\p{XDigit}{1,16}):(\\d{1,18}):(\\d{1,18}):(\\d{1,9})/(\\d{1,9}):(\\d{1,18})(?::(\\d{1,18}))?");
  private static final Pattern CONDITION = Pattern.compile("fdrepair\\.in_split\\('(.*)'\\)");

  static TableSplit parseToken(String token) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is not a split that fdrepair.split_table has returned",
          token);
    }
    int shard = Integer.parseInt(parts.group(4));
    ViewSelector.Builder view =
        ViewSelector.newBuilder()
            .setTableId(Long.parseUnsignedLong(parts.group(1), 16))
            .setVersion(Long.parseLong(parts.group(2)))
            .setStartTimeMillis(Long.parseLong(parts.group(3)))
            .putTransactionPositions(shard, Long.parseLong(parts.group(6)))
            .setShardCount(Integer.parseInt(parts.group(5)));
    if (parts.group(7) != null) {
      view.putPreferredWritePositions(shard, Long.parseLong(parts.group(7)));
    }
    return new TableSplit(view.build(), shard);
  }

  /** Takes a result of {@link #formatCondition}. */
  static TableSplit parseCondition(String condition) {
    Matcher parts = CONDITION.matcher(condition);
    return parseToken(parts.matches() ? parts.group(1) : condition);
  }

  String formatCondition() {
    return "fdrepair.in_split('%x:%d:%d:%d/%d:%d%s')"
        .formatted(
            view.getTableId(),
            view.getVersion(),
            view.getStartTimeMillis(),
            shard,
            view.getShardCount(),
            view.getTransactionPositionsOrDefault(shard, 0),
            Release.getActiveVersion().hasWritePositionsInSplits()
                ? ":" + view.getPreferredWritePositionsOrThrow(shard)
                : "");
  }

  /** Returns the SQL address of the node that last served this node as the shard's leader. */
  String locateLeader(ControllerClient controller) {
    if (shard >= controller.getShardMap().getGroupCount()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "the cluster has no shard %d", shard);
    }
    NodeAddress address =
        controller.getShardMap().getAddress(controller.getRouter().getPresumedLeader(shard));
    return HostAndPort.fromParts(address.host(), address.getSqlPort()).toString();
  }

  TableView openView(OpenTable table) {
    if (view.getTableId() != table.getId()
        || view.getShardCount() <= shard
        || view.getShardCount() > ShardMap.MAX_SHARD_COUNT) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "the split does not belong to the table \"%s\", or that has since been replaced; call fdrepair.split_table again",
          table.getName());
    }
    return table.table().openView(view).withRequestShards().withShards(other -> other == shard);
  }
}
