package dev.fdrepair.rpc.exchange;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.ZstdFrames;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Compresses a round's larger payloads on all cores. Tuples shrink to about half, which between
 * machines saves more time than it costs; see journal/design/exchange.md.
 *
 * <p>An encoded payload is empty, or its bytes followed by {@link #RAW}, or a zstd frame followed
 * by {@link #COMPRESSED}.
 */
final class PayloadCodec {
  private static final byte[] NO_BYTES = {};
  private static final byte RAW = 0;
  private static final byte COMPRESSED = 1;
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private final Scheduler scheduler;
  private final boolean usesNativeLibrary;

  PayloadCodec(Scheduler scheduler, boolean compresses) {
    this.scheduler = scheduler;
    usesNativeLibrary = compresses && ZstdFrames.hasNativeLibrary();
  }

  /**
   * Passes each encoded payload and its index to {@code sink}, on several threads and about in
   * order, so that the first can be sent while the others are compressed. Equal payloads at
   * consecutive indexes are encoded once.
   */
  void encodePayloads(byte[][] payloads, ObjIntConsumer<byte[]> sink) {
    ObjIntConsumer<byte[]> runSink =
        (encoded, start) -> {
          for (int index = start;
              index < payloads.length && Arrays.equals(payloads[index], payloads[start]);
              index++) {
            sink.accept(encoded, index);
          }
        };
    IntStream.Builder largeIndexes = IntStream.builder();
    for (int index = 0; index < payloads.length; index++) {
      byte[] payload = payloads[index];
      if (index > 0 && Arrays.equals(payload, payloads[index - 1])) {
        continue;
      }
      if (usesNativeLibrary && payload.length >= MIN_COMPRESSED_BYTES) {
        largeIndexes.add(index);
      } else {
        runSink.accept(
            payload.length == 0 ? payload : appendMark(payload, payload.length, RAW), index);
      }
    }
    visitInParallel(
        largeIndexes.build().toArray(),
        indexes -> {
          try (var context = new ZstdCompressCtx().setLevel(ZstdFrames.COMPRESSION_LEVEL)) {
            byte[] buffer = {};
            for (int index : indexes) {
              byte[] payload = payloads[index];
              int maxLength = Math.toIntExact(Zstd.compressBound(payload.length));
              buffer = buffer.length < maxLength ? new byte[maxLength] : buffer;
              runSink.accept(
                  appendMark(buffer, context.compress(buffer, payload), COMPRESSED), index);
            }
          }
        });
  }

  /** Fails if {@code memory} has no room for the payloads, which it reserves only meanwhile. */
  byte[][] decodePayloads(ByteString[] encoded, MemoryAccount memory) {
    byte[][] payloads = new byte[encoded.length][];
    IntStream.Builder compressedIndexes = IntStream.builder();
    for (int index = 0; index < encoded.length; index++) {
      int length = Math.max(0, encoded[index].size() - 1);
      payloads[index] = length == 0 ? NO_BYTES : encoded[index].substring(0, length).toByteArray();
      if (length > 0 && encoded[index].byteAt(length) == COMPRESSED) {
        compressedIndexes.add(index);
      }
    }
    try (MemoryAccount reservation = memory.openChild()) {
      visitInParallel(
          compressedIndexes.build().toArray(),
          indexes -> decompressPayloads(payloads, indexes, reservation));
    }
    return payloads;
  }

  private void decompressPayloads(byte[][] payloads, int[] indexes, MemoryAccount reservation) {
    try (ZstdDecompressCtx context = usesNativeLibrary ? new ZstdDecompressCtx() : null) {
      for (int index : indexes) {
        byte[] frame = payloads[index];
        int length = ZstdFrames.getDecompressedLength(frame);
        reservation.reserveBytes(Math.max(0, length - frame.length));
        payloads[index] =
            context == null ? ZstdFrames.decompressFrame(frame) : context.decompress(frame, length);
      }
    }
  }

  /** Gives each core an interleaved part of {@code indexes}, because a zstd context is costly. */
  private void visitInParallel(int[] indexes, Consumer<int[]> visitor) {
    int partCount = Math.min(indexes.length, scheduler.getParallelism());
    scheduler.runInParallel(
        partCount,
        part ->
            visitor.accept(
                IntStream.iterate(part, next -> next < indexes.length, next -> next + partCount)
                    .map(position -> indexes[position])
                    .toArray()));
  }

  private static byte[] appendMark(byte[] bytes, int length, byte mark) {
    byte[] marked = Arrays.copyOf(bytes, length + 1);
    marked[length] = mark;
    return marked;
  }
}
