package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.SectionReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** An encoded section that has no file. The garbage collector frees it. Immutable. */
public final class InMemorySection {
  private static final Path PATH = Path.of("in-memory-section");

  private final MemorySegment content;

  private InMemorySection(MemorySegment content) {
    this.content = content;
  }

  /**
   * Copies to native memory, because one heap segment would slow every access to the mapped ones.
   */
  public static InMemorySection copyOf(MemorySegment section) {
    return new InMemorySection(Arena.ofAuto().allocate(section.byteSize()).copyFrom(section));
  }

  public SectionReader openReader() {
    return new SectionReader(PATH, content);
  }

  /** Returns a reader of {@code length} bytes from {@code offset}. */
  public SectionReader openReader(long offset, long length) {
    return new SectionReader(PATH, content.asSlice(offset, length));
  }
}
