package dev.fdrepair.server.raft;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A state machine's complete state after the command at {@code position}.
 *
 * @param position the last log position that the state includes
 * @param manifest the state itself, or a description of it in terms of {@code files}
 * @param files names of fsynced files in the group's file directory that the manifest needs
 */
public record Checkpoint(long position, ByteString manifest, List<String> files) {
  /** The state before the first command. */
  public static final Checkpoint EMPTY = new Checkpoint(0, ByteString.EMPTY, List.of());

  public Checkpoint {
    files = List.copyOf(files);
  }
}
