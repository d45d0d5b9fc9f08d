package dev.fdrepair.sql.engine;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.duckdb.DuckDBWritableVector;

/**
 * Allocates the memory of a vector's long cells. The driver's setters call C functions that let the
 * C++ exception of a full memory pool escape, which aborts the process. These functions return it.
 */
final class TextArena {
  private static final VarHandle VECTOR_HANDLE =
      TextVectors.findField(DuckDBWritableVector.class, "vectorRef");

  /** Its parameters are the vector, the address of the result, and that of an error's details. */
  private static final MethodHandle GET_ARENA =
      findFunction(
          "duckdb_v2_vector_get_arena",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** Its parameters are the arena, the size, and two addresses as above. */
  private static final MethodHandle ALLOCATE =
      findFunction(
          "duckdb_v2_arena_allocate",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private TextArena() {}

  /** Returns the address of a copy of {@code bytes}, which lives as long as the vector's cells. */
  static long copyBytes(byte[] bytes, DuckDBWritableVector vector) {
    long vectorAddress = TextVectors.getAddress((ByteBuffer) VECTOR_HANDLE.get(vector));
    int errorCode;
    long address;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(JAVA_LONG);
      errorCode = (int) GET_ARENA.invokeExact(vectorAddress, result.address(), 0L);
      if (errorCode == 0) {
        errorCode =
            (int)
                ALLOCATE.invokeExact(
                    result.get(JAVA_LONG, 0), (long) bytes.length, result.address(), 0L);
      }
      address = result.get(JAVA_LONG, 0);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
    if (errorCode != 0) {
      // An allocation spills other blocks, so it can also fail on the disk.
      throw EngineErrors.createMemoryError(Execution.CURRENT.get().getLimits());
    }
    MemorySegment.copy(bytes, 0, TextVectors.ADDRESS_SPACE, JAVA_BYTE, address, bytes.length);
    return address;
  }

  @SuppressWarnings("restricted") // Each descriptor matches its declaration in duckdb_v2.h.
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
  }
}
