package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.InspectRequest;
import dev.fdrepair.client.admin.proto.InspectResponse;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.job.JobCoordinator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves verify and check. They change nothing, so they take no lock and have no controller record:
 * after a change of leader, the client's next poll starts the job again. One runs at a time, which
 * bounds the workers' memory. Thread-safe.
 */
public final class InspectionService {
  private final Environment environment;
  private final FdRepairClient client;
  private final Controller controller;
  private final JobCoordinator jobs;
  private final Map<Long, Inspection> inspections = new LinkedHashMap<>();

  public InspectionService(FdRepairClient client, Controller controller, JobCoordinator jobs) {
    this.environment = client.getEnvironment();
    this.client = client;
    this.controller = controller;
    this.jobs = jobs;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(AdminMethods.INSPECT_TABLE, this::pollInspection);
  }

  private synchronized CompletableFuture<InspectResponse> pollInspection(InspectRequest request) {
    Leadership leadership = controller.getLeadership();
    Inspection inspection = inspections.get(request.getRequestId());
    if (inspection == null || !inspection.belongsTo(leadership)) {
      if (inspections.values().stream()
          .anyMatch(other -> other.belongsTo(leadership) && other.isRunning())) {
        return reportWaiting();
      }
      inspection = startInspection(request, leadership);
    }
    return inspection.pollResponse();
  }

  private Inspection startInspection(InspectRequest request, Leadership leadership) {
    var inspection = new Inspection(client, leadership, request);
    inspection.start(controller, jobs);
    inspections.put(request.getRequestId(), inspection);
    inspection
        .getLease()
        .scheduleExpiry(() -> discardInspection(request.getRequestId(), inspection));
    return inspection;
  }

  private CompletableFuture<InspectResponse> reportWaiting() {
    var response = new CompletableFuture<InspectResponse>();
    InspectResponse waiting =
        InspectResponse.newBuilder()
            .setPhase(new Progress.Waiting("another verify or check is running").getLabel())
            .build();
    environment
        .scheduler()
        .schedule(Controller.LONG_POLL_TIMEOUT, () -> response.complete(waiting));
    return response;
  }

  private synchronized void discardInspection(long requestId, Inspection inspection) {
    inspections.remove(requestId, inspection);
    inspection.cancel();
  }
}
