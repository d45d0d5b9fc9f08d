package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.raft.Checkpoint;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ControllerStateMachineTest {
  private final Environment environment = Environment.createReal();
  private final CatalogWatch watch = new CatalogWatch(environment.scheduler());
  private final ControllerStateMachine stateMachine =
      new ControllerStateMachine(watch, _ -> {}, _ -> {});

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void readersNeverSeeTheStatesThatARestartedReplicaReplays() {
    changeAddress(1, Catalog.FORMAT_VERSION);
    changeAddress(2, Catalog.FORMAT_VERSION);

    stateMachine.restore(Checkpoint.EMPTY);
    changeAddress(1, Catalog.FORMAT_VERSION);
    assertThat(getPublishedEpoch()).isEqualTo(2);

    changeAddress(2, Catalog.FORMAT_VERSION);
    changeAddress(3, Catalog.FORMAT_VERSION);
    assertThat(getPublishedEpoch()).isEqualTo(3);
  }

  @Test
  void catalogOfANewClusterTakesItsVersionFromTheCommands() {
    changeAddress(1, ClusterVersion.LATEST.getNumber());

    assertThat(watch.getCatalog().getClusterVersion()).isEqualTo(ClusterVersion.LATEST);
  }

  @Test
  void commandOfAnotherFormatVersionStopsTheReplica() {
    assertThatThrownBy(() -> changeAddress(1, FormatVersion.CATALOG.getLatest() + 1))
        .hasMessageContaining("format version");
  }

  @Test
  void commandWhoseTransitionThrowsIsRejected() {
    ByteString command =
        CatalogCommand.newBuilder().setFormatVersion(Catalog.FORMAT_VERSION).build().toByteString();

    assertThat(stateMachine.apply(1, command).rejection())
        .hasMessageContaining("unknown controller command");
    changeAddress(2, Catalog.FORMAT_VERSION);
    assertThat(getPublishedEpoch()).isEqualTo(1);
  }

  private void changeAddress(long position, int formatVersion) {
    var command =
        CatalogCommand.newBuilder()
            .setFormatVersion(formatVersion)
            .setSetAddress(AddressChange.getDefaultInstance());
    var _ = stateMachine.apply(position, command.build().toByteString());
  }

  private long getPublishedEpoch() {
    return watch.getCatalog().state().getShardMap().getEpoch();
  }
}
