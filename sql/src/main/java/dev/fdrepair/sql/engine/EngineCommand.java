package dev.fdrepair.sql.engine;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The command line of the engine's process. */
final class EngineCommand {
  /** These are meant for the node. Its agents and ports must not exist a second time. */
  private static final List<String> JVM_OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private EngineCommand() {}

  /** The driver extracts its library of 70 MB into {@code libraryDirectory}. */
  static ProcessBuilder createBuilder(
      Path workingDirectory, Path libraryDirectory, EngineLimits limits) {
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + (limits.getHeapBytes() >> 20) + "m",
                "-Xms24m",
                "-Xmn12m",
                "-XX:+UseSerialGC",
                "-XX:CICompilerCount=2",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                // A crash report or a core file would contain cell values, and could fill the disk.
                "-XX:+SuppressFatalErrorMessage",
                "-XX:-CreateCoredumpOnCrash",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + libraryDirectory.toAbsolutePath(),
                EngineMain.class.getName(),
                Long.toString(limits.nodeHeapBytes()))
            .directory(workingDirectory.toFile())
            // The message of an uncaught C++ exception can contain a cell value.
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    return builder;
  }

  private static String getAbsoluteClassPath() {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
