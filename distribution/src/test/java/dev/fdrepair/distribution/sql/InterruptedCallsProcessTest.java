package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.testkit.history.ListRowSource;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Java client calls whose thread is interrupted. The simulator has no interrupts. */
@Timeout(120)
class InterruptedCallsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  private static final String TABLE = "interrupted";

  @AutoClose private FdRepairClient client;

  @BeforeEach
  void createTable() throws Exception {
    CLUSTER.createDirtyTable(TABLE);
    client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN);
  }

  @AfterEach
  void dropTable() {
    var _ = Thread.interrupted();
    client.getAdminClient().dropTable(TABLE);
  }

  @Test
  void interruptAfterAWriteWasSentIsAnUnknownOutcome() {
    Table table = interruptAfter(RowMethods.WRITE_ROWS).openTable(TABLE);

    assertInterrupted(ErrorCode.OUTCOME_UNKNOWN, () -> table.delete(Key.of("1")));

    assertThat(table.get(Key.of("1"))).isEmpty();
  }

  @Test
  void interruptedThreadSendsNoWrite() {
    Table table = interruptAfter(RowMethods.WRITE_ROWS).openTable(TABLE);
    assertThat(table.get(Key.of("1"))).isPresent();
    Thread.currentThread().interrupt();

    assertInterrupted(ErrorCode.ABORTED, () -> table.delete(Key.of("1")));

    assertThat(table.get(Key.of("1"))).isPresent();
  }

  @Test
  void interruptAfterAnAdministrativeChangeWasSentIsAnUnknownOutcome() {
    AdminClient admin = interruptAfter(AdminMethods.SET_RULES).getAdminClient();

    assertInterrupted(ErrorCode.OUTCOME_UNKNOWN, () -> admin.setRules(TABLE, "city -> zip"));

    assertThat(admin.getRules(TABLE).getText()).isEqualTo("city -> zip");
  }

  @Test
  void closedClientAbortsEveryCall() {
    FdRepairClient closedClient = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN);
    Map<String, ThrowingCallable> calls = createCalls(closedClient);
    closedClient.close();

    assertAborted(calls);
  }

  @Test
  void interruptedThreadAbortsEveryCall() {
    Map<String, ThrowingCallable> calls = createCalls(client);
    Thread.currentThread().interrupt();

    assertAborted(calls);
  }

  @Test
  void interruptDuringTheWaitForAPassIsAnUnknownOutcome() throws Exception {
    CLUSTER.repairTable(TABLE);
    PassClient passes = interruptAfter(AdminMethods.AWAIT_PASS).getPassClient();

    assertInterrupted(ErrorCode.OUTCOME_UNKNOWN, () -> passes.awaitPass(TABLE, 1, _ -> {}));
  }

  @Test
  void interruptAfterTheCommitOfALoadIsNoFailure() {
    BulkLoader loader = interruptAfter(LoadMethods.AWAIT_COMPACTION).getLoader();
    var source = new ListRowSource(List.of("id"), List.of(List.of("4")));

    LoadResult result =
        loader.loadRows(LoadRequest.of(TABLE, List.of(), List.of()), source, _ -> {});

    assertThat(Thread.interrupted()).isTrue();
    assertThat(result.rowCount()).isOne();
  }

  /**
   * Returns a client that interrupts this thread instead of delivering the first result of {@code
   * method}.
   */
  private FdRepairClient interruptAfter(Method<?, ?> method) {
    Thread thread = Thread.currentThread();
    var hasInterrupted = new AtomicBoolean();
    InvocationHandler handler =
        (_, transportMethod, arguments) -> {
          Object result = transportMethod.invoke(client.getTransport(), arguments);
          if (!(result instanceof CompletableFuture<?> response) || !method.equals(arguments[1])) {
            return result;
          }
          if (thread.isInterrupted() && thread.equals(Thread.currentThread())) {
            // The caller will not wait, but the test must see the request's effect.
            var _ = response.handle((_, _) -> true).join();
            return response;
          }
          return response.thenCompose(value -> {
            if (hasInterrupted.getAndSet(true)) {
              return CompletableFuture.<Object>completedFuture(value);
            }
            thread.interrupt();
            return new CompletableFuture<>();
          });
        };
    var transport =
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, handler);
    return FdRepairClient.create(
        client.getEnvironment(), transport, CLUSTER.getDirectory().readConfig());
  }

  private static Map<String, ThrowingCallable> createCalls(FdRepairClient caller) {
    Table table = caller.openTable(TABLE);
    table.put(Key.of("1"), Map.of());
    PassClient passes = caller.getPassClient();
    AdminClient admin = caller.getAdminClient();
    var source = new ListRowSource(List.of("id"), List.of(List.of("4")));
    return Map.of(
        "awaitPass", () -> passes.awaitPass(TABLE, 1, _ -> {}),
        "repairTable", () -> passes.repairTable(TABLE, PassOptions.getDefaultInstance()),
        "abortPass", () -> passes.abortPass(TABLE),
        "put", () -> table.put(Key.of("1"), Map.of()),
        "get", () -> table.get(Key.of("1")),
        "getAll", () -> table.getAll(List.of(Key.of("1"), Key.of("2"))),
        "setRules", () -> admin.setRules(TABLE, "city -> zip"),
        "getClusterStatus", admin::getClusterStatus,
        "loadRows",
            () ->
                caller
                    .getLoader()
                    .loadRows(LoadRequest.of(TABLE, List.of(), List.of()), source, _ -> {}));
  }

  private static void assertAborted(Map<String, ThrowingCallable> calls) {
    assertSoftly(softly ->
        calls.forEach((name, call) ->
            softly
                .assertThat(catchThrowableOfType(FdRepairException.class, call).getCode())
                .as(name)
                .isEqualTo(ErrorCode.ABORTED)));
  }

  private static void assertInterrupted(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    assertThat(Thread.interrupted()).isTrue();
  }
}
