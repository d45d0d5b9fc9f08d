package dev.fdrepair.workload.registry;

import com.google.common.collect.ImmutableMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import dev.fdrepair.workload.cascade.BridgeWorkload;
import dev.fdrepair.workload.cascade.ChainWorkload;
import dev.fdrepair.workload.cascade.PathWorkload;
import dev.fdrepair.workload.claims.ClaimsWorkload;
import dev.fdrepair.workload.hierarchy.HierarchyWorkload;
import dev.fdrepair.workload.insurer.InsurerWorkload;
import dev.fdrepair.workload.logistics.LogisticsWorkload;
import dev.fdrepair.workload.random.RandomWorkload;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Creates workloads by name. */
public final class Workloads {
  private static final ImmutableMap<String, Function<WorkloadParameters, Workload>> FACTORIES =
      ImmutableMap.<String, Function<WorkloadParameters, Workload>>builder()
          .put("insurer", InsurerWorkload::new)
          .put("claims", ClaimsWorkload::new)
          .put("random", RandomWorkload::new)
          .put("logistics", LogisticsWorkload::new)
          .put("hierarchy", HierarchyWorkload::new)
          .put("chain", ChainWorkload::createChain)
          .put("cycle", ChainWorkload::createCycle)
          .put("path", PathWorkload::new)
          .put("bridges", BridgeWorkload::new)
          .buildOrThrow();

  private Workloads() {}

  public static List<String> getNames() {
    return FACTORIES.keySet().asList();
  }

  /**
   * Creates the workload {@code name}. Each workload's class documents its {@code parameters}.
   *
   * @throws FdRepairException INVALID_INPUT for an unknown name or parameter, or a value that is
   *     out of range
   */
  public static Workload createWorkload(
      String name, long rowCount, long seed, Map<String, String> parameters) {
    Function<WorkloadParameters, Workload> factory = FACTORIES.get(name);
    if (factory == null) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "unknown workload \"" + name + "\"; the workloads are " + getNames());
    }
    var workloadParameters = new WorkloadParameters(rowCount, seed, parameters);
    Workload workload = factory.apply(workloadParameters);
    workloadParameters.rejectUnreadParameters();
    return workload;
  }
}
