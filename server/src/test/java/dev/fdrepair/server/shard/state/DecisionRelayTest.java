package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Transport;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 of 9, whose relays are the nodes 5 and 3. */
class DecisionRelayTest {
  private static final OperationDecision COMMITTED =
      OperationDecision.newBuilder().setOutcome(Outcome.COMMITTED).build();

  private final Environment environment = Environment.createReal();
  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();

  private record Call(int nodeId, CompletableFuture<OperationDecision> response) {}

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherRelayCanAnswerOnceThePrimaryIsOverdue(int answeringIndex) throws InterruptedException {
    CompletableFuture<OperationDecision> decision = fetchDecision();
    List<Call> relayCalls = List.of(calls.take(), calls.take());

    relayCalls.get(answeringIndex).response().complete(COMMITTED);

    assertThat(relayCalls).map(Call::nodeId).containsExactly(5, 3);
    assertThat(decision.join()).isEqualTo(COMMITTED);
  }

  @Test
  void nodeAsksTheControllerIfBothRelaysFail() throws InterruptedException {
    CompletableFuture<OperationDecision> decision = fetchDecision();
    var failure = new FdRepairException(ErrorCode.UNAVAILABLE, "the connection was refused");

    calls.take().response().completeExceptionally(failure);
    calls.take().response().completeExceptionally(failure);
    calls.take().response().complete(COMMITTED);

    assertThat(decision.join()).isEqualTo(COMMITTED);
  }

  private CompletableFuture<OperationDecision> fetchDecision() {
    Transport transport =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("call")) {
                return null;
              }
              var call = new Call((int) arguments[0], new CompletableFuture<>());
              calls.add(call);
              return (Object) call.response();
            });
    List<NodeConfig> nodes =
        IntStream.rangeClosed(1, 9)
            .mapToObj(index -> new NodeConfig(new NodeAddress("127.0.0." + index, 7400), ""))
            .toList();
    var controller = new ControllerClient(environment, transport, ClusterConfig.of("test", nodes));
    return new DecisionRelay(environment.scheduler(), transport, controller, 4)
        .getFetcher()
        .fetchDecision(7);
  }
}
