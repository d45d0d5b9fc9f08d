package dev.fdrepair.cli.command;

import dev.fdrepair.cli.remote.S3Location;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.objectstore.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** Converts the URI of a backup command, and this process's AWS variables, to a location. */
public final class BackupLocations {
  static final String DESCRIPTION = "A directory that all nodes share, or s3://BUCKET/PREFIX.";
  static final String FOOTER =
      "%nS3 uses AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.";

  private static final String FILE_SCHEME = "file://";

  private BackupLocations() {}

  public static BackupLocation parseLocation(String uri) {
    if (!ObjectStore.isS3Uri(uri)) {
      String path = uri.startsWith(FILE_SCHEME + "/") ? uri.substring(FILE_SCHEME.length()) : uri;
      if (path.isEmpty() || path.contains("://")) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected a directory or s3://BUCKET/PREFIX, but got '" + uri + "'");
      }
      if (Files.isRegularFile(Path.of(path))) {
        throw FileErrors.createError(Path.of(path), "expected a directory, but got a file");
      }
      return BackupLocation.newBuilder().setUri(Path.of(path).toAbsolutePath().toString()).build();
    }
    return S3Location.createMessage(uri);
  }
}
