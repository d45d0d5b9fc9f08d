package dev.fdrepair.testkit;

/** Marks the assertion that shows an open bug, which the README lists under "Known issues". */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Runs {@code assertion}, which checks the correct behaviour, and returns only if it throws an
   * {@link AssertionError} whose message contains {@code expectedMessage}. Any other failure
   * propagates.
   */
  public static void expectFailure(String expectedMessage, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(expectedMessage)) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "the assertion passed; remove expectFailure and the known issue: " + expectedMessage);
  }
}
