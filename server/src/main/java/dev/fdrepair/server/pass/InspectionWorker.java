package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.Optional;
import java.util.function.Function;

/** The worker functions of verify and check. Only the first worker returns the report. */
public final class InspectionWorker {
  static final JobType<TableInput, ViolationReport> VERIFY_JOB =
      new JobType<>("verify", TableInput.parser(), ViolationReport.parser(), JobType.Kind.LEADER);
  static final JobType<TableInput, ViolationReport> CHECK_JOB =
      new JobType<>("check", TableInput.parser(), ViolationReport.parser(), JobType.Kind.LEADER);

  private InspectionWorker() {}

  public static void registerFunctions(WorkerService workers, LocalSnapshots snapshots) {
    workers.registerFunction(
        VERIFY_JOB,
        (job, input) ->
            Optional.of(snapshots.readShards(job, input, local -> verifyTable(local, input))));
    workers.registerFunction(
        CHECK_JOB,
        (job, input) ->
            Optional.of(snapshots.readShards(job, input, local -> checkTable(local, input))));
  }

  private static ViolationReport verifyTable(
      LocalSnapshots.WorkerInput input, TableInput parameters) {
    boolean haveReferencesChanged =
        parameters.hasReferenceFingerprint()
            && parameters.getReferenceFingerprint() != input.referenceFingerprint();
    return inspectTable(
        input,
        context ->
            ViolationReports.verifyTable(context).setReferencesChanged(haveReferencesChanged));
  }

  private static ViolationReport checkTable(
      LocalSnapshots.WorkerInput input, TableInput parameters) {
    return inspectTable(input, context -> ViolationReports.checkTable(context, parameters));
  }

  private static ViolationReport inspectTable(
      LocalSnapshots.WorkerInput input,
      Function<WorkerContext, ViolationReport.Builder> inspector) {
    input.prepareFullExchange();
    WorkerContext context = input.context();
    long rowCount = context.exchange().sumLongs(LocalSnapshots.countRows(context))[0];
    ViolationReport report = inspector.apply(context).setRows(rowCount).build();
    return context.exchange().getWorkerIndex() == 0 ? report : ViolationReport.getDefaultInstance();
  }
}
