package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request's first attempt arrives after its retry, and after the table has been recreated. */
class DelayedRequestTest {
  private static final Duration REQUEST_DELAY = Duration.ofSeconds(60);
  private static final int EVICTING_CLIENT_COUNT = 4_100;
  private static final int EVICTING_REQUEST_COUNT = 260;

  private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void delayedRulesDoNotReachARecreatedTable() {
    delayFirstAttempt(AdminMethods.SET_RULES, () -> fixture.admin.setRules(TABLE, "city -> zip"));

    assertThat(fixture.admin.getRules(TABLE).getVersion()).isEqualTo(1);
  }

  @Test
  void delayedScheduleDoesNotReachARecreatedTable() {
    delayFirstAttempt(
        AdminMethods.SET_SCHEDULE, () -> fixture.passes.setSchedule(TABLE, Duration.ofHours(1)));

    assertThat(fixture.passes.listPasses(TABLE).getScheduleIntervalMillis()).isZero();
  }

  @Test
  void delayedIndexDoesNotReachARecreatedTable() {
    delayFirstAttempt(AdminMethods.SET_INDEX, () -> fixture.admin.createIndex(TABLE, "city"));

    assertThat(fixture.admin.getTable(TABLE).getIndexesMap()).isEmpty();
  }

  @Test
  void delayedPassDoesNotReachARecreatedTable() {
    delayFirstAttempt(
        AdminMethods.START_PASS,
        () -> {
          // The controller keeps no record of a rejected retry.
          fixture.admin.dropTable(TABLE);
          fixture.loadRows(List.of("id"), List.of(List.of("1")));
          assertThatThrownBy(
                  () -> fixture.passes.startRepair(TABLE, PassOptions.getDefaultInstance()))
              .hasMessageContaining("rules");
        });

    assertThat(fixture.passes.listPasses(TABLE).getPassesList()).isEmpty();
  }

  @Test
  void delayedUnchangedRulesDoNotRevertLaterRules() {
    fixture.loadDirtyTable(1);
    String text = fixture.admin.getRules(TABLE).getText();
    AtomicBoolean isDelayed = delayNextRequest(AdminMethods.SET_RULES);

    try (var _ = fixture.admin.beginLoad(TABLE)) {
      assertThat(fixture.admin.setRules(TABLE, text).getCurrent().getVersion()).isEqualTo(1);
    }
    fixture.admin.setRules(TABLE, "city -> zip");
    assertThat(isDelayed).isTrue();
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(fixture.admin.getRules(TABLE).getText()).isEqualTo("city -> zip");
  }

  @Test
  void delayedIndexCreationDoesNotRevertItsDrop() {
    fixture.loadDirtyTable(1);
    delayNextRequest(AdminMethods.SET_INDEX);

    fixture.admin.dropIndex(TABLE, fixture.admin.createIndex(TABLE, "city"));
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(fixture.admin.getTable(TABLE).getIndexesMap()).isEmpty();
  }

  @Test
  void delayedLoadDoesNotLockARecreatedTable() {
    fixture.loadDirtyTable(1);
    delayNextRequest(AdminMethods.BEGIN_LOAD);
    CompletableFuture<?> load =
        fixture
            .cluster
            .getProcess(0)
            .getScheduler()
            .startTask("load", () -> fixture.admin.beginLoad(TABLE));
    fixture.simulation.runFor(Duration.ofMillis(10));

    fixture.admin.dropTable(TABLE);
    fixture.loadDirtyTable(1);
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(load).isCompletedExceptionally();
    assertThat(FdRepairException.from(load.exceptionNow()).getCode())
        .isIn(ErrorCode.TABLE_NOT_FOUND, ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void delayedWriteIsNotAppliedAgainAfterItsSessionWasEvicted() {
    fixture.loadDirtyTable(1);
    TableDescriptor descriptor = fixture.admin.getTable(TABLE);
    Table table = fixture.client.openTable(descriptor);
    Key key = Key.of("0");
    long startNanos = fixture.simulation.getNanoTime();
    delayNextRequest(RowMethods.WRITE_ROWS);
    table.put(key, Map.of("city", "delayed"));

    // The last clients begin to write after the first eviction.
    for (int index = 0; index < EVICTING_CLIENT_COUNT; index++) {
      FdRepairClient.create(
              fixture.client.getEnvironment(),
              fixture.client.getTransport(),
              fixture.client.getControllerClient())
          .openTable(descriptor)
          .put(key, Map.of("city", "city" + index));
    }
    assertThat(fixture.simulation.getNanoTime() - startNanos).isLessThan(REQUEST_DELAY.toNanos());
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(table.get(key).orElseThrow().getText("city"))
        .isEqualTo("city" + (EVICTING_CLIENT_COUNT - 1));
  }

  @Test
  void delayedPassDoesNotRunAgainAfterItsRecordWasEvicted() {
    fixture.loadDirtyTable(1);
    delayNextRequest(AdminMethods.START_PASS);
    var _ = fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());

    evictAndDeliver(() -> fixture.admin.beginLoad(TABLE).close());

    assertThat(fixture.passes.listPasses(TABLE).getPassesList()).hasSize(1);
  }

  @Test
  void delayedCreationDoesNotRevertADropAfterItsRecordWasEvicted() {
    fixture.loadDirtyTable(1);
    delayNextRequest(AdminMethods.CREATE_TABLE);
    fixture.admin.createTable("dropped", Schema.of(List.of("id"), List.of("id"), List.of()));
    fixture.admin.dropTable("dropped");

    evictAndDeliver(() -> fixture.admin.beginLoad(TABLE).close());

    assertThat(fixture.admin.findTable("dropped")).isEmpty();
  }

  @Test
  void delayedIndexCreationDoesNotRevertItsDropAfterItsRecordWasEvicted() {
    fixture.loadDirtyTable(1);
    delayNextRequest(AdminMethods.SET_INDEX);
    String name = fixture.admin.createIndex(TABLE, "city");

    evictAndDeliver(() -> fixture.admin.dropIndex(TABLE, name));

    assertThat(fixture.admin.getTable(TABLE).getIndexesMap()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedReplacementDoesNotRevertALaterOne(boolean keepsAddress) {
    var controller = fixture.client.getControllerClient();
    var membership = new MembershipClient(controller);
    var scheduler = fixture.client.getEnvironment().scheduler();
    var laterAddress = new NodeAddress("later", 1);
    fixture.cluster.getProcess(2).kill();
    long startNanos = fixture.simulation.getNanoTime();
    AtomicBoolean isDelayed = delayNextRequest(MembershipClient.REPLACE_NODE);

    NodeAddress earlierAddress =
        keepsAddress ? controller.getShardMap().getAddress(2) : new NodeAddress("earlier", 1);
    scheduler.await(membership.replaceNode(2, earlierAddress));
    scheduler.await(membership.replaceNode(2, laterAddress));
    assertThat(isDelayed).isTrue();
    assertThat(fixture.simulation.getNanoTime() - startNanos).isLessThan(REQUEST_DELAY.toNanos());
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(scheduler.await(controller.readShardMap()).getAddress(2)).isEqualTo(laterAddress);
  }

  @Test
  void replacementThatAppliesAfterItsTimeoutHasAnUnknownOutcome() {
    var controller = fixture.client.getControllerClient();
    var scheduler = fixture.client.getEnvironment().scheduler();
    var address = new NodeAddress("new", 1);
    fixture.cluster.getProcess(2).kill();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(name ->
            name.equals(MembershipClient.REPLACE_NODE.name()) ? REQUEST_DELAY : Duration.ZERO);

    assertThatThrownBy(
            () -> scheduler.await(new MembershipClient(controller).replaceNode(2, address)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    fixture.simulation.runFor(REQUEST_DELAY);

    assertThat(scheduler.await(controller.readShardMap()).getAddress(2)).isEqualTo(address);
  }

  @Test
  void delayedAbortDoesNotReachTheApplyOfTheSamePass() {
    fixture.loadDirtyTable(10);
    int pass = fixture.passes.startRepair(TABLE, PassOptions.newBuilder().setDryRun(true).build());
    AtomicBoolean isDelayed = delayNextRequest(AdminMethods.ABORT_PASS);
    long arrivalNanos = fixture.simulation.getNanoTime() + REQUEST_DELAY.toNanos();
    assertThat(fixture.passes.abortPass(TABLE).orElseThrow().getState())
        .isEqualTo(Pass.State.DRY_RUN);
    assertThat(isDelayed).isTrue();
    fixture.simulation.runFor(
        Duration.ofNanos(arrivalNanos - fixture.simulation.getNanoTime()).minusMillis(500));

    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(
            name -> name.equals("operation.runStep") ? Duration.ofSeconds(1) : Duration.ZERO);
    Pass applied = fixture.passes.runPass(TABLE, passes -> passes.startApply(TABLE, pass), _ -> {});

    assertThat(fixture.simulation.getNanoTime()).isGreaterThan(arrivalNanos);
    assertThat(applied.getState()).isEqualTo(Pass.State.COMMITTED);
  }

  /**
   * Repeats {@code request} more often than the controller remembers, and awaits the delayed one.
   */
  private void evictAndDeliver(Runnable request) {
    long startNanos = fixture.simulation.getNanoTime();
    for (int index = 0; index < EVICTING_REQUEST_COUNT; index++) {
      request.run();
    }
    assertThat(fixture.simulation.getNanoTime() - startNanos)
        .isLessThan(REQUEST_DELAY.toNanos() / 2);
    fixture.simulation.runFor(REQUEST_DELAY);
  }

  @CanIgnoreReturnValue
  private AtomicBoolean delayNextRequest(Method<?, ?> method) {
    var isDelayed = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(name ->
            name.equals(method.name()) && !isDelayed.getAndSet(true)
                ? REQUEST_DELAY
                : Duration.ZERO);
    return isDelayed;
  }

  private void delayFirstAttempt(Method<?, ?> method, Runnable request) {
    fixture.loadDirtyTable(1);
    AtomicBoolean isDelayed = delayNextRequest(method);
    long startNanos = fixture.simulation.getNanoTime();
    request.run();
    fixture.admin.dropTable(TABLE);
    fixture.loadDirtyTable(1);
    assertThat(isDelayed).isTrue();
    assertThat(fixture.simulation.getNanoTime() - startNanos).isLessThan(REQUEST_DELAY.toNanos());
    fixture.simulation.runFor(REQUEST_DELAY);
  }
}
