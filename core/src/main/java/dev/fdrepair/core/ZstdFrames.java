package dev.fdrepair.core;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Suppliers;
import io.airlift.compress.zstd.ZstdDecompressor;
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
