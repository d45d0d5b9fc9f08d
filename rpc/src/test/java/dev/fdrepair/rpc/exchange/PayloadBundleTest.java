package dev.fdrepair.rpc.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.FdRepairException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PayloadBundleTest {
  @Test
  void randomPayloadsKeepTheirIndexes() {
    var random = new SplittableRandom(1);
    List<String> texts = List.of("", "a", "b", "c".repeat(300));
    for (int trial = 0; trial < 1_000; trial++) {
      @Nullable ByteString[] payloads = new ByteString[random.nextInt(500)];
      double density = Math.pow(random.nextDouble(), 3);
      int textCount = 1 + random.nextInt(texts.size());
      for (int index = 0; index < payloads.length; index++) {
        if (random.nextDouble() < density) {
          payloads[index] = ByteString.copyFromUtf8(texts.get(random.nextInt(textCount)));
        }
      }

      @Nullable ByteString[] decoded = new ByteString[payloads.length];
      PayloadBundle.visitPayloads(
          encodePayloads(payloads), (payload, index) -> decoded[index] = payload);

      assertThat(Arrays.equals(decoded, payloads)).isTrue();
    }
  }

  @Test
  void absentPayloadsTakeNoSpace() {
    assertThat(encodePayloads(new ByteString[1_000]).size()).isZero();
  }

  @Test
  void broadcastIsWrittenOnce() {
    var payloads = new ByteString[1_000];
    Arrays.setAll(payloads, _ -> ByteString.copyFrom(new byte[100]));

    assertThat(encodePayloads(payloads).size()).isEqualTo(104);
  }

  @Test
  void truncatedBundleIsRefused() {
    ByteString bundle = encodePayloads(new ByteString[] {ByteString.copyFromUtf8("payload")});

    assertThatThrownBy(() -> PayloadBundle.visitPayloads(bundle.substring(0, 5), (_, _) -> {}))
        .isInstanceOf(FdRepairException.class);
  }

  private static ByteString encodePayloads(@Nullable ByteString[] payloads) {
    var bundle = new PayloadBundle();
    for (int index = 0; index < payloads.length; index++) {
      bundle.addPayload(payloads[index], index);
    }
    return ByteString.copyFrom(bundle.toByteArray());
  }
}
