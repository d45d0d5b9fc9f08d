package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/**
 * The outcome of a successful job.
 *
 * @param workerResults in order of worker index, or only one that includes all
 * @param statistics has the worker count, the rounds, the phases and the traffic
 */
public record JobResult<R extends MessageLite>(List<R> workerResults, PassStatistics statistics) {
  static <R extends MessageLite> JobResult<R> combineOutputs(
      Parser<R> parser, List<WorkerOutput> allOutputs, List<WorkerTraffic> traffic) {
    List<WorkerOutput> outputs = allOutputs.stream().filter(WorkerOutput::hasResult).toList();
    Optional<WorkerOutput> wholeOutput =
        outputs.stream().filter(WorkerOutput::getIsWhole).findFirst();
    List<PhaseTime> phases = averagePhases(outputs);
    LongSummaryStatistics receivedBytes =
        traffic.stream().mapToLong(WorkerTraffic::getReceivedBytes).summaryStatistics();
    return new JobResult<>(
        (wholeOutput.isPresent() ? wholeOutput.stream() : outputs.stream())
            .map(output -> Messages.parseMessage(parser, output.getResult()))
            .toList(),
        PassStatistics.newBuilder()
            .setWorkerCount(outputs.size())
            .addAllPhases(phases)
            .setRounds(
                outputs.getFirst().getPhasesList().stream().mapToInt(PhaseTime::getRounds).sum())
            .setBytesShipped(traffic.stream().mapToLong(WorkerTraffic::getSentBytes).sum())
            .setMaxNodeBytesReceived(receivedBytes.getMax())
            .setMeanNodeBytesReceived(Math.round(receivedBytes.getAverage()))
            .build());
  }

  /** Returns each phase's mean time and rounds, and its total bytes. */
  private static List<PhaseTime> averagePhases(List<WorkerOutput> outputs) {
    Map<String, PhaseTime> totals = new LinkedHashMap<>();
    for (WorkerOutput output : outputs) {
      output
          .getPhasesList()
          .forEach(phase ->
              totals.merge(
                  phase.getName(),
                  phase.toBuilder().setMaxBusySeconds(phase.getBusySeconds()).build(),
                  PhaseTimer::addPhaseTimes));
    }
    return totals.values().stream()
        .map(total ->
            total.toBuilder()
                .setSeconds(total.getSeconds() / outputs.size())
                .setBusySeconds(total.getBusySeconds() / outputs.size())
                .setRounds(total.getRounds() / outputs.size())
                .build())
        .toList();
  }
}
