package dev.fdrepair.testkit.scenario;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import dev.fdrepair.cli.process.LogConfigurator;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Collects logged errors, each of which is a bug that no client may have seen. */
final class ErrorLogCollector extends AppenderBase<ILoggingEvent> implements AutoCloseable {
  /** The Raft library logs these consequences of injected faults as errors. */
  private static final Pattern INJECTED_FAULT =
      Pattern.compile(
          "No space left|Input/output error|ProcessKilledError|CorruptFileException|terminating after a fatal failure|the replica has stopped");

  private final Logger productLogger = (Logger) LoggerFactory.getLogger("dev.fdrepair");
  private final Logger raftLogger = (Logger) LoggerFactory.getLogger("io.microraft");
  private final List<String> errors;

  /** Adds to {@code errors} until it is closed. Only one scenario runs at a time. */
  ErrorLogCollector(List<String> errors) {
    this.errors = errors;
    start();
    productLogger.addAppender(this);
    raftLogger.addAppender(this);
    raftLogger.setAdditive(System.getProperty(LogConfigurator.LEVEL_PROPERTY) != null);
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (event.getLevel().isGreaterOrEqual(Level.ERROR)) {
      String text =
          event.getFormattedMessage()
              + " "
              + ThrowableProxyUtil.asString(event.getThrowableProxy());
      if (!INJECTED_FAULT.matcher(text).find()) {
        errors.add("logged: " + text);
      }
    }
  }

  @Override
  public void close() {
    productLogger.detachAppender(this);
    raftLogger.detachAppender(this);
    raftLogger.setAdditive(true);
  }
}
