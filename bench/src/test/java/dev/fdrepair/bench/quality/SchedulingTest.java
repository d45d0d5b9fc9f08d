package dev.fdrepair.bench.quality;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the searches are scheduled changes the rounds of a pass, but no rewrite. */
class SchedulingTest {
  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @ParameterizedTest
  @CsvSource({"insurer, 5", "claims, 5", "random, 5", "insurer, 17", "claims, 17", "random, 17"})
  void directLookupsSaveRoundsAndChangeNoRewrite(String name, int workerCount) {
    Workload workload = Workloads.createWorkload(name, 10_000, 3, Map.of("error-rate", "0.05"));
    var table = new WorkloadTable(workload, workerCount, scheduler);

    var inRounds = runPass(table, 0);
    var mixed = runPass(table, workerCount - 1);
    var direct = runPass(table, workerCount);

    assertThat(direct.results()).isEqualTo(inRounds.results()).isEqualTo(mixed.results());
    assertThat(direct.roundCount()).isLessThan(mixed.roundCount());
    assertThat(mixed.roundCount()).isLessThan(inRounds.roundCount());
  }

  /** The idle work depends on timing, which must change no message. */
  @ParameterizedTest
  @CsvSource({"insurer, 0", "insurer, 4", "claims, 4", "random, 0"})
  void deferredSearchesChangeNoRewrite(String name, int maxDirectCallCount) {
    Workload workload = Workloads.createWorkload(name, 30_000, 4, Map.of("error-rate", "0.15"));
    var table = new WorkloadTable(workload, 5, scheduler);
    InferenceParameters pipelined =
        InferenceParameters.DEFAULT
            .withValue(Parameter.MAX_DIRECT_CALL_COUNT, maxDirectCallCount)
            .withValue(Parameter.MIN_PIPELINED_ROW_COUNT, 0);

    var expected = runPass(table, InferenceParameters.DEFAULT);
    var withIdleWork = runPass(table, pipelined);
    var withoutIdleWork = runPass(table, pipelined.withValue(Parameter.MAX_IDLE_TASK_COUNT, 0));

    assertThat(withIdleWork.results()).isEqualTo(expected.results());
    assertThat(withoutIdleWork).isEqualTo(withIdleWork);
  }

  private static WorkloadTable.JobOutcome<List<List<Rewrite>>> runPass(
      WorkloadTable table, int maxDirectCallCount) {
    return runPass(
        table,
        InferenceParameters.DEFAULT.withValue(Parameter.MAX_DIRECT_CALL_COUNT, maxDirectCallCount));
  }

  private static WorkloadTable.JobOutcome<List<List<Rewrite>>> runPass(
      WorkloadTable table, InferenceParameters parameters) {
    RepairOptions options =
        new RepairOptions(RepairPolicy.GUARDED, 1, 1).withParameters(parameters);
    return table.runJob(context -> RepairPass.runFullPass(context, options).rewritesByBatch());
  }
}
