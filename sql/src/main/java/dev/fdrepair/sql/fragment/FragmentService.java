package dev.fdrepair.sql.fragment;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.sql.fragment.proto.Fragment;
import dev.fdrepair.sql.fragment.proto.FragmentPage;
import dev.fdrepair.sql.fragment.proto.FragmentRequest;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Serves the fragments of other nodes' queries. Each has a thread that computes one page ahead of
 * its reader. A request waits briefly, so a long computation is not taken for a lost node. A
 * fragment ends when its reader stops renewing its lease.
 */
public final class FragmentService {
  static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  /** Intervals are counted instead of time, so that a pause of this node ends no lease. */
  private static final int MAX_MISSED_RENEWALS = 8;

  /** The thread and one batch. The scan reserves its own pages. */
  private static final long FRAGMENT_OVERHEAD_BYTES = 512 << 10;

  private static final long WAITING_FRAGMENT_BYTES = 32 << 10;

  /** A fragment and its scan hold up to half of this. The sessions need the rest of the pool. */
  private static final long POOL_BYTES_PER_ADMISSION = 10 << 20;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private final FragmentAdmission admission;
  private final FragmentExecutor executor;
  private final Environment environment;
  private final Map<Long, RunningFragment> fragmentsById = new ConcurrentHashMap<>();

  public FragmentService(FragmentExecutor executor) {
    this.executor = executor;
    this.environment = executor.client().getEnvironment();
    long poolBytes = environment.memory().getLimitBytes(MemoryPool.SQL);
    this.admission =
        new FragmentAdmission(
            Math.clamp(poolBytes / POOL_BYTES_PER_ADMISSION, 2, Integer.MAX_VALUE), STALL_TIMEOUT);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(FragmentMethods.READ_PAGE, this::readPage);
    dispatcher.register(
        FragmentMethods.RENEW_LEASE,
        request -> {
          Optional.ofNullable(fragmentsById.get(request.getFragmentId()))
              .ifPresent(fragment -> fragment.missedRenewalCount.set(0));
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    dispatcher.register(
        FragmentMethods.CLOSE,
        request -> {
          Optional.ofNullable(fragmentsById.get(request.getFragmentId()))
              .ifPresent(fragment -> fragment.thread.interrupt());
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  private CompletableFuture<FragmentPage> readPage(FragmentRequest request) {
    RunningFragment fragment =
        request.hasFragment() ? startFragment(request) : fragmentsById.get(request.getFragmentId());
    if (fragment == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the query must be repeated: a node restarted, was unreachable, or saw no request for %d minutes"
              .formatted(IDLE_TIMEOUT.toMinutes()));
    }
    fragment.missedRenewalCount.set(0);
    var response = new CompletableFuture<FragmentPage>();
    fragment.responses.removeIf(CompletableFuture::isDone);
    fragment.responses.add(response);
    Scheduler.Timer timer =
        environment
            .scheduler()
            .schedule(MAX_WAIT, () -> response.complete(FragmentPage.getDefaultInstance()));
    return response.whenComplete((_, _) -> timer.cancel());
  }

  private RunningFragment startFragment(FragmentRequest request) {
    var fragment = new RunningFragment(request.getFragmentId(), request.getFragment());
    fragment.memory.reserveBytes(WAITING_FRAGMENT_BYTES + 2L * request.getSerializedSize());
    fragmentsById.put(request.getFragmentId(), fragment);
    boolean hasStarted = false;
    try {
      fragment.thread.start();
      hasStarted = true;
    } finally {
      if (!hasStarted) {
        fragment.release();
      }
    }
    if (request.getHasLease()) {
      fragment.scheduleLeaseCheck();
    }
    return fragment;
  }

  private final class RunningFragment {
    private final long id;
    private final Fragment fragment;
    private final MemoryAccount memory = environment.memory().openAccount(MemoryPool.SQL);
    private final BlockingQueue<CompletableFuture<FragmentPage>> responses =
        new LinkedBlockingQueue<>();
    private final Thread thread =
        Thread.ofPlatform().daemon().name("sql-fragment").unstarted(this::run);

    private final AtomicInteger missedRenewalCount = new AtomicInteger();
    private volatile Scheduler.Timer leaseTimer = () -> {};

    RunningFragment(long id, Fragment fragment) {
      this.id = id;
      this.fragment = fragment;
    }

    private void run() {
      try {
        deliverPage(computePages());
      } catch (InterruptedException _) {
        // The reader has closed the fragment, or has gone.
      } finally {
        release();
      }
    }

    private void scheduleLeaseCheck() {
      leaseTimer = environment.scheduler().schedule(RENEWAL_INTERVAL, this::checkLease);
    }

    private void checkLease() {
      if (missedRenewalCount.incrementAndGet() > MAX_MISSED_RENEWALS) {
        thread.interrupt();
      } else if (thread.isAlive()) {
        scheduleLeaseCheck();
      }
    }

    private void release() {
      leaseTimer.cancel();
      fragmentsById.remove(id);
      memory.close();
    }

    /** Delivers every page but the last, and returns that. */
    private FragmentPage computePages() throws InterruptedException {
      Runnable admitNextFragment = admission.awaitAdmission();
      try (RowStream rows = startQuery()) {
        while (true) {
          FragmentPage.Builder page =
              FragmentPage.newBuilder()
                  .setRows(RowLists.encodeRows(rows.iterator(), fragment.getPageBytes()));
          if (!rows.iterator().hasNext()) {
            return page.setIsLast(true).build();
          }
          // From now on the fragment can wait for its reader, which may wait for other fragments.
          admitNextFragment.run();
          deliverPage(page.build());
        }
      } catch (RuntimeException failure) {
        SqlException error =
            SqlException.from(
                SqlException.translateMissingTable(failure, fragment.getTable().getName()));
        if (error.getState() == SqlState.QUERY_CANCELED) {
          throw new InterruptedException();
        }
        return FragmentPage.newBuilder()
            .setErrorState(error.getState().name())
            .setErrorMessage(error.getMessage())
            .build();
      } finally {
        admitNextFragment.run();
      }
    }

    private RowStream startQuery() {
      memory.reserveBytes(FRAGMENT_OVERHEAD_BYTES + 2L * fragment.getPageBytes());
      return executor.execute(fragment, memory);
    }

    private void deliverPage(FragmentPage page) throws InterruptedException {
      CompletableFuture<FragmentPage> response;
      do {
        response = responses.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (response == null) {
          throw new InterruptedException();
        }
      } while (!response.complete(page));
    }
  }
}
