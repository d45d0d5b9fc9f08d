package dev.fdrepair.testkit.sim;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.Dispatcher;

/** One run of a node or a client, from its start until it is killed. */
public final class SimulatedProcess {
  private final int endpointId;
  private final SimulatedScheduler scheduler;
  private final SimulatedDisk disk;
  private final SimulatedTransport transport;
  private final Dispatcher dispatcher = new Dispatcher();
  private final Environment environment;
  private long diskWritesUntilCrash = Long.MAX_VALUE;
  private Runnable crash = this::losePower;

  SimulatedProcess(Simulation simulation, int endpointId, SimulatedDisk disk) {
    this.endpointId = endpointId;
    this.disk = disk;
    this.scheduler = new SimulatedScheduler(simulation);
    this.transport =
        new SimulatedTransport(simulation.getNetwork(), endpointId, scheduler, dispatcher);
    this.environment =
        new Environment(
            scheduler,
            new MountedDisk(disk, this::checkDiskWrite),
            simulation.splitRandom(),
            new MemoryBudget(simulation.getHeapBytes()));
  }

  public int getEndpointId() {
    return endpointId;
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Returns the scheduler, which also pauses the process and skews its clock. */
  public SimulatedScheduler getScheduler() {
    return scheduler;
  }

  public SimulatedTransport getTransport() {
    return transport;
  }

  public Dispatcher getDispatcher() {
    return dispatcher;
  }

  public boolean isAlive() {
    return !scheduler.isClosed();
  }

  /** Ends the process like {@code kill -9}: its unsynced writes survive. */
  public void kill() {
    scheduler.close();
    transport.close();
  }

  /** Ends the process, and discards a random part of its disk's unsynced changes. */
  public void losePower() {
    transport.dropConnections();
    kill();
    disk.losePower();
  }

  /**
   * Loses power in the middle of a callback or task, after {@code writeCount} more disk changes.
   */
  public void losePowerAfterDiskWrites(int writeCount) {
    diskWritesUntilCrash = writeCount;
    crash = this::losePower;
  }

  /** Like {@link #losePowerAfterDiskWrites}, for a {@link #kill}. */
  public void killAfterDiskWrites(int writeCount) {
    diskWritesUntilCrash = writeCount;
    crash = this::kill;
  }

  private void checkDiskWrite() {
    if (isAlive() && diskWritesUntilCrash-- == 0) {
      crash.run();
    }
    if (!isAlive()) {
      throw new ProcessKilledError();
    }
  }
}
