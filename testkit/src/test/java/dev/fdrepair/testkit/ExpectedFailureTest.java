package dev.fdrepair.testkit;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void acceptsTheExpectedFailure() {
    assertThatCode(() -> expectFailure("stale", () -> fail("stale row")))
        .doesNotThrowAnyException();
  }

  @Test
  void failsOnceTheAssertionPasses() {
    assertThatThrownBy(() -> expectFailure("stale", () -> {}))
        .hasMessageContaining("the assertion passed");
  }

  @Test
  void propagatesOtherFailures() {
    var exception = new IllegalStateException("stale");
    Runnable throwException =
        () -> {
          throw exception;
        };

    assertThatThrownBy(() -> expectFailure("stale", throwException)).isSameAs(exception);
    assertThatThrownBy(() -> expectFailure("stale", () -> fail("timeout"))).hasMessage("timeout");
  }
}
