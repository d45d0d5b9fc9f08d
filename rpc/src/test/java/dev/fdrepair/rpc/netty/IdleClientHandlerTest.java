package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleClientHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "1000, 90000, true, false",
    "10, 90000, true, true",
    "1000, 10000, true, true",
    "1000, 90000, false, true"
  })
  void closesOnlyAnIdleClientThatHoldsScarceMemory(
      long ownKibibytes, long otherKibibytes, boolean isAwaitingInput, boolean staysOpen) {
    var budget = new MemoryBudget(400 << 20);
    MemoryAccount account = budget.openAccount(MemoryPool.SQL);
    account.reserveBytes(ownKibibytes << 10);
    budget.openAccount(MemoryPool.SQL).reserveBytes(otherKibibytes << 10);
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    channel.pipeline().addLast(new IdleClientHandler(account, () -> isAwaitingInput));

    advanceTime(channel, 29);
    assertThat(channel.isOpen()).isTrue();
    advanceTime(channel, 2);
    assertThat(channel.isOpen()).isEqualTo(staysOpen);
  }

  private static void advanceTime(EmbeddedChannel channel, int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}
