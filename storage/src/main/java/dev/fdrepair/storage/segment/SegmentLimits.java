package dev.fdrepair.storage.segment;

/**
 * When a segment is complete.
 *
 * @param maxHeapBytes the size of the builder's cells, dictionaries and hash tables
 */
public record SegmentLimits(int maxRowCount, long maxHeapBytes) {}
