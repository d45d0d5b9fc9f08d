package dev.fdrepair.storage.file;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.env.MappedPages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Locates and opens the sections of one file. Thread-safe.
 *
 * <p>A file can have thousands of sections that are smaller than a {@link Section} object. If it
 * has more than one block of entries, the heap therefore holds nothing per section: the entries
 * stay in the mapping, and adjacent small sections form a group, which is verified and tracked as
 * one. In any other file, each section is a group of its own.
 */
final class SectionTable {
  static final int ENTRY_BYTES = 8;

  private static final int ENTRIES_PER_BLOCK = Section.BLOCK_BYTES / ENTRY_BYTES;
  private static final int MAX_GROUP_BYTES = 256 << 10;

  private final Path path;
  private final MemorySegment content;
  private final MemorySegment.Scope mappingScope;
  private final int sectionCount;

  /** Returns a verified copy of a block of entries. Those of a group are in one block. */
  private final IntFunction<byte[]> entryBlocks;

  /** The first section of each group, and then {@link #sectionCount}. */
  private final int[] firstSections;

  private final long[] groupOffsets;
  private final AtomicReferenceArray<@Nullable Section> openGroups;

  /**
   * Creates the table of {@code content}, which has all sections and then their entries.
   *
   * @param entries a verified copy of the entries
   */
  SectionTable(Path path, MemorySegment content, MemorySegment.Scope mappingScope, byte[] entries) {
    this.path = path;
    this.content = content;
    this.mappingScope = mappingScope;
    sectionCount = entries.length / ENTRY_BYTES;
    boolean isGrouped = sectionCount > ENTRIES_PER_BLOCK;
    var sections = new IntArrayList();
    var offsets = new LongArrayList();
    var input = new SectionReader(path, MemorySegment.ofArray(entries));
    long offset = 0;
    for (int index = 0; index < sectionCount; index++) {
      long endOffset = offset + input.readCount(Integer.MAX_VALUE);
      var _ = input.readInt();
      if (!isGrouped
          || index % ENTRIES_PER_BLOCK == 0
          || endOffset - offsets.topLong() > MAX_GROUP_BYTES) {
        sections.add(index);
        offsets.add(offset);
      }
      offset = endOffset;
    }
    input.checkFormat(
        offset == content.byteSize() - entries.length,
        "the section lengths do not add up to the file size");
    sections.add(sectionCount);
    offsets.add(offset);
    firstSections = sections.toIntArray();
    groupOffsets = offsets.toLongArray();
    openGroups = new AtomicReferenceArray<>(firstSections.length - 1);
    entryBlocks = isGrouped ? openMappedEntries(entries) : _ -> entries;
  }

  int getSectionCount() {
    return sectionCount;
  }

  SectionReader openSection(int index) {
    int group = findGroup(Objects.checkIndex(index, sectionCount));
    Section section = openGroups.get(group);
    if (section == null) {
      MappedPages.prefetchPages(sliceGroup(group));
      // Of two threads that race, both must use the instance whose reads will be verified.
      openGroups.compareAndSet(group, null, openGroup(group));
      section = requireNonNull(openGroups.get(group));
    }
    if (firstSections[group + 1] - firstSections[group] == 1) {
      return new SectionReader(section, 0, section.getContent().byteSize());
    }
    ByteBuffer entries = readEntries(group);
    long offset = 0;
    for (int previous = firstSections[group]; previous < index; previous++) {
      offset += getLength(entries, previous);
    }
    return new SectionReader(section, offset, offset + getLength(entries, index));
  }

  /** Verifies the blocks that any thread has read outside a {@link ReadScope}. */
  void verifySharedReads() {
    for (int group = 0; group < openGroups.length(); group++) {
      Section section = openGroups.get(group);
      if (section != null) {
        section.verifySharedReads();
      }
    }
  }

  void verifyAllSections() {
    long offset = 0;
    for (int group = 0; group < openGroups.length(); group++) {
      ByteBuffer entries = readEntries(group);
      for (int index = firstSections[group]; index < firstSections[group + 1]; index++) {
        MemorySegment section = content.asSlice(offset, getLength(entries, index));
        if (Section.checkPages(path, () -> FramedFile.computeChecksum(section))
            != getChecksum(entries, index)) {
          throw new CorruptFileException(
              path,
              "checksum mismatch in section %s at offset %s"
                  .formatted(index, FramedFile.HEADER_BYTES + offset));
        }
        offset += section.byteSize();
      }
    }
  }

  private IntFunction<byte[]> openMappedEntries(byte[] entries) {
    Section mappedEntries =
        Section.open(
            path,
            Section.FRAME_INDEX,
            content.asSlice(content.byteSize() - entries.length),
            mappingScope,
            new int[] {entries.length},
            new int[] {FramedFile.computeChecksum(MemorySegment.ofArray(entries))});
    return block -> {
      byte[] copy = new byte[Section.BLOCK_BUFFER_BYTES];
      mappedEntries.copyVerifiedBlock(block, copy);
      return copy;
    };
  }

  private int findGroup(int index) {
    if (openGroups.length() == sectionCount) {
      return index;
    }
    int position = Arrays.binarySearch(firstSections, index);
    return position >= 0 ? position : -position - 2;
  }

  private Section openGroup(int group) {
    ByteBuffer entries = readEntries(group);
    int firstIndex = firstSections[group];
    int[] lengths = new int[firstSections[group + 1] - firstIndex];
    int[] checksums = new int[lengths.length];
    Arrays.setAll(lengths, i -> getLength(entries, firstIndex + i));
    Arrays.setAll(checksums, i -> getChecksum(entries, firstIndex + i));
    return Section.open(path, firstIndex, sliceGroup(group), mappingScope, lengths, checksums);
  }

  private MemorySegment sliceGroup(int group) {
    return content.asSlice(groupOffsets[group], groupOffsets[group + 1] - groupOffsets[group]);
  }

  private ByteBuffer readEntries(int group) {
    return ByteBuffer.wrap(entryBlocks.apply(firstSections[group] / ENTRIES_PER_BLOCK))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int getLength(ByteBuffer entries, int index) {
    return entries.getInt(index % ENTRIES_PER_BLOCK * ENTRY_BYTES);
  }

  private static int getChecksum(ByteBuffer entries, int index) {
    return entries.getInt(index % ENTRIES_PER_BLOCK * ENTRY_BYTES + Integer.BYTES);
  }
}
