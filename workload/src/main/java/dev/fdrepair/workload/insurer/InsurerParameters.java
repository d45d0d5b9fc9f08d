package dev.fdrepair.workload.insurer;

import dev.fdrepair.workload.WorkloadParameters;

/** The error and skew parameters that {@link InsurerWorkload} documents. */
record InsurerParameters(
    double errorRate, double repeatedErrorRate, double placeholderShare, double hotZipShare) {
  static InsurerParameters readFrom(WorkloadParameters parameters) {
    return new InsurerParameters(
        parameters.getFraction("error-rate", 0.01),
        parameters.getFraction("repeated-error-rate", 0),
        parameters.getFraction("placeholder-share", 0),
        parameters.getFraction("hot-zip-share", 0.0075));
  }
}
