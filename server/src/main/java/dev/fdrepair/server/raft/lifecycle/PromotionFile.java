package dev.fdrepair.server.raft.lifecycle;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.log.FrameFile;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.StoredPromotion;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Gives a promoted replica its new id. Writing the file commits the promotion, which the next
 * opening of the log completes, also after a crash.
 */
final class PromotionFile {
  private final FrameFile file;

  PromotionFile(Disk disk, Path replicaDirectory) {
    this.file = new FrameFile(disk, replicaDirectory.resolve("promotion"));
  }

  Optional<ReplicaId> findReplicaId(int localNode) {
    return readPromotion().map(stored -> new ReplicaId(localNode, stored.getGeneration()));
  }

  void beginPromotion(ReplicaId survivor, int term, ByteString firstCommand) {
    file.writeMessage(
        StoredPromotion.newBuilder()
            .setGeneration(survivor.generation())
            .setPendingTerm(term)
            .setPendingCommand(firstCommand)
            .build());
  }

  /** Whatever the log lacks is given up, so with {@code startNumber} it is no old copy. */
  void completePromotion(LogStore log, ReplicaId survivor, int startNumber) {
    readPromotion()
        .filter(stored -> stored.getPendingTerm() > 0)
        .ifPresent(stored -> {
          log.appendSoleMember(
              survivor,
              Math.max(stored.getPendingTerm(), log.getMetadata().getTerm() + 1),
              stored.getPendingCommand());
          log.writeStartNumber(startNumber);
          file.writeMessage(
              StoredPromotion.newBuilder().setGeneration(survivor.generation()).build());
        });
  }

  private Optional<StoredPromotion> readPromotion() {
    return file.readRecoverableMessage(StoredPromotion.parser());
  }
}
