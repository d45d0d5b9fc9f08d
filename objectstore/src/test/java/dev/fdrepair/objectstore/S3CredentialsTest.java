package dev.fdrepair.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No error may quote a malformed credential, because logs and statuses keep errors. */
class S3CredentialsTest {
  private static final String SECRET = "SecretValue";

  @ParameterizedTest
  @ValueSource(strings = {"AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID"})
  void lineBreakInACredentialIsRefused(String variable) {
    assertRefusal(variable, () -> S3Options.fromEnvironment(Map.of(variable, SECRET + "\nrest")));
  }

  @Test
  void endpointWithCredentialsIsRefused() {
    assertRefusal(
        "AWS_ENDPOINT_URL",
        () ->
            S3Options.fromEnvironment(
                Map.of("AWS_ENDPOINT_URL", "http://key:" + SECRET + "@127.0.0.1:1")));
  }

  @Test
  void uriWithCredentialsIsRefused() {
    assertRefusal(
        "without credentials",
        () -> ObjectStore.checkUri("s3://key:" + SECRET + "/rest@bucket/prefix"));
    ObjectStore.checkUri("s3://bucket/time=12:00/user@example.com");
  }

  private static void assertRefusal(String expectedText, ThrowingCallable action) {
    Throwable failure = catchThrowable(action);
    assertThat(failure).hasMessageContaining(expectedText);
    assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain(SECRET);
  }
}
