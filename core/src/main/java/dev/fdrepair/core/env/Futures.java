package dev.fdrepair.core.env;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Terminal operations for future chains, which must not lose a callback's exception. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Calls {@code callback} with the result or the failure, and logs what the callback throws. */
  public static <T extends @Nullable Object> void onCompletion(
      CompletableFuture<T> future, BiConsumer<T, @Nullable FdRepairException> callback) {
    var _ =
        future.whenComplete((result, failure) -> {
          try {
            callback.accept(result, failure == null ? null : FdRepairException.from(failure));
          } catch (RuntimeException | Error callbackFailure) {
            LOGGER.error("A completion callback failed", callbackFailure);
          }
        });
  }

  /** Logs the failure of {@code future}, whose result nobody awaits. */
  public static void logFailure(String operation, CompletableFuture<?> future) {
    var _ =
        future.whenComplete((_, failure) -> {
          if (failure != null && FdRepairException.from(failure).getCode() != ErrorCode.ABORTED) {
            LOGGER.warn("{} failed", operation, failure);
          }
        });
  }

  /** Yields the results of all {@code futures}, or fails as soon as one of them does. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<T> future : futures) {
      onCompletion(
          future,
          (_, failure) -> {
            if (failure != null) {
              completion.completeExceptionally(failure);
            }
          });
    }
    return completion.thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Yields the earliest result of {@code futures}, or nothing once all of them have failed. */
  public static <T> CompletableFuture<Optional<T>> findFirstResult(
      List<CompletableFuture<T>> futures) {
    var firstResult = new CompletableFuture<Optional<T>>();
    CompletableFuture<?>[] reports =
        futures.stream()
            .map(future -> future.thenAccept(result -> firstResult.complete(Optional.of(result))))
            .toArray(CompletableFuture<?>[]::new);
    onCompletion(
        CompletableFuture.allOf(reports), (_, _) -> firstResult.complete(Optional.empty()));
    return firstResult;
  }
}
