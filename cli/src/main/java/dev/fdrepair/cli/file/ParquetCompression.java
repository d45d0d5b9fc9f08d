package dev.fdrepair.cli.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** The Parquet library's page decompressors, plus gzip, for which the library needs Hadoop. */
@SuppressWarnings("deprecation") // The overridden method returns a deprecated type.
final class ParquetCompression extends CodecFactory {
  ParquetCompression() {
    super(new PlainParquetConfiguration(), 0);
  }

  @Override
  protected BytesDecompressor createDecompressor(CompressionCodecName codec) {
    return switch (codec) {
      case UNCOMPRESSED, SNAPPY, ZSTD, LZ4_RAW -> super.createDecompressor(codec);
      case GZIP -> new GzipDecompressor();
      case LZO, BROTLI, LZ4 ->
          throw new UnsupportedOperationException(
              "expected Snappy, zstd, gzip or LZ4_RAW compression, but got " + codec);
    };
  }

  private static final class GzipDecompressor extends BytesDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int decompressedSize) throws IOException {
      try (var input = new GZIPInputStream(page.toInputStream())) {
        return BytesInput.from(input.readNBytes(decompressedSize));
      }
    }

    @Override
    public void decompress(
        ByteBuffer input, int compressedSize, ByteBuffer output, int decompressedSize)
        throws IOException {
      BytesInput page = BytesInput.from(input.slice(input.position(), compressedSize));
      output.put(decompress(page, decompressedSize).toByteArray());
    }

    @Override
    public void release() {}
  }
}
