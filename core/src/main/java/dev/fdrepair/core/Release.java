package dev.fdrepair.core;

import com.google.common.collect.Comparators;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * This process's release, and the cluster version that it runs. After a rolling upgrade that is the
 * previous release's, until an operator finalizes the upgrade. Thread-safe.
 */
public final class Release {
  /** Tests of a single component have no cluster that raises the version, so they set this. */
  private static final String INITIAL_VERSION_PROPERTY = "fdrepair.test.version";

  private static final AtomicReference<ClusterVersion> ACTIVE_VERSION =
      new AtomicReference<>(
          ClusterVersion.toRunnable(Integer.getInteger(INITIAL_VERSION_PROPERTY, 0)));

  private Release() {}

  /** Returns the version in the jar's manifest. */
  public static String getName() {
    return Objects.requireNonNullElse(
        Release.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }

  /** Returns the version whose formats and messages this process writes. */
  public static ClusterVersion getActiveVersion() {
    return ACTIVE_VERSION.get();
  }

  /** Notes that the cluster has finalized {@code version}. The active version never falls. */
  public static void raiseActiveVersion(ClusterVersion version) {
    if (version.getNumber() > getActiveVersion().getNumber()) {
      ACTIVE_VERSION.accumulateAndGet(version, Comparators::max);
    }
  }
}
