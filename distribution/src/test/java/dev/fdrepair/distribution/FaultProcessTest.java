package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.fault.Fault;
import dev.fdrepair.testkit.fault.FaultSuite;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The short form of the fault suite: each kind of fault once. */
class FaultProcessTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void everyPromiseHoldsThroughEveryKindOfFault(@TempDir Path directory)
      throws IOException, SQLException {
    var options = new FaultSuite.Options(directory, 3, 100, 1);

    FaultSuite.Result result = FaultSuite.runFaults(options, List.of(Fault.values()), _ -> {});

    assertThat(result.lifecycle().findViolations()).isEmpty();
    assertThat(result.lifecycle().getCommittedTransactionCount()).isPositive();
    assertThat(result.transactions().findViolations()).isEmpty();
    assertThat(result.transactions().getCommittedCount()).isPositive();
    History history = result.history();
    assertThat(HistoryChecker.findViolations(history)).isEmpty();
    assertThat(history.getAcknowledgedWriteCount()).isPositive();
    assertThat(history.getCommittedPasses()).anyMatch(pass -> !pass.log().isEmpty());
  }
}
