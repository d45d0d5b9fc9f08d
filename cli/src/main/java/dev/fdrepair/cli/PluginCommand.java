package dev.fdrepair.cli;

import java.util.concurrent.Callable;

/**
 * A picocli {@code @Command} that another module adds to {@link Main} through {@link
 * java.util.ServiceLoader}. It returns an {@link ExitCodes exit code} or throws FdRepairException.
 */
public interface PluginCommand extends Callable<Integer> {}
