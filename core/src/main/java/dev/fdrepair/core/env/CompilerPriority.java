package dev.fdrepair.core.env;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the JVM's optimizing compiler the lowest priority for a while. It does nothing unless the
 * process may restore the priority, which takes CAP_SYS_NICE or a RLIMIT_NICE of 20: a starved
 * compiler would keep an overloaded node's code slow for good. Thread-safe.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  static final CompilerPriority INSTANCE = new CompilerPriority();
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  /** Empty if a thread cannot return to it. */
  private final Supplier<OptionalInt> normalNiceValue =
      Suppliers.memoize(CompilerPriority::findRestorableNiceValue);

  @GuardedBy("this")
  private int holderCount;

  private CompilerPriority() {}

  /** Lasts until each call has been followed by one of {@link #restorePriority}. */
  synchronized void lowerPriority() {
    if (holderCount++ == 0 && normalNiceValue.get().isPresent()) {
      setNiceValues("C2 Compiler", ThreadPriorities.MAX_NICE_VALUE);
    }
  }

  synchronized void restorePriority() {
    if (--holderCount == 0) {
      // A thread of either compiler may have been started by a lowered one.
      normalNiceValue.get().ifPresent(value -> setNiceValues("C[12] Compiler", value));
    }
  }

  private static OptionalInt findRestorableNiceValue() {
    if (!LinuxCalls.isAvailable()) {
      return OptionalInt.empty();
    }
    int value = ThreadPriorities.getNiceValue((int) ProcessHandle.current().pid());
    // If the test fails, its thread keeps the low priority.
    boolean isRestorable =
        CompletableFuture.supplyAsync(
                () ->
                    ThreadPriorities.trySetNiceValue(
                            ThreadPriorities.CALLING_THREAD, ThreadPriorities.MAX_NICE_VALUE)
                        && ThreadPriorities.trySetNiceValue(ThreadPriorities.CALLING_THREAD, value),
                Thread.ofPlatform().daemon().name("test-priority")::start)
            .join();
    return isRestorable ? OptionalInt.of(value) : OptionalInt.empty();
  }

  private static void setNiceValues(String namePattern, int value) {
    for (int threadId : listThreadIds(namePattern)) {
      // It fails only for a thread that has ended.
      var _ = ThreadPriorities.trySetNiceValue(threadId, value);
    }
  }

  /** Returns the kernel's ids of the threads whose names start with {@code namePattern}. */
  static List<Integer> listThreadIds(String namePattern) {
    List<Integer> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        if (readName(thread).matches("(?s)" + namePattern + ".*")) {
          threadIds.add(Integer.valueOf(String.valueOf(thread.getFileName())));
        }
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot list the threads in {}: {}", THREAD_DIRECTORY, failure.toString());
    }
    return threadIds;
  }

  /** Returns an empty name for a thread that has ended. */
  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }
}
