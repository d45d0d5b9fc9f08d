package dev.fdrepair.core;

import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * The device could not read a page of a mapped file. The JVM does not say which file.
 *
 * <p>In compiled code such a read returns an arbitrary value, and the JVM throws an InternalError
 * only at a later safepoint. Code that has read a mapping therefore calls {@link #checkPastReads}
 * before its result leaves the thread; see journal/design/device-errors.md.
 */
public final class UnreadablePageException extends FdRepairException {
  /** Stands for the file in a report of corruption. */
  public static final String UNKNOWN_FILE_NAME = "(unknown)";

  /** Not final, so that the compiler cannot inline the allocation of an array of this length. */
  @SuppressWarnings("FieldCanBeFinal")
  private static volatile int arrayLength = 0;

  UnreadablePageException(InternalError cause) {
    super(ErrorCode.CORRUPT_DATA, "a page of a mapped file is unreadable", cause);
  }

  /** Throws the InternalError of a failed read by this thread, if it is still pending. */
  @SuppressWarnings("ReachabilityFenceUsage") // It only keeps the allocation from being dead code.
  public static void checkPastReads() {
    // Allocating a multidimensional array calls into the JVM, which delivers the error on return.
    Reference.reachabilityFence(new byte[arrayLength][0]);
  }

  /** Returns {@code result} after {@link #checkPastReads}. */
  public static <T extends @Nullable Object> T checkResult(T result) {
    checkPastReads();
    return result;
  }

  static boolean isFailedRead(InternalError error) {
    return String.valueOf(error.getMessage()).contains("unsafe memory access");
  }
}
