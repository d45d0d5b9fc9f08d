package dev.fdrepair.testkit.sim;

/** Unwinds the stack of a killed process's code, which must have no further effect. */
final class ProcessKilledError extends Error {
  ProcessKilledError() {
    super("the simulated process was killed", null, false, false);
  }
}
