package dev.fdrepair.rpc.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MailboxTest {
  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();
  private final Mailbox mailbox = new Mailbox(scheduler, MemoryAccount.createUnlimited());

  @Test
  void reorderedAndRepeatedChunksFormOneMessage() {
    addChunk(6, 4, "ef");
    addChunk(6, 0, "ab");
    addChunk(6, 4, "ef");
    assertThat(mailbox.receiveMessage(0, 0)).isNotDone();

    addChunk(6, 2, "cd");
    addChunk(6, 2, "cd");
    assertThat(mailbox.awaitMessage(0, 0)).asString(UTF_8).isEqualTo("abcdef");
  }

  @Test
  void repeatedChunksReserveNoMemory() {
    addChunk(4, 0, "ab");
    addChunk(4, 0, "ab");
    addChunk(4, 2, "cd");
    addChunk(4, 2, "cd");

    assertThat(mailbox.getMemory().getPeakBytes()).isEqualTo(4);
  }

  @Test
  void messageLengthBeyondTheLargestArrayAllocatesNothing() {
    addChunk(Integer.MAX_VALUE, 0, "ab");
    assertThat(mailbox.receiveMessage(0, 0)).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"6, 5", "6, -1", "-1, 0", "6, 2147483647"})
  void chunkOutsideItsMessageIsRefused(int messageLength, int offset) {
    assertThatThrownBy(() -> addChunk(messageLength, offset, "ab"))
        .hasMessageContaining("lies outside its message");
  }

  private void addChunk(int messageLength, int offset, String data) {
    mailbox.addChunk(
        ExchangeChunk.newBuilder()
            .setMessageLength(messageLength)
            .setOffset(offset)
            .setData(ByteString.copyFromUtf8(data))
            .build());
  }
}
