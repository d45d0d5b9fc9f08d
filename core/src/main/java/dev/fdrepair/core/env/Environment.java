package dev.fdrepair.core.env;

import dev.fdrepair.core.memory.MemoryBudget;
import java.security.SecureRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that protocol code may use, apart from the network. The simulator
 * substitutes all of it.
 *
 * @param random safe for use by any thread
 */
public record Environment(
    Scheduler scheduler, Disk disk, RandomGenerator random, MemoryBudget memory)
    implements AutoCloseable {
  /** Creates an environment with a budget for the heap of this JVM. */
  public Environment(Scheduler scheduler, Disk disk, RandomGenerator random) {
    this(scheduler, disk, random, MemoryBudget.createForProcess());
  }

  /** Returns the operating system's clock, threads and file system. */
  public static Environment createReal() {
    RandomGenerator random = () -> ThreadLocalRandom.current().nextLong() ^ RandomSalt.VALUE;
    return new Environment(new ThreadScheduler(), new FileSystemDisk(), random);
  }

  public Environment withMemory(MemoryBudget newMemory) {
    return new Environment(scheduler, disk, random, newMemory);
  }

  @Override
  public void close() {
    scheduler.close();
  }

  /** ThreadLocalRandom is seeded from the clock, which processes that start together can share. */
  private static final class RandomSalt {
    static final long VALUE = new SecureRandom().nextLong();
  }
}
