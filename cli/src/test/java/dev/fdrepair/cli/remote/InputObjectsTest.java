package dev.fdrepair.cli.remote;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.S3Credentials;
import dev.fdrepair.objectstore.S3Reader;
import dev.fdrepair.objectstore.S3Reader.ObjectVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lists and downloads an input from a store whose objects change, and whose connections fail. */
class InputObjectsTest {
  private final Map<String, String> contentsByKey = new ConcurrentSkipListMap<>();
  private final AtomicInteger remainingDropCount = new AtomicInteger();
  private final HttpServer server;
  private final BackupLocation bucket;
  private volatile String listablePrefix = "";

  @TempDir Path directory;

  InputObjectsTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendResponse);
    server.start();
    bucket =
        BackupLocation.newBuilder()
            .setUri("s3://bucket")
            .setS3Endpoint("http://127.0.0.1:" + server.getAddress().getPort())
            .setS3Credentials(
                S3Credentials.newBuilder().setAccessKeyId("key").setSecretAccessKey("secret"))
            .build();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void objectThatChangesBeforeItsDownloadIsRefused() {
    contentsByKey.put("feed/a.csv", "monday");
    InputObjects input = listLocation("feed");

    contentsByKey.put("feed/a.csv", "friday");
    assertThatThrownBy(() -> downloadFirstObject(input))
        .hasMessageContaining("feed/a.csv: the object changed");
    contentsByKey.clear();
    assertThatThrownBy(() -> downloadFirstObject(input))
        .hasMessageContaining("feed/a.csv: the object changed");
  }

  @Test
  void objectThatChangesAfterItsDownloadIsRefusedButANewOneIsNot() {
    contentsByKey.put("feed/a.csv", "monday");
    InputObjects input = listLocation("feed");

    contentsByKey.put("feed/b.csv", "friday");
    input.checkUnmodified();
    contentsByKey.put("feed/a.csv", "friday");
    assertThatThrownBy(input::checkUnmodified)
        .hasMessageContaining("feed/a.csv: the object changed");
  }

  @Test
  void outputOfAJobThatEndsDuringTheDownloadIsRefused() {
    contentsByKey.put("feed/part-0.csv", "monday");
    InputObjects input = listLocation("feed");

    contentsByKey.putAll(Map.of("feed/part-1.csv", "monday", "feed/_SUCCESS", ""));

    assertThatThrownBy(input::checkUnmodified)
        .hasMessageContainingAll("feed/_SUCCESS", "repeat the load");
    listLocation("feed").checkUnmodified();
  }

  /** The prefix has the same objects as one whose parts are meant to differ. */
  @Test
  void prefixWhoseProducerHasPausedBetweenTwoObjectsIsRefused() {
    contentsByKey.putAll(Map.of("feed/part-0.csv", "monday", "feed/part-1.csv", "monday"));
    contentsByKey.put("feed/part-0.csv", "tuesday");

    expectFailure(
        "Expecting code to raise a throwable",
        () -> assertThatThrownBy(() -> listLocation("feed").checkUnmodified()));
  }

  @Test
  void droppedDownloadIsRepeatedAndThenNamed() throws IOException {
    contentsByKey.put("feed/a.csv", "monday");
    InputObjects input = listLocation("feed");

    remainingDropCount.set(2);
    assertThat(downloadFirstObject(input)).hasContent("monday");
    remainingDropCount.set(Integer.MAX_VALUE);
    assertThatThrownBy(() -> downloadFirstObject(input))
        .hasMessageContaining("s3://bucket/feed/a.csv");
  }

  @Test
  void onlyAnEmptyObjectCanMarkADirectory() {
    contentsByKey.putAll(Map.of("feed/y=1", "", "feed/y=1-late/a.csv", "a", "feed/y=1/a.csv", "a"));
    assertThat(listLocation("feed").versions())
        .extracting(ObjectVersion::key)
        .containsExactly("feed/y=1/a.csv", "feed/y=1-late/a.csv");

    contentsByKey.put("feed/y=1", "rows");
    assertThatThrownBy(() -> listLocation("feed"))
        .hasMessageContaining("feed/y=1: this key is both");
  }

  @Test
  void metadataAtTheRootIsListedIfThePolicyAllowsIt() {
    contentsByKey.putAll(Map.of("_delta_log/0.json", "{}", "y=1/a.csv", "a", "y=2/a.csv", "a"));
    assertThat(listLocation("y=1").otherKeys()).containsExactly("_delta_log/0.json");

    listablePrefix = "y=1/";
    assertThat(listLocation("y=1").versions()).hasSize(1);
  }

  private InputObjects listLocation(String key) {
    return InputObjects.listLocation(
        bucket, new S3Location("bucket", key), /* checksDirectoryOfObject= */ false);
  }

  private Path downloadFirstObject(InputObjects input) throws IOException {
    ObjectVersion version = input.versions().getFirst();
    Path file = directory.resolve("copy");
    try (S3Reader reader = S3Location.openReader(bucket)) {
      reader.downloadObject(version.key(), version.entityTag(), file);
    }
    return file;
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      String query = exchange.getRequestURI().getQuery();
      if (query != null) {
        sendListing(exchange, query);
        return;
      }
      String content =
          contentsByKey.get(exchange.getRequestURI().getPath().replace("/bucket/", ""));
      String expectedTag = exchange.getRequestHeaders().getFirst("If-Match");
      if (content == null) {
        sendBody(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
      } else if (expectedTag != null && !expectedTag.equals(formatTag(content))) {
        sendBody(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
      } else if (remainingDropCount.getAndDecrement() > 0) {
        exchange.sendResponseHeaders(200, content.length());
        exchange.getResponseBody().write(content.charAt(0));
        exchange.getResponseBody().flush();
      } else {
        sendBody(exchange, 200, content);
      }
    }
  }

  private void sendListing(HttpExchange exchange, String query) throws IOException {
    String prefix =
        Splitter.on('&')
            .withKeyValueSeparator(Splitter.on('=').limit(2))
            .split(query)
            .getOrDefault("prefix", "");
    if (!prefix.startsWith(listablePrefix)) {
      sendBody(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
      return;
    }
    var body = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    contentsByKey.forEach((key, content) -> {
      if (key.startsWith(prefix)) {
        body.append(
            "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                .formatted(key, content.length(), formatTag(content)));
      }
    });
    sendBody(exchange, 200, body + "</ListBucketResult>");
  }

  private static String formatTag(String content) {
    return "\"" + content + "\"";
  }

  private static void sendBody(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = exchange.getRequestMethod().equals("HEAD") ? new byte[0] : text.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
