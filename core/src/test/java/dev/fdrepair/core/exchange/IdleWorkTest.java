package dev.fdrepair.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class IdleWorkTest {
  private final IdleWork idleWork = new IdleWork();
  private final CompletableFuture<Boolean> round = new CompletableFuture<>();
  private final List<String> calls = new ArrayList<>();

  @Test
  void enclosingWorkFollowsTheInnerWorkAndOutlastsIt() {
    idleWork.runStep(
        () -> {
          idleWork.runStep(() -> idleWork.workUntil(round), () -> recordCall("inner") < 2);
          idleWork.workUntil(round);
        },
        () -> recordCall("outer") < 0);
    idleWork.workUntil(round);

    assertThat(calls).containsExactly("inner", "inner", "outer", "outer");
  }

  @Test
  void noWorkStartsAfterTheRoundHasEnded() {
    idleWork.runStep(
        () ->
            idleWork.runStep(
                () -> idleWork.workUntil(round), () -> round.complete(recordCall("inner") > 0)),
        () -> recordCall("outer") < 0);

    assertThat(calls).containsExactly("inner");
  }

  /** Returns the number of calls so far. */
  private int recordCall(String name) {
    calls.add(name);
    return calls.size();
  }
}
