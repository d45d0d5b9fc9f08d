package dev.fdrepair.repair.wire;

/**
 * Adds up the workers' counts in a round that is run anyway, which saves a reduction. Every worker
 * sends its non-zero counts to all workers, as pairs of an index and a count.
 */
public final class ChannelSum {
  private final Channel channel = new Channel();

  public Channel getChannel() {
    return channel;
  }

  /** Queues {@code counts} for the channel's next round. */
  public void sendCounts(long... counts) {
    MessageWriter writer = channel.getBroadcastWriter();
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] != 0) {
        writer.writeVarint(index);
        writer.writeVarint(counts[index]);
      }
    }
  }

  /** Returns the {@code length} sums, after that round. */
  public long[] receiveSums(int length) {
    long[] sums = new long[length];
    channel.readMessages((reader, _) -> {
      while (reader.hasRemaining()) {
        sums[reader.readInt()] += reader.readVarint();
      }
    });
    return sums;
  }
}
