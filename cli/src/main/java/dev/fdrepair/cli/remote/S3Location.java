package dev.fdrepair.cli.remote;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.objectstore.S3Options;
import java.nio.file.Path;
import java.util.List;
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

  /** Throws INVALID_INPUT if one of {@code arguments} is such a location. */
  public static void checkNoneOnNodes(List<Path> arguments) {
    if (arguments.stream().anyMatch(argument -> tryParse(argument).isPresent())) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--on-nodes needs paths on the nodes' machines; omit it for s3://");
    }
  }

  /** Opens the bucket with the variables of the AWS command line. */
  ObjectStore openBucket() {
    return ObjectStore.open(SCHEME + bucket, S3Options.fromEnvironment(System.getenv()));
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + key;
  }
}
