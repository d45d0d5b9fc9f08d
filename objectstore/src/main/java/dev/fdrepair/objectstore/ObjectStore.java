package dev.fdrepair.objectstore;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/**
 * The objects below one directory or S3 prefix. A key is a relative path whose names do not start
 * with a dot. Methods block, and are thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
  /** Opens {@code uri}, which is {@code s3://BUCKET[/PREFIX]} or an absolute path, without I/O. */
  static ObjectStore open(String uri, S3Options options) {
    checkUri(uri);
    if (isS3Uri(uri)) {
      return new S3Store(uri, options);
    }
    if (!uri.startsWith("/")) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected an absolute path or s3://BUCKET/PREFIX, but got '" + uri + "'");
    }
    return new DirectoryStore(Path.of(uri));
  }

  /** Throws INVALID_INPUT if {@code uri} has credentials, which every message would repeat. */
  static void checkUri(String uri) {
    if (uri.matches("(?s)\\w+://[^/@]*(:.*)?@.*")) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected s3://BUCKET/PREFIX without credentials; pass those in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
  }

  static boolean isS3Uri(String uri) {
    return uri.startsWith(S3Store.SCHEME);
  }

  /** Returns the location of {@code key}, for a message. */
  String describeKey(String key);

  /**
   * Durably creates or replaces an object. It appears only when it is complete, and not if reading
   * {@code content} fails.
   */
  void putObject(String key, InputStream content) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if the object does not exist. */
  InputStream openObject(String key) throws IOException;

  /** Returns the object's byte count, if it exists. */
  OptionalLong findSize(String key) throws IOException;

  /** Like {@link #findSize}, but returns nothing for an object in an archive that refuses reads. */
  default OptionalLong findReadableSize(String key) throws IOException {
    return findSize(key);
  }

  /** Returns the sorted names of the objects whose key is {@code directory/NAME}. */
  List<String> listNames(String directory) throws IOException;

  /**
   * Returns the sorted keys below {@code directory}, at any depth, also those with leading dots.
   */
  List<String> listKeys(String directory) throws IOException;

  /** Deletes the object, if it exists. */
  void deleteObject(String key) throws IOException;

  @Override
  void close();
}
