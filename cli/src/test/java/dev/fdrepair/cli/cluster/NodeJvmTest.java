package dev.fdrepair.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
  @Test
  void lastHeapOverrideDeterminesTheOtherMemoryOptions() {
    var options = new NodeOptions(OptionalLong.of(8L << 30), false, List.of("-Xmx4g", "-Xmx2G"));

    assertThat(NodeJvm.buildCommand(options, 1, List.of()))
        .filteredOn(option -> option.startsWith("-Xms"))
        .containsExactly("-Xms2048m");
  }
}
