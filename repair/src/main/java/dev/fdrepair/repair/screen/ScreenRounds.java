package dev.fdrepair.repair.screen;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.wire.Channel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's two roles in the rounds of one projection, which the package documentation lists.
 */
final class ScreenRounds {
  private final EntryFormat format;
  private final Channel channel = new Channel();
  private final EntryHolder holder;
  private @Nullable EntryOwner owner;

  ScreenRounds(Worker worker, Entries entries, EntryFormat format) {
    this.format = format;
    holder = new EntryHolder(worker, entries, format, channel);
  }

  /** Runs rounds 1 to 5 for all {@code screens} together. */
  static void findVariants(Worker worker, List<ScreenRounds> screens) {
    runRound(worker, screens, screen -> screen.holder.sendEntries());
    runRound(
        worker,
        screens,
        screen -> {
          screen.owner = new EntryOwner(worker.getWorkerCount(), screen.format, screen.channel);
          screen.owner.sendRoles();
        });
    runRound(worker, screens, screen -> screen.holder.sendChecksums());
    runRound(worker, screens, screen -> screen.getOwner().sendFailedBuckets());
    worker.runInParallel(screens, screen -> screen.holder.sendFingerprints());
    List<ScreenRounds> failed =
        screens.stream().filter(screen -> screen.holder.hasFailedBuckets()).toList();
    if (!failed.isEmpty()) {
      exchangeMessages(worker, failed);
      worker.runInParallel(failed, screen -> screen.getOwner().refineVariants());
    }
  }

  /** Runs all rounds, after which the holders know every entry's final role. */
  static void electLeaders(Worker worker, List<ScreenRounds> screens) {
    findVariants(worker, screens);
    if (screens.stream().anyMatch(screen -> screen.holder.hasFailedBuckets())) {
      runRound(worker, screens, screen -> screen.getOwner().sendCorrectedRoles());
      worker.runInParallel(screens, screen -> screen.holder.receiveCorrectedRoles());
    }
  }

  EntryFormat getFormat() {
    return format;
  }

  EntryHolder getHolder() {
    return holder;
  }

  /** Available after round 1. */
  EntryOwner getOwner() {
    return requireNonNull(owner);
  }

  private static void runRound(
      Worker worker, List<ScreenRounds> screens, Consumer<ScreenRounds> messageWriter) {
    worker.runInParallel(screens, messageWriter);
    exchangeMessages(worker, screens);
  }

  private static void exchangeMessages(Worker worker, List<ScreenRounds> screens) {
    Channel.exchangeMessages(
        worker.exchange(), screens.stream().map(screen -> screen.channel).toList());
  }
}
