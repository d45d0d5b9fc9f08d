package dev.fdrepair.formats.parquet;

import io.airlift.compress.lz4.Lz4HadoopStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.brotli.dec.BrotliInputStream;

/** The Parquet library's page decompressors, plus those for which the library needs Hadoop. */
@SuppressWarnings("deprecation") // The overridden method returns a deprecated type.
final class ParquetCompression extends CodecFactory {
  private final CodecFactory libraryCodecs = new CodecFactory(new PlainParquetConfiguration(), 0);

  ParquetCompression() {
    super(new PlainParquetConfiguration(), 0);
  }

  @Override
  protected BytesDecompressor createDecompressor(CompressionCodecName codec) {
    return new PageDecompressor(codec);
  }

  @Override
  public void release() {
    libraryCodecs.release();
    super.release();
  }

  /** Hadoop writes legacy LZ4 as blocks that each start with two lengths, and old Arrow as raw. */
  private BytesInput decompressLegacyLz4(byte[] page, int size) throws IOException {
    long offset = 0;
    long framedSize = 0;
    while (offset + 2 * Integer.BYTES <= page.length) {
      ByteBuffer lengths = ByteBuffer.wrap(page).position((int) offset);
      framedSize += lengths.getInt();
      offset += 2 * Integer.BYTES + Integer.toUnsignedLong(lengths.getInt());
    }
    // A single block may consist of several chunks.
    boolean isFramed =
        (offset == page.length && framedSize == size)
            || (page.length > Integer.BYTES && ByteBuffer.wrap(page).getInt() == size);
    return isFramed
        ? readPage(
            new Lz4HadoopStreams(size).createInputStream(new ByteArrayInputStream(page)), size)
        : libraryCodecs
            .getDecompressor(CompressionCodecName.LZ4_RAW)
            .decompress(BytesInput.from(page), size);
  }

  private static BytesInput readPage(InputStream input, int size) throws IOException {
    try (input) {
      return BytesInput.from(input.readNBytes(size));
    }
  }

  private final class PageDecompressor extends BytesDecompressor {
    private final CompressionCodecName codec;

    PageDecompressor(CompressionCodecName codec) {
      this.codec = codec;
    }

    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      if (size == 0) {
        return BytesInput.from(new byte[0]);
      }
      return switch (codec) {
        case UNCOMPRESSED, SNAPPY, ZSTD, LZ4_RAW ->
            libraryCodecs.getDecompressor(codec).decompress(page, size);
        case GZIP -> readPage(new GZIPInputStream(page.toInputStream()), size);
        case BROTLI -> readPage(new BrotliInputStream(page.toInputStream()), size);
        case LZ4 -> decompressLegacyLz4(page.toByteArray(), size);
        case LZO ->
            throw new IOException(
                "expected Snappy, zstd, gzip, Brotli or LZ4 compression, but got LZO");
      };
    }

    @Override
    public void decompress(ByteBuffer input, int compressedSize, ByteBuffer output, int size)
        throws IOException {
      BytesInput page = BytesInput.from(input.slice(input.position(), compressedSize));
      output.put(decompress(page, size).toByteArray());
    }

    @Override
    public void release() {}
  }
}
