package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.Retention;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class VersionPinsTest {
  private static final long LEASE_NANOS = ControllerClient.PIN_LEASE_DURATION.toNanos();

  private final AtomicLong clock = new AtomicLong();
  private final VersionPins pins = new VersionPins(clock::get);
  private final CatalogFixture fixture = new CatalogFixture();

  @Test
  void newLeaderReleasesNothingForOneLease() {
    fixture.createTableWithRules();

    assertThat(getOldestVersion()).isZero();
    clock.addAndGet(LEASE_NANOS);
    assertThat(getOldestVersion()).isEqualTo(1);
  }

  @Test
  void pinRetainsOnlyItsVersionUntilTheLeaseExpires() {
    fixture.createTableWithRules();
    clock.addAndGet(LEASE_NANOS);
    long pinnedVersion =
        pins.pinCurrentVersion(fixture::getCatalog, CatalogFixture.TABLE).getVersion();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);

    assertThat(getOldestVersion()).isEqualTo(pinnedVersion + 2);
    assertThat(computeRetention().getPinnedVersionsList()).containsExactly(pinnedVersion);
    clock.addAndGet(LEASE_NANOS + 1);
    assertThat(computeRetention().getPinnedVersionsList()).isEmpty();
  }

  private long getOldestVersion() {
    return computeRetention().getOldestVersion();
  }

  private Retention computeRetention() {
    return pins.computeRetention(fixture.getCatalog(), fixture.getHistory().table());
  }
}
