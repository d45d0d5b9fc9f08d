package dev.fdrepair.cli.remote;

import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.S3Credentials;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.objectstore.S3Options;
import dev.fdrepair.objectstore.S3Reader;
import dev.fdrepair.server.backup.BackupRepository;
import java.nio.file.Path;
import java.util.Optional;

/** An object, or the prefix of several, that a command names in place of a path. */
public record S3Location(String bucket, String key) {
  private static final String SCHEME = "s3://";

  /**
   * Returns the location if {@code argument} has the scheme, whose two slashes a path reduces to
   * one.
   */
  public static Optional<S3Location> tryParse(Path argument) {
    if (!argument.startsWith("s3:")) {
      return Optional.empty();
    }
    if (argument.getNameCount() < 3) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected s3://BUCKET/KEY, with a key or a prefix");
    }
    return Optional.of(
        new S3Location(
            argument.getName(1).toString(),
            argument.subpath(2, argument.getNameCount()).toString()));
  }

  /** Returns {@code uri} with this process's variables of the AWS command line. */
  public static BackupLocation createMessage(String uri) {
    S3Options options = S3Options.fromEnvironment(System.getenv());
    BackupLocation.Builder location =
        BackupLocation.newBuilder()
            .setUri(uri)
            .setS3Endpoint(options.endpoint())
            .setS3Region(options.region());
    if (!options.accessKeyId().isEmpty()) {
      location
          .getS3CredentialsBuilder()
          .setAccessKeyId(options.accessKeyId())
          .setSecretAccessKey(options.secretAccessKey())
          .setSessionToken(options.sessionToken());
    }
    return location.build();
  }

  /** Returns this location for a node. */
  public BackupLocation toMessage() {
    return createMessage(toString());
  }

  Path getRelativePath() {
    return Path.of(bucket, key);
  }

  BackupLocation getBucketMessage() {
    return createMessage(SCHEME + bucket);
  }

  ObjectStore openBucket() {
    return BackupRepository.openStore(getBucketMessage());
  }

  static S3Reader openReader(BackupLocation bucket) {
    S3Credentials credentials = bucket.getS3Credentials();
    return new S3Reader(
        bucket.getUri(),
        new S3Options(
            bucket.getS3Endpoint(),
            bucket.getS3Region(),
            credentials.getAccessKeyId(),
            credentials.getSecretAccessKey(),
            credentials.getSessionToken()));
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + key;
  }
}
