package dev.fdrepair.storage.file;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/** Reads the fields of one verified section in order, with bounds checks. Not thread-safe. */
public final class SectionReader {
  private final Path path;
  private final MemorySegment section;
  private long offset;

  /** Creates a reader whose errors name {@code path}. */
  public SectionReader(Path path, MemorySegment section) {
    this.path = path;
    this.section = section;
  }

  public boolean hasRemaining() {
    return offset < section.byteSize();
  }

  public int readInt() {
    return readSlice(Integer.BYTES).get(LittleEndian.INT, 0);
  }

  /** Reads an integer that must lie in {@code [0, maxCount]}. */
  public int readCount(int maxCount) {
    int count = readInt();
    checkFormat(count >= 0 && count <= maxCount, "a count is out of range");
    return count;
  }

  /** Returns a view of the next {@code byteCount} bytes. */
  public MemorySegment readSlice(long byteCount) {
    checkFormat(byteCount <= section.byteSize() - offset, "a field extends beyond its section");
    MemorySegment slice = section.asSlice(offset, byteCount);
    offset += byteCount;
    return slice;
  }

  public byte[] readRemainingBytes() {
    return readSlice(section.byteSize() - offset).toArray(ValueLayout.JAVA_BYTE);
  }

  /** Throws a {@link CorruptFileException} with {@code problem} unless {@code isValid}. */
  public void checkFormat(boolean isValid, String problem) {
    if (!isValid) {
      throw createException(problem);
    }
  }

  public CorruptFileException createException(String problem) {
    return new CorruptFileException(path, problem);
  }
}
