package dev.fdrepair.objectstore;

import java.util.Map;

/**
 * How to reach an S3-compatible store. A component is empty if it is not stated.
 *
 * @param endpoint a URL; the default is AWS
 * @param region the default is us-east-1, from which AWS redirects to the bucket's region
 * @param accessKeyId without it, the SDK's default provider chain supplies the credentials
 */
public record S3Options(
    String endpoint,
    String region,
    String accessKeyId,
    String secretAccessKey,
    String sessionToken) {
  public static final S3Options DEFAULT = new S3Options("", "", "", "", "");

  /** Reads the variables that the AWS command line uses. */
  public static S3Options fromEnvironment(Map<String, String> variables) {
    return new S3Options(
        variables.getOrDefault(
            "AWS_ENDPOINT_URL_S3", variables.getOrDefault("AWS_ENDPOINT_URL", "")),
        variables.getOrDefault("AWS_REGION", variables.getOrDefault("AWS_DEFAULT_REGION", "")),
        variables.getOrDefault("AWS_ACCESS_KEY_ID", ""),
        variables.getOrDefault("AWS_SECRET_ACCESS_KEY", ""),
        variables.getOrDefault("AWS_SESSION_TOKEN", ""));
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "S3Options[endpoint=%s, region=%s]".formatted(endpoint, region);
  }
}
