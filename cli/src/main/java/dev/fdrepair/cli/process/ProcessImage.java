package dev.fdrepair.cli.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * POSIX {@code execve}. A JVM cannot change its own heap size or collector, and a child JVM would
 * not receive the signals that a service manager sends to the pid that it started.
 */
public final class ProcessImage {
  private ProcessImage() {}

  /** Replaces this process with {@code command}, keeping its pid. It never returns normally. */
  @SuppressWarnings("restricted")
  public static void replaceProcess(List<String> command, Map<String, String> addedVariables) {
    Map<String, String> variables = new TreeMap<>(System.getenv());
    variables.putAll(addedVariables);
    List<String> environment =
        variables.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList();
    Linker linker = Linker.nativeLinker();
    MethodHandle execve =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execve"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      var _ =
          (int)
              execve.invokeExact(
                  arena.allocateFrom(command.getFirst()),
                  allocateStrings(arena, command),
                  allocateStrings(arena, environment));
    } catch (Throwable failure) {
      throw FdRepairException.from(failure);
    }
    throw new FdRepairException(ErrorCode.IO_ERROR, "cannot execute " + command.getFirst());
  }

  /** Returns a null-terminated array of C strings. */
  private static MemorySegment allocateStrings(Arena arena, List<String> strings) {
    MemorySegment pointers = arena.allocate(ADDRESS, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(strings.get(index)));
    }
    return pointers;
  }
}
