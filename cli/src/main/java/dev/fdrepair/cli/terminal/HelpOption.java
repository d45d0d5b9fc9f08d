package dev.fdrepair.cli.terminal;

import picocli.CommandLine.Option;

/** The picocli mixin for {@code --help} without {@code --version}. */
public final class HelpOption {
  @Option(
      names = {"-h", "--help"},
      order = 101,
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;
}
