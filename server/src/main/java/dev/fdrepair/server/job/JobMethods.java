package dev.fdrepair.server.job;

import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;

/** The methods of {@code job.proto}, all of which are idempotent. */
final class JobMethods {
  /** Starts the worker and then responds like {@link #POLL}. */
  static final Method<StartJobRequest, WorkerStatus> START =
      Method.of("job.start", Role.NODE, StartJobRequest.parser(), WorkerStatus.parser());

  /** Responds when the worker ends, or else after a short time with its phase. */
  static final Method<JobId, WorkerStatus> POLL =
      Method.of("job.poll", Role.NODE, JobId.parser(), WorkerStatus.parser());

  /** Cancels the worker if it still runs, and releases its result. */
  static final Method<JobId, WorkerTraffic> FINISH =
      Method.of("job.finish", Role.NODE, JobId.parser(), WorkerTraffic.parser());

  private JobMethods() {}
}
