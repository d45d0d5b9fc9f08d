package dev.fdrepair.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.sql.engine.GatherAdmission.Ticket;
import dev.fdrepair.sql.type.SqlException;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GatherAdmissionTest {
  private static final long CAPACITY_BYTES = 6_400;

  private final AtomicLong nowNanos = new AtomicLong();
  private final GatherAdmission admission = new GatherAdmission(CAPACITY_BYTES, 1, nowNanos::get);
  private final Ticket first = admitQuery(Long.MAX_VALUE);
  private final Ticket second = admitQuery(Long.MAX_VALUE);

  @Test
  void largeQueriesWaitInTheirOrderAndSmallOnesPass() throws Exception {
    FutureTask<Ticket> third = startLargeQuery();
    FutureTask<Ticket> fourth = startLargeQuery();
    admitQuery(CAPACITY_BYTES / 64).close();
    assertThat(third).isNotDone();

    first.close();
    Ticket thirdTicket = third.get();
    assertThat(fourth).isNotDone();
    thirdTicket.close();
    assertThat(fourth.get()).isNotNull();
  }

  @Test
  void idleCursorsAndLongQueriesStopCounting() throws Exception {
    FutureTask<Ticket> third = startLargeQuery();
    FutureTask<Ticket> fourth = startLargeQuery();

    second.startOutput();
    nowNanos.set(GatherAdmission.MAX_OUTPUT_DURATION.toNanos());
    assertThat(third.get()).isNotNull();
    assertThat(fourth).isNotDone();
    nowNanos.set(GatherAdmission.MAX_GATHER_DURATION.toNanos());
    assertThat(fourth.get()).isNotNull();
  }

  @Test
  void queryStartsNoFragmentsWhileThoseOfAnotherWait() throws Exception {
    Ticket probe = admitProbe();
    FutureTask<Ticket> growth =
        startWaiting(() -> {
          probe.awaitGrowth(CAPACITY_BYTES / 8);
          return probe;
        });
    nowNanos.set(GatherAdmission.MAX_PROBE_DURATION.toNanos());
    FutureTask<Ticket> nextProbe = startWaiting(this::admitProbe);
    assertThat(nextProbe).isNotDone();

    first.close();
    assertThat(growth.get()).isSameAs(probe);
    assertThat(nextProbe.get()).isNotNull();
  }

  @Test
  void interruptCancelsAWaitingQuery() {
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> admitQuery(CAPACITY_BYTES))
        .hasMessage(SqlException.ofCancellation().getMessage());
  }

  private Ticket admitQuery(long byteCount) {
    Ticket ticket = admission.openTicket();
    ticket.awaitBytes(byteCount);
    return ticket;
  }

  private FutureTask<Ticket> startLargeQuery() throws InterruptedException {
    return startWaiting(() -> admitQuery(CAPACITY_BYTES));
  }

  private Ticket admitProbe() {
    Ticket ticket = admission.openTicket();
    ticket.awaitFragments();
    return ticket;
  }

  private static FutureTask<Ticket> startWaiting(Callable<Ticket> query)
      throws InterruptedException {
    var task = new FutureTask<>(query);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return task;
  }
}
