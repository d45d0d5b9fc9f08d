package dev.fdrepair.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long MEBIBYTE = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(400 * MEBIBYTE);

  @Test
  void oneOfManyConsumersThatGrowTogetherFinishes() {
    List<MemoryAccount> accounts =
        Stream.generate(() -> budget.openAccount(MemoryPool.SQL)).limit(10).toList();
    accounts.forEach(account -> account.reserveBytes(10 * MEBIBYTE));

    accounts.getFirst().openChild().reserveBytes(MEBIBYTE);
    assertRefusal(accounts.get(1), MEBIBYTE, ErrorCode.OVERLOADED);
    accounts.getFirst().reserveBytes(89 * MEBIBYTE);
    accounts.getFirst().close();

    accounts.get(2).reserveBytes(50 * MEBIBYTE);
    assertRefusal(accounts.get(2), 50 * MEBIBYTE, ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void smallConsumersOverdrawAFullPoolUpToABound() {
    MemoryAccount large = budget.openAccount(MemoryPool.SQL);
    large.reserveBytes(100 * MEBIBYTE);

    budget.openAccount(MemoryPool.SQL).reserveBytes(1_000);
    assertRefusal(budget.openAccount(MemoryPool.SQL), MEBIBYTE, ErrorCode.OVERLOADED);
    large.forceReserveBytes(100 * MEBIBYTE);
    assertRefusal(budget.openAccount(MemoryPool.SQL), 1_000, ErrorCode.OVERLOADED);
  }

  @Test
  void jobNeverOverdrawsAndLeavesTheGuaranteedShares() {
    MemoryAccount job = budget.openAccount(MemoryPool.JOBS);
    job.reserveBytes(240 * MEBIBYTE);

    assertRefusal(job, 1, ErrorCode.ABORTED);
    assertThat(budget.getAvailableBytes(MemoryPool.REPLICATION)).isEqualTo(60 * MEBIBYTE);
  }

  @Test
  void jobMayReserveWhatAReclaimableAccountHolds() {
    MemoryAccount job = budget.openAccount(MemoryPool.JOBS);
    MemoryAccount standby = job.openChild();
    standby.setReclaimable(true);
    standby.openChild().reserveBytes(100 * MEBIBYTE);

    assertRefusal(standby.openChild(), 141 * MEBIBYTE, ErrorCode.ABORTED);
    job.openChild().reserveBytes(240 * MEBIBYTE);
    assertRefusal(job, 1, ErrorCode.ABORTED);

    standby.close();
    assertRefusal(job, 1, ErrorCode.ABORTED);
  }

  @Test
  void bytesAreReleasedOnceWhicheverAccountClosesFirst() {
    MemoryAccount parent = budget.openAccount(MemoryPool.JOBS);
    MemoryAccount child = parent.openChild();
    child.reserveBytes(MEBIBYTE);

    parent.close();
    child.releaseBytes(1);
    child.close();

    assertThat(budget.getReservedBytes(MemoryPool.JOBS)).isZero();
  }

  @Test
  void waitEndsWhenTheBytesFitOrNeverCan() {
    MemoryAccount first = budget.openAccount(MemoryPool.FILES);
    MemoryAccount second = budget.openAccount(MemoryPool.FILES);
    first.reserveBytes(100 * MEBIBYTE);

    second.awaitBytes(90 * MEBIBYTE, _ -> first.close());

    assertThat(budget.getReservedBytes(MemoryPool.FILES)).isEqualTo(90 * MEBIBYTE);
    assertThatThrownBy(() -> second.awaitBytes(200 * MEBIBYTE, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  private static void assertRefusal(MemoryAccount account, long byteCount, ErrorCode expectedCode) {
    assertThatThrownBy(() -> account.reserveBytes(byteCount))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
