package dev.fdrepair.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.proto.LoadUndo;
import org.junit.jupiter.api.Test;

class LoadUndoServiceTest {
  @Test
  void refusesTheRequestOfAnEarlierControllerAfterAnUndo() {
    LoadUndo.Builder request = LoadUndo.newBuilder();
    assertThat(LoadUndoService.listLoads(request.build(), 7)).hasSize(1);

    request.addUndoneLoadIds(8).addEarlierUndoIds(9);

    assertThatThrownBy(() -> LoadUndoService.listLoads(request.build(), 7))
        .hasMessageContaining("repeat the undo once all nodes are upgraded");
  }
}
