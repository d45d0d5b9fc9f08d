package dev.fdrepair.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void clustersThatHaveNotStartedYetGetDifferentPorts() {
    List<NodeAddress> addresses = new ArrayList<>();
    for (int cluster = 0; cluster < 150; cluster++) {
      addresses.addAll(Ports.findFreeAddresses(3));
    }

    assertThat(addresses).doesNotHaveDuplicates();
  }
}
