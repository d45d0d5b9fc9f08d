package dev.fdrepair.storage.base;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.storage.file.SectionReader;
import java.util.function.Supplier;

/**
 * Some of the changes that a merge has found in one load. Immutable.
 *
 * @param position the load's commit
 * @param section a {@code ChangeBlock} that has only rows
 */
public record ChangeChunk(long position, Supplier<SectionReader> section) {
  public ByteString readBytes() {
    return UnsafeByteOperations.unsafeWrap(section.get().readRemainingBytes());
  }
}
