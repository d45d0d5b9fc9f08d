package dev.fdrepair.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HungDiskWorkerTest {
  private static final JobType<Empty, Empty> JOB =
      new JobType<>("blocked", Empty.parser(), Empty.parser(), JobType.Kind.LEADER);

  @AutoClose private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess(0, simulation.createDisk());

  @Test
  void blockedWorkerIsReportedAsLostWhileItsDiskHangs() {
    var exchanges =
        new ExchangeService(
            process.getScheduler(),
            process.getEnvironment().memory(),
            process.getTransport(),
            process.getDispatcher(),
            /* compresses= */ false);
    var workers = new WorkerService(0, process.getEnvironment(), process.getTransport(), exchanges);
    workers.registerFunction(
        JOB, (_, _) -> process.getScheduler().await(new CompletableFuture<>()));
    workers.registerHandlers(process.getDispatcher());
    long incarnation = callMethod(JobMethods.GET_INCARNATION, Empty.getDefaultInstance()).getId();
    var start =
        StartJobRequest.newBuilder()
            .setJobId(1)
            .setJobType(JOB.name())
            .setNodeCount(1)
            .setBuild(Builds.LOCAL)
            .setIncarnation(incarnation);
    assertThat(callMethod(JobMethods.START, start.build()).hasFailure()).isFalse();

    workers.setDiskHangDetector(() -> true);

    WorkerStatus status = callMethod(JobMethods.POLL, PollRequest.newBuilder().setJobId(1).build());
    assertThat(status.getFailure().getMessage()).isEqualTo("the disk of node 0 hangs");
    assertThat(ErrorCode.valueOf(status.getFailure().getCode()).isRetryable()).isTrue();
  }

  private <Q extends MessageLite, R extends MessageLite> R callMethod(
      Method<Q, R> method, Q request) {
    return process
        .getScheduler()
        .await(process.getTransport().call(0, method, request, Duration.ofSeconds(5)));
  }
}
