package dev.fdrepair.sql.engine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A listening Unix socket without a file, which tools that copy or clean directories would meet.
 * Only this user's processes can connect, through a file descriptor of this process.
 *
 * @param address is short enough for a socket, however long the directory's path is
 */
record UnlinkedSocket(ServerSocketChannel server, Path address) {
  private static final int BACKLOG = 4_096;
  private static final int O_PATH = 0x200000;

  /** The socket has a file in {@code directory} only during this call. */
  static UnlinkedSocket open(Path directory) throws IOException {
    if (!System.getProperty("os.name").equals("Linux")) {
      // Other systems have no path for a descriptor, so the file stays in the working directory.
      Path file = Path.of("socket");
      return new UnlinkedSocket(bindSocket(file), file.toAbsolutePath());
    }
    Path file = openDescriptor(directory).resolve("socket");
    ServerSocketChannel server = bindSocket(file);
    Path address = openDescriptor(file);
    Files.delete(file);
    return new UnlinkedSocket(server, address);
  }

  private static ServerSocketChannel bindSocket(Path file) throws IOException {
    return ServerSocketChannel.open(StandardProtocolFamily.UNIX)
        .bind(UnixDomainSocketAddress.of(file), BACKLOG);
  }

  /** Returns a path of {@code file} that is valid until this process ends. */
  @SuppressWarnings("restricted") // The descriptor matches open(2) without a mode.
  private static Path openDescriptor(Path file) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("open"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) function.invokeExact(arena.allocateFrom(file.toString()), O_PATH);
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
    if (descriptor < 0) {
      throw new IOException("cannot open " + file);
    }
    return Path.of("/proc/" + ProcessHandle.current().pid(), "fd", Integer.toString(descriptor));
  }
}
