package dev.fdrepair.client.table.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Copies short cells as two words, which is several times as fast as {@link System#arraycopy}. */
public final class ShortCopies {
  /** A copy may read and overwrite this many bytes, even if it is shorter. */
  public static final int PADDING_BYTES = 2 * Long.BYTES;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortCopies() {}

  /** {@code target} must have {@link #PADDING_BYTES} from {@code targetOffset} on. */
  public static void copyBytes(
      byte[] source, int offset, byte[] target, int targetOffset, int length) {
    if (length <= PADDING_BYTES && offset <= source.length - PADDING_BYTES) {
      LONG_VIEW.set(target, targetOffset, loadWord(source, offset));
      LONG_VIEW.set(target, targetOffset + Long.BYTES, loadWord(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, targetOffset, length);
    }
  }

  /** The first byte is the lowest. */
  public static long loadWord(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  /** The lowest byte is the first. */
  public static void storeWord(byte[] bytes, int offset, long word) {
    LONG_VIEW.set(bytes, offset, word);
  }
}
