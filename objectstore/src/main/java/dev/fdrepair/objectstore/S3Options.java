package dev.fdrepair.objectstore;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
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

  /** Throws INVALID_INPUT, which never quotes a value, because any may contain a credential. */
  public S3Options {
    if (!endpoint.isEmpty() && !endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected an S3 endpoint such as https://HOST:PORT, without credentials, in AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL");
    }
    checkHeaderValue("AWS_ACCESS_KEY_ID", accessKeyId);
    checkHeaderValue("AWS_SESSION_TOKEN", sessionToken);
  }

  /** The JDK's HTTP client would refuse {@code value} with an error that quotes it. */
  static void checkHeaderValue(String name, String value) {
    if (CharMatcher.javaIsoControl().matchesAnyOf(value.strip())) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, name + " contains a line break or another control character");
    }
  }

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
