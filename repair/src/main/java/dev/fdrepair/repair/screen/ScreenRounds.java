package dev.fdrepair.repair.screen;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.screen.AggregationQueue.AggregatedInput;
import dev.fdrepair.repair.wire.Channel;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One worker's two roles in the rounds of one screen, which the package documentation lists. */
final class ScreenRounds {
  private final Worker worker;
  private final ScreenInput input;
  private final Entries entries;
  private final LongSet withheldKeyHashes;
  private final long aggregationMillis;
  private final EntryFormat format;
  private final Channel channel = new Channel();
  private final EntryHolder holder;
  private @Nullable EntryOwner owner;

  /** Prepares the screen of all entries but those of the heavy keys. */
  ScreenRounds(Worker worker, AggregatedInput aggregated, ScreenOptions options) {
    this.worker = worker;
    input = aggregated.input();
    entries = aggregated.entries();
    withheldKeyHashes = aggregated.statistics().heavyKeyHashes();
    aggregationMillis = TimeUnit.NANOSECONDS.toMillis(aggregated.aggregationNanos());
    entries.removeKeys(withheldKeyHashes);
    format =
        EntryFormat.chooseFormat(input, aggregated.statistics(), worker.getWorkerCount(), options);
    holder = new EntryHolder(worker, entries, format, channel);
  }

  /** Runs rounds 1 to 5 for all {@code screens} together. */
  static void findVariants(Worker worker, List<ScreenRounds> screens) {
    runRound(worker, screens, screen -> screen.holder.sendEntries(screen.aggregationMillis));
    runRound(worker, screens, ScreenRounds::receiveEntries);
    runRound(worker, screens, screen -> screen.holder.sendChecksums());
    runRound(
        worker, screens, screen -> screen.getOwner().sendFailedBuckets(worker.getWorkerCount()));
    worker.runInParallel(screens, screen -> screen.holder.sendFingerprints());
    List<ScreenRounds> failed = listFailedScreens(screens);
    if (!failed.isEmpty()) {
      exchangeMessages(worker, failed);
      worker.runInParallel(failed, screen -> screen.getOwner().refineVariants());
    }
  }

  /** Runs all rounds, after which the holders know every entry's final role. */
  static void electLeaders(Worker worker, List<ScreenRounds> screens) {
    findVariants(worker, screens);
    List<ScreenRounds> failed = listFailedScreens(screens);
    if (!failed.isEmpty()) {
      runRound(worker, failed, screen -> screen.getOwner().sendRoles());
      worker.runInParallel(failed, screen -> screen.holder.receiveCorrectedRoles());
    }
  }

  ScreenInput getInput() {
    return input;
  }

  Entries getEntries() {
    return entries;
  }

  LongSet getWithheldKeyHashes() {
    return withheldKeyHashes;
  }

  EntryFormat getFormat() {
    return format;
  }

  /** See {@link EntryHolder#getVariantTallies}. */
  TallyArray getVariantTallies() {
    return holder.getVariantTallies();
  }

  OwnedVariants getOwnedVariants() {
    return getOwner().getVariants();
  }

  HeldEntries createHeldEntries(ScreenMemory memory) {
    return new HeldEntries(
        holder.getOwnerBounds(), new SourceLists(entries, RowScan.ofTuples(worker, input), memory));
  }

  private void receiveEntries() {
    owner = new EntryOwner(worker.getWorkerCount(), format, channel);
    owner.findVariants();
    owner.sendRoles();
  }

  private EntryOwner getOwner() {
    return requireNonNull(owner);
  }

  private static List<ScreenRounds> listFailedScreens(List<ScreenRounds> screens) {
    return screens.stream().filter(screen -> screen.holder.hasFailedBuckets()).toList();
  }

  private static void runRound(
      Worker worker, List<ScreenRounds> screens, Consumer<ScreenRounds> messageWriter) {
    List<ScreenRounds> largestFirst =
        screens.stream()
            .sorted(Comparator.comparingInt(screen -> -screen.entries.getSize()))
            .toList();
    worker.runInParallel(largestFirst, messageWriter);
    exchangeMessages(worker, screens);
  }

  private static void exchangeMessages(Worker worker, List<ScreenRounds> screens) {
    Channel.exchangeMessages(
        worker.exchange(), screens.stream().map(screen -> screen.channel).toList());
  }
}
