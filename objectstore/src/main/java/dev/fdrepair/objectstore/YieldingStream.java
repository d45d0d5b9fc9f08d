package dev.fdrepair.objectstore;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Yields the core after every 64 KiB. Linux lets a thread finish its time slice whatever its nice
 * value, so a request would wait up to a timer tick while an upload hashes and sends a buffer; see
 * journal/design/online-backup.md.
 */
final class YieldingStream extends FilterInputStream {
  private static final int BYTES_PER_YIELD = 64 << 10;

  private int remainingBytes = BYTES_PER_YIELD;

  YieldingStream(InputStream content) {
    super(content);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (remainingBytes == 0) {
      Thread.yield();
      remainingBytes = BYTES_PER_YIELD;
    }
    int readCount = in.read(buffer, offset, Math.min(length, remainingBytes));
    remainingBytes -= Math.max(0, readCount);
    return readCount;
  }
}
