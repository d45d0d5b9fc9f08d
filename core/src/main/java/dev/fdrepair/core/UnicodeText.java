package dev.fdrepair.core;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;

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
}
