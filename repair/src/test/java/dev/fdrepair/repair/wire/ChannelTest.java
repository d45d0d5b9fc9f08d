package dev.fdrepair.repair.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelTest {
  /** A replay answers the direct lookups in another order, and must give the same responses. */
  @Test
  void orderOfDrainedMessagesDoesNotDependOnEarlierOnes() {
    var usedChannel = new Channel();
    var _ = drainDestinations(usedChannel, 400);

    assertThat(drainDestinations(usedChannel, 10)).isEqualTo(drainDestinations(new Channel(), 10));
  }

  private static List<Integer> drainDestinations(Channel channel, int destinationCount) {
    for (int destination = 0; destination < destinationCount; destination++) {
      channel.getWriter(destination).writeVarint(1);
    }
    List<Integer> destinations = new ArrayList<>();
    channel.drainMessages(destinationCount, (_, destination) -> destinations.add(destination));
    return destinations;
  }
}
