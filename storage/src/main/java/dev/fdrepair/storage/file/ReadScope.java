package dev.fdrepair.storage.file;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Releases the result of one thread's computation only after the blocks that it read have been
 * verified. Whatever other threads will use, such as a cache, needs a scope of its own, because
 * they could use it before an enclosing scope ends.
 */
public final class ReadScope {
  private static final ThreadLocal<@Nullable ReadScope> CURRENT = new ThreadLocal<>();

  private Map<Section, SectionReads> readsBySection = new LinkedHashMap<>();

  /** What one scope has read of one section. */
  record SectionReads(ReadScope scope, ReadBlocks blocks) {}

  private ReadScope() {}

  /**
   * Returns the result of {@code reader}. If it has read a damaged block, a {@link
   * CorruptFileException} replaces its result or its exception.
   */
  public static <T extends @Nullable Object> T readVerified(Callable<T> reader) {
    try {
      return callInScope(reader);
    } catch (InternalError failure) {
      throw FdRepairException.from(failure);
    }
  }

  private static <T extends @Nullable Object> T callInScope(Callable<T> reader) {
    ReadScope enclosingScope = CURRENT.get();
    var scope = new ReadScope();
    CURRENT.set(scope);
    try {
      return UnreadablePageException.checkResult(reader.call());
    } catch (RuntimeException failure) {
      throw failure;
    } catch (Exception failure) {
      throw FdRepairException.from(failure);
    } finally {
      CURRENT.set(enclosingScope);
      scope.verifyReads();
    }
  }

  /** Like {@link #readVerified}, for a computation whose result is its side effects. */
  public static void runVerified(Runnable reader) {
    var _ = readVerified(Executors.callable(reader));
  }

  /**
   * Returns the result of {@code reader} without verifying its reads, or nothing if it throws. The
   * result must prove itself, and the caller repeats whatever it lacks in a verified scope.
   */
  public static <T> Optional<T> tryReadUnverified(Supplier<T> reader) {
    ReadScope enclosingScope = CURRENT.get();
    var scope = new ReadScope();
    CURRENT.set(scope);
    try {
      return Optional.of(UnreadablePageException.checkResult(reader.get()));
    } catch (RuntimeException | InternalError _) {
      return Optional.empty();
    } finally {
      CURRENT.set(enclosingScope);
      scope.readsBySection = Map.of();
    }
  }

  /** Whether the calling thread is in a scope, as a request is and a pass is not. */
  public static boolean isActive() {
    return findCurrent() != null;
  }

  static @Nullable ReadScope findCurrent() {
    return CURRENT.get();
  }

  SectionReads getReads(Section section) {
    return readsBySection.computeIfAbsent(
        section, key -> new SectionReads(this, new ReadBlocks(key.getContent())));
  }

  private void verifyReads() {
    if (readsBySection.isEmpty()) {
      return;
    }
    byte[] buffer = new byte[Section.BLOCK_BUFFER_BYTES];
    try {
      readsBySection.forEach((section, reads) -> section.verifyBlocks(reads.blocks(), buffer));
    } finally {
      // A section still refers to its latest scope, which must not retain its hash table.
      readsBySection = Map.of();
    }
    UnreadablePageException.checkPastReads();
  }
}
