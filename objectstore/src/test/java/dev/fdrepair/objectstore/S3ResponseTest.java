package dev.fdrepair.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Responses of a store, or of a gateway before it, that say less than they seem to. */
class S3ResponseTest {
  private static final Response UPLOAD_START =
      new Response(
          200,
          "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
  private static final Response PART = new Response(200, "", Map.of("ETag", "tag"));
  private static final Response EMPTY = new Response(200, "");

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final Queue<String> putChecksums = new ConcurrentLinkedQueue<>();
  private final Map<String, String> uploadMetadata = new ConcurrentHashMap<>();
  private final HttpServer server;
  private final ObjectStore store;

  private record Response(int status, String body, Map<String, String> headers) {
    Response(int status, String body) {
      this(status, body, Map.of());
    }
  }

  S3ResponseTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendResponse);
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    store =
        ObjectStore.open("s3://bucket", new S3Options(endpoint, "us-east-1", "key", "secret", ""));
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void onlyTheCodeNoSuchKeyMeansThatAnObjectIsMissing() {
    responses.addAll(List.of(new Response(404, "404 page not found"), createError("NoSuchKey")));

    assertThatThrownBy(() -> store.openObject("name")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.openObject("name")).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void malformedTokenOfTheProviderChainIsNotQuoted() {
    Map<String, String> properties =
        Map.of(
            "aws.accessKeyId",
            "key",
            "aws.secretAccessKey",
            "secret",
            "aws.sessionToken",
            "FirstLine\nrest");
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    properties.forEach(System::setProperty);
    try (var chainStore =
        ObjectStore.open("s3://bucket", new S3Options(endpoint, "us-east-1", "", "", ""))) {
      assertThatThrownBy(() -> chainStore.openObject("name"))
          .hasMessageContaining("contains a line break")
          .hasMessageNotContaining("FirstLine");
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }
  }

  @Test
  void emptyResponseIsNoEmptyListing() {
    responses.add(EMPTY);

    assertThatThrownBy(() -> store.listNames("backups")).hasMessageContaining("incomplete");
  }

  @Test
  void completionWithoutAnETagIsRepeatedAndThenFails() {
    responses.addAll(List.of(UPLOAD_START, PART, EMPTY, EMPTY, EMPTY, new Response(204, "")));

    assertThatThrownBy(this::putLargeObject).hasMessageContaining("did not confirm");
    assertThat(responses).isEmpty();
  }

  @Test
  void uploadThatHasEndedSucceedsOnlyIfTheObjectIsItsOwn() throws IOException {
    responses.addAll(
        List.of(
            UPLOAD_START,
            PART,
            createError("NoSuchUpload"),
            new Response(200, "", uploadMetadata)));
    putLargeObject();

    var earlierObject = new Response(200, "", Map.copyOf(uploadMetadata));
    responses.addAll(
        List.of(UPLOAD_START, PART, createError("NoSuchUpload"), earlierObject, EMPTY));
    assertThatThrownBy(this::putLargeObject).hasMessageContaining("without confirming");
  }

  @Test
  void uploadHasTheChecksumThatObjectLockRequires() throws IOException {
    responses.add(PART);

    store.putObject("name", new ByteArrayInputStream("abc".getBytes(UTF_8)));

    assertThat(putChecksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void archivedObjectIsNotReadable() throws IOException {
    responses.add(
        new Response(
            200, "", Map.of("Content-Length", "3", "x-amz-storage-class", "DEEP_ARCHIVE")));

    assertThat(store.findReadableSize("name")).isEmpty();
  }

  private void putLargeObject() throws IOException {
    store.putObject("name", new ByteArrayInputStream(new byte[S3Store.PART_BYTES]));
  }

  private static Response createError(String code) {
    return new Response(404, "<Error><Code>" + code + "</Code></Error>");
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      Optional.ofNullable(exchange.getRequestHeaders().getFirst("Content-MD5"))
          .ifPresent(putChecksums::add);
      String tokenHeader = "x-amz-meta-upload-token";
      Optional.ofNullable(exchange.getRequestHeaders().getFirst(tokenHeader))
          .ifPresent(token -> uploadMetadata.put(tokenHeader, token));
      Response response = responses.remove();
      response.headers.forEach(exchange.getResponseHeaders()::set);
      byte[] body = response.body.getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
