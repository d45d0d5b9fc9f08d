package dev.fdrepair.distribution.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.S3Options;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Runs SeaweedFS on loopback ports for one test class, with one bucket. Its program {@code weed}
 * must be on the PATH in CI; elsewhere the tests are skipped without it.
 */
final class SeaweedServer implements BeforeAllCallback, AfterAllCallback {
  static final String BUCKET_URI = "s3://test-bucket";

  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
  private static final List<String> SERVICES = List.of("master", "volume", "filer", "s3");
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
      """;

  private @Nullable TemporaryDirectory directory;
  private Map<String, String> variables = Map.of();

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    assumeTrue(System.getenv("CI") != null || isInstalled(), "weed is not on the PATH");
    directory = new TemporaryDirectory();
    Path path = directory.getPath();
    Iterator<Integer> ports = findFreePorts(2 * SERVICES.size()).iterator();
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + path,
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + path.resolve("filer.sock"),
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + path.resolve("s3.sock"),
                "-s3.config=" + Files.writeString(path.resolve("s3.json"), IDENTITIES)));
    int port = 0;
    for (String service : SERVICES) {
      port = ports.next();
      command.add("-%s.port=%d".formatted(service, port));
      command.add("-%s.port.grpc=%d".formatted(service, ports.next()));
    }
    variables =
        Map.of(
            "AWS_ENDPOINT_URL_S3", "http://" + HOST + ":" + port,
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "test-key",
            "AWS_SECRET_ACCESS_KEY", "test-secret",
            "AWS_SESSION_TOKEN", "",
            "AWS_EC2_METADATA_DISABLED", "true");
    Process process =
        new ProcessBuilder(command)
            .directory(path.toFile())
            .redirectErrorStream(true)
            .redirectOutput(path.resolve("weed.log").toFile())
            .start();
    directory.setBeforeDeletion(() -> process.destroyForcibly().onExit().join());
    createBucket(process, path.resolve("weed.log"));
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (directory != null) {
      directory.close();
    }
  }

  /** Returns the environment variables that direct a command to this server. */
  Map<String, String> getVariables() {
    return variables;
  }

  S3Options getOptions() {
    return S3Options.fromEnvironment(variables);
  }

  private void createBucket(Process process, Path log) throws IOException, InterruptedException {
    S3Options options = getOptions();
    String bucket = BUCKET_URI.substring("s3://".length());
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(options.endpoint()))
            .forcePathStyle(true)
            .region(Region.of(options.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(options.accessKeyId(), options.secretAccessKey())))
            .build()) {
      while (true) {
        try {
          client.createBucket(request -> request.bucket(bucket));
          return;
        } catch (SdkException failure) {
          if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
            throw new AssertionError(
                "SeaweedFS has not started: " + Files.readString(log), failure);
          }
          Thread.sleep(200);
        }
      }
    }
  }

  private static boolean isInstalled() {
    return Splitter.on(':')
        .splitToStream(System.getenv("PATH"))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed")));
  }

  /** Takes the ports from the range in FDREPAIR_TEST_PORTS, such as 20000-20999, if that is set. */
  private static List<Integer> findFreePorts(int portCount) {
    List<Integer> range =
        Splitter.on('-')
            .splitToStream(System.getenv().getOrDefault("FDREPAIR_TEST_PORTS", "10000-32767"))
            .map(Integer::valueOf)
            .toList();
    return ThreadLocalRandom.current()
        .ints(range.getFirst(), range.getLast() + 1)
        .distinct()
        .filter(SeaweedServer::isFree)
        .limit(portCount)
        .boxed()
        .toList();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
