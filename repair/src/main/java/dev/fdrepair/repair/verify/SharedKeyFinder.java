package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Finds the keys of one scope that may occur in more than one partition of the cluster. Each
 * partition sends a 32-bit fingerprint per key to the key's owner, which returns the repeated ones.
 * A collision only adds a key to the result.
 */
final class SharedKeyFinder {
  private final List<ByteOutput> fingerprintsByOwner;

  SharedKeyFinder(int workerCount) {
    fingerprintsByOwner = Stream.generate(ByteOutput::new).limit(workerCount).toList();
  }

  /** Adds the hashes of one partition's distinct keys. */
  void addKeys(LongList keyHashes) {
    for (int i = 0; i < keyHashes.size(); i++) {
      long hash = keyHashes.getLong(i);
      fingerprintsByOwner
          .get(Hashes.getBucket(hash, fingerprintsByOwner.size()))
          .writeWord(hash, Integer.BYTES);
    }
  }

  /**
   * Returns a test that accepts the hash of every added key that another partition has too.
   * Collective, after the last addition.
   */
  LongPredicate findSharedKeys(Exchange exchange) {
    byte[][] received =
        exchange.exchangeAll(
            fingerprintsByOwner.stream().map(ByteOutput::toByteArray).toArray(byte[][]::new));
    FingerprintSet repeated = findRepeatedFingerprints(received);
    byte[][] responses =
        Stream.of(received)
            .map(message -> filterFingerprints(message, repeated))
            .toArray(byte[][]::new);
    var shared = new FingerprintSet(readFingerprints(exchange.exchangeAll(responses)));
    return hash -> shared.contains((int) hash);
  }

  private static FingerprintSet findRepeatedFingerprints(byte[][] messages) {
    int[] fingerprints = readFingerprints(messages);
    Arrays.sort(fingerprints);
    var repeated = new IntArrayList();
    for (int i = 1; i < fingerprints.length; i++) {
      if (fingerprints[i] == fingerprints[i - 1]
          && (i == 1 || fingerprints[i] != fingerprints[i - 2])) {
        repeated.add(fingerprints[i]);
      }
    }
    return new FingerprintSet(repeated.toIntArray());
  }

  private static byte[] filterFingerprints(byte[] message, FingerprintSet repeated) {
    var response = new ByteOutput();
    for (int fingerprint : readFingerprints(message)) {
      if (repeated.contains(fingerprint)) {
        response.writeWord(fingerprint, Integer.BYTES);
      }
    }
    return response.toByteArray();
  }

  private static int[] readFingerprints(byte[]... messages) {
    IntBuffer fingerprints =
        IntBuffer.allocate(
            Stream.of(messages).mapToInt(message -> message.length / Integer.BYTES).sum());
    for (byte[] message : messages) {
      fingerprints.put(ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer());
    }
    return fingerprints.array();
  }
}
