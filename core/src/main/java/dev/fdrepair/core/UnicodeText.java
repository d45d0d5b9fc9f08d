package dev.fdrepair.core;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates text before it is encoded. The JDK and Protobuf encode an unpaired surrogate as "?".
 */
public final class UnicodeText {
  private UnicodeText() {}

  /**
   * Returns {@code text}, or throws INVALID_INPUT, naming {@code subject}, if UTF-8 cannot encode
   * it.
   */
  @CanIgnoreReturnValue
  public static String checkEncodable(String text, String subject) {
    try {
      var _ = Utf8.encodedLength(text);
      return text;
    } catch (IllegalArgumentException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          subject + " is not valid Unicode: " + failure.getMessage(),
          failure);
    }
  }

  /** Throws INVALID_INPUT, naming {@code subject}, unless {@code cell} is NULL or valid UTF-8. */
  public static void checkUtf8(@Nullable Value cell, Supplier<String> subject) {
    if (cell != null && !Utf8.isWellFormed(cell.getBytes())) {
      throw createUtf8Error(subject.get());
    }
  }

  public static FdRepairException createUtf8Error(String subject) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, subject + " is not valid UTF-8");
  }
}
