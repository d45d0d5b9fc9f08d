package dev.fdrepair.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.NodeJvm;
import dev.fdrepair.formats.io.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoryTest {
  @Test
  @Timeout(60)
  void isDeletedAfterItsProcessIsKilled(@TempDir Path parent)
      throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
            NodeJvm.getJavaExecutable(), "-Xmx64m", Owner.class.getName(), parent.toString());
    builder.environment().putAll(NodeJvm.getEnvironment());
    Process owner = builder.start();
    assertThat(Path.of(owner.inputReader().readLine())).hasContent("cells");

    try (WatchService watcher = parent.getFileSystem().newWatchService()) {
      parent.register(watcher, StandardWatchEventKinds.ENTRY_DELETE);
      owner.destroyForcibly();
      watcher.take();
    }

    assertThat(parent).isEmptyDirectory();
  }

  /** Prints the path of a file in a temporary directory, and waits for the end of its input. */
  static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) throws IOException {
      try (var directory = new TemporaryDirectory(Path.of(arguments[0]))) {
        System.out.println(Files.writeString(directory.getPath().resolve("data"), "cells"));
        var _ = System.in.readAllBytes();
      }
    }
  }
}
