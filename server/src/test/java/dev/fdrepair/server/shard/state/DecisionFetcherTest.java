package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DecisionFetcherTest {
  private static final OperationDecision COMMITTED =
      OperationDecision.newBuilder().setOutcome(Outcome.COMMITTED).build();

  private final List<CompletableFuture<OperationDecision>> questions = new ArrayList<>();
  private final DecisionFetcher fetcher =
      new DecisionFetcher(_ -> {
        questions.add(new CompletableFuture<>());
        return questions.getLast();
      });

  @Test
  void callersShareTheNextQuestionAndNeverTheOneInFlight() {
    CompletableFuture<OperationDecision> first = fetcher.fetchDecision(7);
    CompletableFuture<OperationDecision> second = fetcher.fetchDecision(7);
    CompletableFuture<OperationDecision> third = fetcher.fetchDecision(7);
    assertThat(questions).hasSize(1);

    questions.getFirst().complete(OperationDecision.getDefaultInstance());
    assertThat(first).isCompletedWithValue(OperationDecision.getDefaultInstance());
    assertThat(second).isNotDone();

    questions.getLast().complete(COMMITTED);
    assertThat(second).isCompletedWithValue(COMMITTED);
    assertThat(third).isCompletedWithValue(COMMITTED);
    assertThat(questions).hasSize(2);
  }
}
