package dev.fdrepair.objectstore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StalledUploadTest {
  /** The kernel accepts the connections, and nothing reads them, so that the writes block. */
  @Test
  @Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void uploadThatTheStoreDoesNotReadTimesOut() throws IOException {
    try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String endpoint = "http://127.0.0.1:" + server.getLocalPort();
      var options = new S3Options(endpoint, "us-east-1", "key", "secret", "");
      var content = new ByteArrayInputStream(new byte[S3Store.PART_BYTES - 1]);

      try (var store = new S3Store("s3://bucket", options, Duration.ofMillis(300))) {
        assertThatThrownBy(() -> store.putObject("name", content))
            .isInstanceOf(IOException.class)
            .hasMessageContaining("timeout configuration: 300 millis");
      }
    }
  }
}
