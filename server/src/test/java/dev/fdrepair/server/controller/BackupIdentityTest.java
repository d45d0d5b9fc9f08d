package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.controller.proto.BackupState;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupIdentityTest {
  private static final int COPY_TOKEN = 7;

  /** A copy that was made before the end of an upgrade changes its identity only at that end. */
  @ParameterizedTest
  @CsvSource({"0, 0", "5, 0", "7, 1000"})
  void copyKeepsOnlyAScheduleThatItHasSetItself(int scheduleToken, long expectedIntervalMillis) {
    var fixture = new CatalogFixture();
    CatalogCommand.Builder schedule = CatalogCommand.newBuilder();
    schedule
        .getBackupBuilder()
        .getSetScheduleBuilder()
        .setIntervalMillis(1_000)
        .setCopyToken(scheduleToken);
    fixture.applyCommand(schedule);
    CatalogCommand.Builder change = CatalogCommand.newBuilder();
    change
        .getBackupBuilder()
        .getChangeIdentityBuilder()
        .setClusterIdSuffix("_copy")
        .setCopyToken(COPY_TOKEN);

    fixture.applyCommand(change);

    BackupState state = fixture.getCatalog().state().getBackup();
    assertThat(state.getClusterIdSuffix()).isEqualTo("_copy");
    assertThat(state.getStatus().getSchedule().getIntervalMillis())
        .isEqualTo(expectedIntervalMillis);
  }
}
