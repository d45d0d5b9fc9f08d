package dev.fdrepair.bench.quality;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.Map;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.workload.registry.Workloads;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the searches are scheduled changes the rounds of a pass, but no rewrite. */
class SchedulingTest {
  private static final int WORKER_COUNT = 5;

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @ParameterizedTest
  @ValueSource(strings = {"insurer", "claims", "random"})
  void directLookupsSaveRoundsAndChangeNoRewrite(String name) {
    Workload workload = Workloads.createWorkload(name, 20_000, 3, Map.of("error-rate", "0.05"));
    var table = new WorkloadTable(workload, WORKER_COUNT, scheduler);

    var inRounds = runPass(table, 0);
    var mixed = runPass(table, WORKER_COUNT - 1);
    var direct = runPass(table, WORKER_COUNT);

    assertThat(direct.results()).isEqualTo(inRounds.results()).isEqualTo(mixed.results());
    assertThat(direct.roundCount()).isLessThan(mixed.roundCount());
    assertThat(mixed.roundCount()).isLessThan(inRounds.roundCount());
  }

  private static WorkloadTable.JobOutcome<List<List<Rewrite>>> runPass(
      WorkloadTable table, int maxDirectCallCount) {
    RepairOptions options =
        new RepairOptions(RepairPolicy.GUARDED, 1, 1)
            .withParameters(
                InferenceParameters.DEFAULT.withValue(
                    Parameter.MAX_DIRECT_CALL_COUNT, maxDirectCallCount));
    return table.runJob(context -> RepairPass.runFullPass(context, options).rewritesByBatch());
  }
}
