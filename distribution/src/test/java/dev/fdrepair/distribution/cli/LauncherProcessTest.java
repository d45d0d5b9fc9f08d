package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commands that depend on their process's locale and terminal, run through the launcher. */
@Timeout(120)
class LauncherProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String CSV = "id,zip,city\n1,02134,Boston\n";

  @Test
  void nonAsciiArgumentWorksIfTheLocaleIsNotInstalled() throws Exception {
    CLUSTER.createTable("accents", CSV, "zip -> city");

    var _ =
        runScript(
            "LC_ALL=xx_XX.UTF-8 \"$LAUNCHER\" put accents id=1 city=$'Z\\303\\274rich' --cluster cluster");

    assertThat(CLUSTER.readOutput("export accents")).containsExactly("1,02134,Zürich");
  }

  @Test
  void rulesOnATerminalHaveEscapedControlCharacters() throws Exception {
    CLUSTER.createTable("escapes", CSV, "zip -> city\nignore zip = '\033[2J'\n");

    String output =
        runScript(
            "script --quiet --return --command '\"$LAUNCHER\" rules show escapes --cluster cluster </dev/null' /dev/null");

    assertThat(output).contains("zip -> city", "[2J'").doesNotContain("\033");
  }

  @Test
  void jarsOfTwoReleasesAreRefused() throws Exception {
    String output =
        runScript(
            """
            mkdir lib && touch lib/fdrepair-core-0.3.0.jar
            FDREPAIR_LIB=lib "$LAUNCHER" --version || exit
            touch lib/fdrepair-core-0.2.0.jar
            FDREPAIR_LIB=lib "$LAUNCHER" --version
            echo "exit code $?"
            """);

    assertThat(output).contains("jars of several releases", "exit code 2");
  }

  /** Returns the output of {@code script}, in which LAUNCHER runs the test's classes. */
  private static String runScript(String script) throws IOException, InterruptedException {
    CLUSTER.writeFile("java-options", "-cp \"" + System.getProperty("java.class.path") + "\"");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", script)
            .directory(CLUSTER.resolvePath("").toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "LAUNCHER", Path.of("src/main/sh/fdrepair").toAbsolutePath().toString(),
                "JAVA_HOME", System.getProperty("java.home"),
                "JAVA_OPTS", "@java-options",
                "SHELL", "/bin/sh",
                "FDREPAIR_STARTUP_CACHE", "off"));
    Process process = builder.start();
    try {
      var output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
