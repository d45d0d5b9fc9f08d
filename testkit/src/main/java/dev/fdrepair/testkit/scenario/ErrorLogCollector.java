package dev.fdrepair.testkit.scenario;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Collects the errors that the product logs, each of which is a bug that no client may have seen.
 */
final class ErrorLogCollector extends AppenderBase<ILoggingEvent> implements AutoCloseable {
  private final Logger productLogger = (Logger) LoggerFactory.getLogger("dev.fdrepair");
  private final List<String> errors;

  /** Adds to {@code errors} until it is closed. Only one scenario runs at a time. */
  ErrorLogCollector(List<String> errors) {
    this.errors = errors;
    start();
    productLogger.addAppender(this);
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (event.getLevel().isGreaterOrEqual(Level.ERROR)) {
      errors.add(
          "logged: "
              + event.getFormattedMessage()
              + " "
              + ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
  }

  @Override
  public void close() {
    productLogger.detachAppender(this);
  }
}
