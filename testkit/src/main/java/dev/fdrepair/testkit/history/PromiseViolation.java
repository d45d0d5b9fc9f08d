package dev.fdrepair.testkit.history;

/** Evidence that a history breaks {@code promise}. */
public record PromiseViolation(Promise promise, String description) {
  @Override
  public String toString() {
    return promise + ": " + description;
  }
}
