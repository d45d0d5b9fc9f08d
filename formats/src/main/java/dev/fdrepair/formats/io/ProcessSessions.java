package dev.fdrepair.formats.io;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Shields child processes from the signals of the terminal and of this process group. */
public final class ProcessSessions {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private ProcessSessions() {}

  /** Returns a command that runs {@code command} in a new session, if this system has setsid. */
  public static List<String> detachCommand(List<String> command) {
    return Files.isExecutable(SETSID)
        ? Stream.concat(Stream.of(SETSID.toString()), command.stream()).toList()
        : command;
  }
}
