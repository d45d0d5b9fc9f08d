package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PassDeletionTest {
  @Test
  void undoOfTheFirstReleaseKeepsTheRulesVersionOfItsDeletedRepair() {
    TableRecord table =
        TableRecord.newBuilder()
            .setTable(TableDescriptor.newBuilder().setName("contacts").setTableId(1).setVersion(3))
            .addPasses(Pass.newBuilder().setNumber(1).setRulesVersion(4))
            .addPasses(Pass.newBuilder().setNumber(2).setRulesVersion(5).setUndonePass(1))
            .setLastPassNumber(2)
            .build();
    CatalogCommand command =
        CatalogCommand.newBuilder()
            .setDeletePasses(PassRequest.newBuilder().setTable("contacts").setPass(2))
            .putAllUndoneRulesVersions(
                new PassArchive(null, null, table, null).findUndoneRulesVersions(2))
            .build();

    TableRecord changed =
        Catalog.EMPTY.withTable(table).applyCommand(10, command).getTable("contacts");

    assertThat(changed.getPassesList()).map(Pass::getNumber).containsExactly(2);
    assertThat(changed.getUndoneRulesVersionsMap()).isEqualTo(Map.of(2, 4));
  }
}
