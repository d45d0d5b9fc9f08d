package dev.fdrepair.testkit.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.verify.Verifier;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates one exchange message of a job. The job may fail, but must end within its memory. */
class MalformedExchangeTest {
  private static final int JOB_COUNT = 100;
  private static final int MAX_ROUND_COUNT = 5_000;
  private static final long UNREMOVABLE_VIOLATION_SEED = 1095;
  private static final List<Function<WorkerContext, ?>> JOBS =
      List.of(
          context -> RepairPass.runFullPass(context, new RepairOptions(RepairPolicy.GUARDED, 1, 1)),
          context -> RepairPass.runFullPass(context, new RepairOptions(RepairPolicy.MERGE, 1, 1)),
          context -> RuleChecker.checkTable(context, 1),
          Verifier::verifyTable);

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @Test
  @Timeout(60)
  void mutatedMessageCausesNoHangAndNoOutOfMemoryError() {
    runMutatedJobs(Long.getLong("fuzz.seed", 1));
  }

  @Test
  @Timeout(60)
  void mutationThatLeavesAnUnremovableViolationCausesNoHang() {
    runMutatedJobs(UNREMOVABLE_VIOLATION_SEED);
  }

  private void runMutatedJobs(long seed) {
    var random = new SplittableRandom(seed);
    int failureCount = 0;
    for (int index = 0; index < JOB_COUNT; index++) {
      Function<WorkerContext, ?> job = JOBS.get(index % JOBS.size());
      long jobSeed = random.nextLong();
      Map<Integer, List<StackTraceElement>> callersByRound = new ConcurrentHashMap<>();
      PlacedTable table =
          PlacedTable.placeRows(RandomTable.generateTable(random.nextLong()), random);

      Throwable failure =
          catchThrowable(() ->
              table.runJob(
                  scheduler,
                  exchange -> new MutatingExchange(exchange, jobSeed, callersByRound),
                  job));

      if (failure != null) {
        failureCount++;
        if (Throwables.getRootCause(failure) instanceof Error error) {
          throw new AssertionError("job " + index + " ended with an Error", error);
        }
      }
    }
    assertThat(failureCount).isStrictlyBetween(0, JOB_COUNT);
  }

  /** Mutates one of the non-empty messages that worker 0 receives. */
  private static final class MutatingExchange implements Exchange {
    /** A varint near the largest int, as which a length or a count would exhaust the heap. */
    private static final byte[] LARGE_VARINT = HexFormat.of().parseHex("f0ffffff07");

    private final Exchange delegate;
    private final SplittableRandom random;
    private final Map<Integer, List<StackTraceElement>> callersByRound;
    private int intactMessageCount;

    MutatingExchange(
        Exchange delegate, long seed, Map<Integer, List<StackTraceElement>> callersByRound) {
      this.delegate = delegate;
      this.random = new SplittableRandom(seed);
      this.callersByRound = callersByRound;
      this.intactMessageCount = random.nextInt(2 << random.nextInt(8));
    }

    @Override
    public int getWorkerIndex() {
      return delegate.getWorkerIndex();
    }

    @Override
    public int getWorkerCount() {
      return delegate.getWorkerCount();
    }

    @Override
    public PeerRequests getRequests() {
      return delegate.getRequests();
    }

    @Override
    public int getRoundCount() {
      return delegate.getRoundCount();
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      checkSameStep();
      return Arrays.stream(delegate.exchangeAll(outgoing))
          .map(this::receiveMessage)
          .toArray(byte[][]::new);
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      checkSameStep();
      return receiveMessage(delegate.reduceAll(contribution, combiner));
    }

    /** Every bit pattern is a well-formed long, so only a lying worker could send a wrong one. */
    @Override
    public long[] reduceLongs(long[] values, LongBinaryOperator operator) {
      checkSameStep();
      return delegate.reduceLongs(values, operator);
    }

    /**
     * A wrong but well-formed flag can send the workers to different steps, which ends the trial.
     */
    private void checkSameStep() {
      List<StackTraceElement> callers = List.of(Thread.currentThread().getStackTrace());
      Preconditions.checkState(
          callersByRound.computeIfAbsent(getRoundCount(), _ -> callers).equals(callers),
          "the workers are in different steps");
    }

    private byte[] receiveMessage(byte[] message) {
      assertThat(getRoundCount()).as("rounds").isLessThan(MAX_ROUND_COUNT);
      return getWorkerIndex() == 0 && message.length > 0 && intactMessageCount-- == 0
          ? mutateMessage(message)
          : message;
    }

    /** Deletes a byte, or inserts or overwrites with a random byte or a large number. */
    private byte[] mutateMessage(byte[] message) {
      int offset = random.nextInt(message.length);
      byte[][] replacements = {{}, {(byte) random.nextInt()}, LARGE_VARINT};
      byte[] replacement = replacements[random.nextInt(replacements.length)];
      int end =
          Math.min(
              message.length,
              offset + (random.nextBoolean() ? 1 : Math.max(1, replacement.length)));
      return Bytes.concat(
          Arrays.copyOf(message, offset),
          replacement,
          Arrays.copyOfRange(message, end, message.length));
    }
  }
}
