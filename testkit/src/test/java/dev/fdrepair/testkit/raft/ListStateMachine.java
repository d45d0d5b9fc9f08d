package dev.fdrepair.testkit.raft;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.StateMachine;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A replicated list of strings. Like a shard, it checkpoints only now and then, into a file that no
 * other replica has. A command that ends in ".data" is the name of a file that the state needs.
 */
final class ListStateMachine implements StateMachine<Integer> {
  private static final int CHECKPOINT_INTERVAL = 70;

  final RaftGroup<Integer> group;
  final List<String> commands = new ArrayList<>();
  boolean failsNextCommand;
  boolean isBusy;

  /** Runs when the verification of a file has read it, whatever the result. */
  Runnable verificationHook = () -> {};

  private final Disk disk;
  private final BiConsumer<Long, String> applyListener;
  private Checkpoint checkpoint = Checkpoint.EMPTY;

  ListStateMachine(RaftGroup<Integer> group, Disk disk, BiConsumer<Long, String> applyListener) {
    this.group = group;
    this.disk = disk;
    this.applyListener = applyListener;
  }

  /** Writes a durable file that holds a checksum and {@code content}, and returns its name. */
  String writeFile(String extension, byte[] content) {
    String name = group.getFiles().createName(extension);
    ByteBuffer file = ByteBuffer.allocate(Integer.BYTES + content.length);
    disk.writeFileAtomically(
        getPath(name), file.putInt(Arrays.hashCode(content)).put(content).array());
    return name;
  }

  byte[] readFile(String name) {
    byte[] file = disk.readFile(getPath(name));
    byte[] content = Arrays.copyOfRange(file, Integer.BYTES, file.length);
    if (ByteBuffer.wrap(file).getInt() != Arrays.hashCode(content)) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, name + " fails its checksum");
    }
    return content;
  }

  Path getPath(String name) {
    return group.getFiles().getDirectory().resolve(name);
  }

  @Override
  public Integer apply(long position, ByteString payload) {
    if (failsNextCommand) {
      failsNextCommand = false;
      throw new IllegalStateException("injected failure");
    }
    String command = payload.toStringUtf8();
    applyListener.accept(position, isMissingFile(command) ? "missing " + command : command);
    commands.add(command);
    if (commands.size() % CHECKPOINT_INTERVAL == 0) {
      String name =
          writeFile("checkpoint", String.join("\n", commands).getBytes(StandardCharsets.UTF_8));
      List<String> files = Stream.concat(Stream.of(name), streamDataFiles()).toList();
      checkpoint = new Checkpoint(position, ByteString.copyFromUtf8(name), files);
    }
    return commands.size();
  }

  @Override
  public Checkpoint getCheckpoint(long appliedPosition) {
    return checkpoint;
  }

  @Override
  public void restore(Checkpoint restored) {
    commands.clear();
    checkpoint = restored;
    if (restored.position() > 0) {
      byte[] content = readFile(restored.manifest().toStringUtf8());
      commands.addAll(new String(content, StandardCharsets.UTF_8).lines().toList());
      streamDataFiles().forEach(this::readFile);
    }
  }

  @Override
  public Collection<String> getLiveFiles() {
    return Stream.concat(checkpoint.files().stream(), streamDataFiles()).toList();
  }

  @Override
  public void verifyFile(String name) {
    try {
      readFile(name);
    } finally {
      verificationHook.run();
    }
  }

  @Override
  public boolean isBusy() {
    return isBusy;
  }

  private boolean isMissingFile(String command) {
    return command.endsWith(".data") && !disk.exists(getPath(command));
  }

  private Stream<String> streamDataFiles() {
    return commands.stream().filter(command -> command.endsWith(".data"));
  }
}
