package dev.fdrepair.core.env;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures which share of this process's cores background tasks could have used in the last 30
 * seconds: the time that Linux counts as idle or as low-priority. The rest went to requests, the
 * kernel, other processes or the hypervisor's other guests. Thread-safe.
 */
final class CpuAvailability {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuAvailability.class);
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(3);

  /** Shorter windows predict worse; see journal/design/placement-by-availability.md. */
  static final int SAMPLE_COUNT = 11;

  /** Below this share, the ratio between two machines is mostly noise. */
  private static final double MIN_SHARE = 0.1;

  private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  // The indexes of the counters in a line of /proc/stat. Later ones are included in these.
  private static final int NICE_INDEX = 1;
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;
  private static final int COUNTER_COUNT = 8;

  private final Path procDirectory;
  private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);
  private OptionalDouble share = OptionalDouble.empty();

  private record Sample(BitSet cores, long availableTicks, long totalTicks) {}

  CpuAvailability(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Adds samples until {@code scheduler} closes, or the files turn out to be unreadable. */
  void startSampling(Scheduler scheduler) {
    try {
      addSample(scheduler.getParallelism());
      scheduler.schedule(SAMPLE_INTERVAL, () -> startSampling(scheduler));
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("Cannot read the CPU times in {}", procDirectory, failure);
      synchronized (this) {
        share = OptionalDouble.empty();
      }
    }
  }

  /** Returns nothing before {@link #SAMPLE_COUNT} samples of the same cores. */
  synchronized OptionalDouble getShare() {
    return share;
  }

  /** A process that may use only {@code parallelism} of many cores needs only so many free ones. */
  void addSample(int parallelism) throws IOException {
    Sample last = readSample();
    synchronized (this) {
      samples.removeIf(sample -> !sample.cores.equals(last.cores));
      samples.add(last);
      Sample first = samples.element();
      long totalTicks = last.totalTicks - first.totalTicks;
      double freeCoreCount =
          (double) last.cores.cardinality()
              * (last.availableTicks - first.availableTicks)
              / totalTicks;
      share =
          samples.size() == SAMPLE_COUNT && totalTicks > 0
              ? OptionalDouble.of(
                  Math.clamp(
                      freeCoreCount / Math.min(parallelism, last.cores.cardinality()),
                      MIN_SHARE,
                      1))
              : OptionalDouble.empty();
    }
  }

  private Sample readSample() throws IOException {
    BitSet allowedCores = readAllowedCores();
    var cores = new BitSet();
    long availableTicks = 0;
    long totalTicks = 0;
    for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      List<Long> fields =
          Lists.transform(FIELD_SPLITTER.splitToList(line.substring(3)), Long::valueOf);
      int core = fields.getFirst().intValue();
      if (allowedCores.get(core)) {
        List<Long> ticks = fields.subList(1, 1 + COUNTER_COUNT);
        cores.set(core);
        availableTicks += ticks.get(NICE_INDEX) + ticks.get(IDLE_INDEX) + ticks.get(IO_WAIT_INDEX);
        totalTicks += ticks.stream().mapToLong(Long::longValue).sum();
      }
    }
    return new Sample(cores, availableTicks, totalTicks);
  }

  /** Parses a list such as {@code 0-3,8}. */
  private BitSet readAllowedCores() throws IOException {
    var cores = new BitSet();
    for (String line : Files.readAllLines(procDirectory.resolve("self/status"))) {
      if (line.startsWith(AFFINITY_PREFIX)) {
        for (String range :
            Splitter.on(',').trimResults().split(line.substring(AFFINITY_PREFIX.length()))) {
          List<String> ends = Splitter.on('-').splitToList(range);
          cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    return cores;
  }
}
