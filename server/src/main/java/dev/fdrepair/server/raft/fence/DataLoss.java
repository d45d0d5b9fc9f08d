package dev.fdrepair.server.raft.fence;

import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.group.Peers;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds the replicas of a group that have provably lost data: those whose start number is below the
 * one that the controller has recorded for their node. An empty replica has the number 0.
 *
 * @param reportsByNode a live view, which includes the local replica's report
 */
record DataLoss(
    GroupId group, MembershipView membership, Peers peers, Map<Integer, Report> reportsByNode) {
  /** Returns the highest number that the local shard map or a reporter has for {@code node}. */
  int getRecordedStartNumber(int node) {
    return reportsByNode.values().stream()
        .mapToInt(report -> report.getRecordedStartNumbersOrDefault(node, 0))
        .reduce(membership.getRecordedStartNumber(node), Math::max);
  }

  boolean hasLostData(int node) {
    Report report = reportsByNode.get(node);
    return report != null
        && !membership.isNewGroup(group)
        && report.getStartNumber() < getRecordedStartNumber(node);
  }

  /**
   * Returns the voters that have lost data if they are a majority, and otherwise none. A write can
   * have been acknowledged with only those replicas having it.
   */
  List<Integer> findLostMajority() {
    List<Integer> voters = getLatestVoters();
    List<Integer> lostVoters = voters.stream().filter(this::hasLostData).sorted().toList();
    return 2 * lostVoters.size() > voters.size() ? lostVoters : List.of();
  }

  /** Empty logs name the initial voters, which the group may have left. */
  private List<Integer> getLatestVoters() {
    return reportsByNode.values().stream()
        .filter(report -> report.getLogEnd().getPosition() > 0 || getLatestListPosition(report) > 0)
        .max(Comparator.comparingLong(DataLoss::getLatestListPosition))
        .map(DataLoss::getLatestVoters)
        .orElseGet(() -> peers.getPlacement().getNodes());
  }

  private static List<Integer> getLatestVoters(Report report) {
    MemberList lastList = report.getLastMemberList();
    return report.getMemberListPosition() > lastList.getPosition()
        ? report.getVoterNodesList()
        : lastList.getVotersList().stream().map(Member::getNode).toList();
  }

  private static long getLatestListPosition(Report report) {
    return Math.max(report.getMemberListPosition(), report.getLastMemberList().getPosition());
  }
}
