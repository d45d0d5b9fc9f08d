package dev.fdrepair.objectstore;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;

/**
 * Reads the objects of a bucket that another program may change. Methods block, and are
 * thread-safe.
 */
public final class S3Reader implements AutoCloseable {
  private static final int MAX_DOWNLOAD_ATTEMPTS = 4;

  private final S3Store store;

  /** One version of an object. {@code entityTag} is empty if the store has sent none. */
  public record ObjectVersion(String key, long byteCount, String entityTag) {}

  /** Opens {@code bucketUri}, which is {@code s3://BUCKET}, without I/O. */
  public S3Reader(String bucketUri, S3Options options) {
    store = (S3Store) ObjectStore.open(bucketUri, options);
  }

  public static FdRepairException createChangeError(String location) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        location
            + ": the object changed while the input was being read; repeat the command when its writer has finished");
  }

  /** Returns the location of {@code key}, for a message. */
  public String describeKey(String key) {
    return store.describeKey(key);
  }

  public Optional<ObjectVersion> findObject(String key) throws IOException {
    return store
        .findMetadata(key)
        .map(object ->
            new ObjectVersion(
                key,
                requireNonNullElse(object.contentLength(), 0L),
                requireNonNullElse(object.eTag(), "")));
  }

  /** Returns the objects whose key starts with {@code keyPrefix} and does not end with a slash. */
  public List<ObjectVersion> listObjects(String keyPrefix) throws IOException {
    return store.listObjects(keyPrefix, null).stream()
        .filter(object -> !object.key().endsWith("/"))
        .map(object ->
            new ObjectVersion(
                object.key(),
                requireNonNullElse(object.size(), 0L),
                requireNonNullElse(object.eTag(), "")))
        .toList();
  }

  /**
   * Copies an object to {@code file}. Throws INVALID_INPUT if it is gone, or if {@code entityTag}
   * is neither empty nor the object's.
   */
  public void downloadObject(String key, String entityTag, Path file) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (InputStream content = openObject(key, entityTag)) {
        Files.copy(content, file, StandardCopyOption.REPLACE_EXISTING);
        return;
      } catch (S3Store.IncompleteContentException failure) {
        // The SDK repeats no request whose content it has handed over.
        if (attempt == MAX_DOWNLOAD_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  @Override
  public void close() {
    store.close();
  }

  private InputStream openObject(String key, String entityTag) throws IOException {
    try {
      return store.openObject(key, entityTag.isEmpty() ? null : entityTag);
    } catch (NoSuchFileException _) {
      throw createChangeError(describeKey(key));
    }
  }
}
