package dev.fdrepair.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class LogConfiguratorTest {
  @Test
  void internalErrorIsLoggedWithoutItsCellValue() {
    var failure = FdRepairException.from(new NumberFormatException("For input string: secret"));

    assertThat(formatRecord(failure))
        .contains("INTERNAL", "Caused by: java.lang.NumberFormatException", "\tat ")
        .doesNotContain("secret");
  }

  @Test
  void diskErrorKeepsItsMessage() {
    var failure = new UncheckedIOException(new IOException("No space left on device"));

    assertThat(formatRecord(failure)).containsOnlyOnce("No space left on device");
  }

  private static String formatRecord(Throwable failure) {
    var context = new LoggerContext();
    var _ = new LogConfigurator().configure(context);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    var appender = (ConsoleAppender<ILoggingEvent>) root.iteratorForAppenders().next();
    var event = new LoggingEvent("", root, Level.ERROR, "A request failed", failure, null);
    return new String(appender.getEncoder().encode(event), UTF_8);
  }
}
