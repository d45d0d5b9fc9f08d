package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.fdrepair.cli.Main;
import dev.fdrepair.cli.cluster.NodeJvm;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunMemoryProcessTest {
  private static final int GROUP_COUNT = 8_000;
  private static final int GROUP_SIZE = 8;

  @TempDir Path directory;

  @Test
  void rewriteLogMayExceedTheHeapOfTheCommand() throws IOException, InterruptedException {
    writeTable("input.csv", group -> LimitTable.padText("wrong" + group, 16_000));
    writeTable("expected.csv", group -> "city" + group);
    Files.writeString(directory.resolve("rules.fd"), "zip -> city");
    Path messageFile = directory.resolve("messages");
    var command =
        new ProcessBuilder(
                NodeJvm.getJavaExecutable(),
                "-Xmx96m",
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                Main.class.getName(),
                "run",
                "--input=input.csv",
                "--rules=rules.fd",
                "--output=output.csv",
                "--log=log.csv",
                "--key=id",
                "--nodes=1",
                "--max-rewrite-share=1")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(messageFile.toFile());
    command.environment().putAll(NodeJvm.getEnvironment());

    Process process = command.start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroy();
    }

    assertThat(process.exitValue())
        .as("exit code after %s", Files.readString(messageFile))
        .isZero();
    assertThat(Files.mismatch(directory.resolve("output.csv"), directory.resolve("expected.csv")))
        .isEqualTo(-1);
    try (Stream<String> lines = Files.lines(directory.resolve("log.csv"))) {
      assertThat(lines.skip(1).map(line -> Splitter.on(',').splitToList(line).getFirst()))
          .isEqualTo(
              IntStream.range(0, GROUP_COUNT).mapToObj(group -> "" + group * GROUP_SIZE).toList());
    }
  }

  private void writeTable(String fileName, IntFunction<String> firstCitiesByGroup)
      throws IOException {
    try (Writer writer = Files.newBufferedWriter(directory.resolve(fileName))) {
      writer.write("id,zip,city\n");
      for (int row = 0; row < GROUP_COUNT * GROUP_SIZE; row++) {
        int group = row / GROUP_SIZE;
        String city = row % GROUP_SIZE == 0 ? firstCitiesByGroup.apply(group) : "city" + group;
        writer.write(row + "," + group + "," + city + "\n");
      }
    }
  }
}
