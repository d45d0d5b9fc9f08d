package dev.fdrepair.core;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Suppliers;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.util.Arrays;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Access to zstd. Only compression needs the native library. */
public final class ZstdFrames {
  public static final int COMPRESSION_LEVEL = 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(ZstdFrames.class);
  private static final Supplier<Boolean> IS_LOADED = Suppliers.memoize(ZstdFrames::tryLoadLibrary);

  private ZstdFrames() {}

  /** Returns false, for example, if the temporary directory is mounted with {@code noexec}. */
  public static boolean hasNativeLibrary() {
    return IS_LOADED.get();
  }

  /** Returns a frame of the first {@code length} bytes. It needs {@link #hasNativeLibrary}. */
  public static byte[] compressBytes(byte[] bytes, int length) {
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(length))];
    long frameLength =
        Zstd.compressByteArray(frame, 0, frame.length, bytes, 0, length, COMPRESSION_LEVEL);
    return Arrays.copyOf(frame, Math.toIntExact(frameLength));
  }

  public static int getDecompressedLength(byte[] frame) {
    return Math.toIntExact(ZstdDecompressor.getDecompressedSize(frame, 0, frame.length));
  }

  public static byte[] decompressFrame(byte[] frame) {
    int length = getDecompressedLength(frame);
    if (hasNativeLibrary()) {
      return Zstd.decompress(frame, length);
    }
    byte[] content = new byte[length];
    new ZstdDecompressor().decompress(frame, 0, frame.length, content, 0, length);
    return content;
  }

  /**
   * Fills the first {@code length} bytes of {@code target}, or returns false if {@code frame} has
   * any other content.
   */
  public static boolean tryDecompressFrame(byte[] frame, byte[] target, int length) {
    try {
      return length
          == (hasNativeLibrary()
              ? Zstd.decompressByteArray(target, 0, length, frame, 0, frame.length)
              : new ZstdDecompressor().decompress(frame, 0, frame.length, target, 0, length));
    } catch (ZstdException | MalformedInputException _) {
      return false;
    }
  }

  private static boolean tryLoadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError failure) {
      LOGGER.warn("Cannot load libzstd, so this process compresses less and more slowly", failure);
      return false;
    }
  }
}
