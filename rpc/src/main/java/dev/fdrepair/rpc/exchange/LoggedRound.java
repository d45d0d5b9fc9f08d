package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.core.env.ScratchSpace;
import java.util.Arrays;
import java.util.function.IntFunction;

/** What one logical worker has sent in one round, on the heap or in a file. Thread-safe. */
final class LoggedRound {
  private static final byte[] NO_BYTES = {};

  private final long digest;
  private final int receiverCount;
  private final long byteCount;
  private volatile IntFunction<byte[]> payloadReader;

  /**
   * @param outgoing by receiver, or empty for only a reduction. The sender's own is omitted.
   * @param digest the hash of the worker's payloads and contribution
   */
  LoggedRound(int sender, byte[][] outgoing, long digest) {
    var payloads = new byte[outgoing.length][];
    Arrays.setAll(
        payloads,
        receiver ->
            receiver == sender || outgoing[receiver].length == 0 ? NO_BYTES : outgoing[receiver]);
    this.digest = digest;
    receiverCount = payloads.length;
    byteCount = Arrays.stream(payloads).mapToLong(payload -> payload.length).sum();
    payloadReader = receiver -> payloads[receiver];
  }

  static long hashBytes(byte[] bytes) {
    return Hashes.hashStable(bytes, 0, bytes.length);
  }

  long getDigest() {
    return digest;
  }

  long getByteCount() {
    return byteCount;
  }

  byte[] readPayload(int receiver) {
    return receiverCount == 0 ? NO_BYTES : payloadReader.apply(receiver);
  }

  byte[][] readPayloads() {
    var payloads = new byte[receiverCount][];
    Arrays.setAll(payloads, this::readPayload);
    return payloads;
  }

  /** A replay reads only one receiver's payload, so each has a checksum of its own. */
  void spillPayloads(ScratchSpace space) {
    ScratchBuffer buffer = space.allocateBytes(Math.toIntExact(byteCount));
    int[] offsets = new int[receiverCount + 1];
    long[] hashes = new long[receiverCount];
    for (int receiver = 0; receiver < receiverCount; receiver++) {
      byte[] payload = readPayload(receiver);
      buffer.putBytes(offsets[receiver], payload, 0, payload.length);
      offsets[receiver + 1] = offsets[receiver] + payload.length;
      hashes[receiver] = hashBytes(payload);
    }
    payloadReader =
        receiver -> {
          byte[] payload = new byte[offsets[receiver + 1] - offsets[receiver]];
          buffer.getBytes().get(offsets[receiver], payload);
          if (hashBytes(payload) != hashes[receiver]) {
            throw new FdRepairException(
                ErrorCode.CORRUPT_DATA, "a logged round has a checksum mismatch");
          }
          return payload;
        };
  }
}
