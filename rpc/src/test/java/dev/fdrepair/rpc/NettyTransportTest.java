package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.netty.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Method<BytesValue, BytesValue> ECHO =
      Method.of("test.echo", Role.WRITER, BytesValue.parser(), BytesValue.parser());
  private static final Method<BytesValue, BytesValue> CUSTOM =
      Method.of("test.custom", Role.READER, BytesValue.parser(), BytesValue.parser());
  private static final BytesValue REQUEST = BytesValue.of(ByteString.copyFromUtf8("request"));

  /** Resolves to 127.0.0.1, but is not a canonical literal, so it requires TLS. */
  private static final String TLS_HOST = "127.1";

  @TempDir Path temporaryDirectory;
  private LoopbackCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", TLS_HOST})
  void largeMessageIsEchoedAndCountedInItsTrafficClass(String host) throws IOException {
    startCluster(host);
    byte[] bytes = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    BytesValue request = BytesValue.of(ByteString.copyFrom(bytes));
    Transport client = cluster.connectClient(Role.WRITER);

    assertThat(client.call(0, ECHO.withTrafficClass(TrafficClass.BULK), request, TIMEOUT).join())
        .isEqualTo(request);

    Transport node = cluster.transports.getFirst();
    assertThat(node.getTrafficCount(TrafficClass.BULK).receivedBytes())
        .isGreaterThan(bytes.length)
        .isEqualTo(client.getTrafficCount(TrafficClass.BULK).sentBytes());
    assertThat(node.getTrafficCount(TrafficClass.INTERACTIVE).receivedBytes()).isZero();
  }

  @Test
  void frameOverTheBudgetIsRefusedAndTheConnectionStaysUsable() throws IOException {
    startCluster("127.0.0.1");
    BytesValue largeRequest = BytesValue.of(ByteString.copyFrom(new byte[5 << 20]));
    Transport client = cluster.connectClient(Role.WRITER);

    try (MemoryAccount others = cluster.memory.openAccount(MemoryPool.REQUESTS)) {
      others.reserveBytes(others.getLimitBytes());
      CompletableFuture<BytesValue> refusedCall = client.call(0, ECHO, largeRequest, TIMEOUT);
      assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
      assertFailure(refusedCall, ErrorCode.OVERLOADED);
    }
    assertThat(client.call(0, ECHO, largeRequest, TIMEOUT).join()).isEqualTo(largeRequest);
  }

  @Test
  void connectionThatHasAnsweredCountsAsResponsive() throws IOException {
    startCluster("127.0.0.1");
    Transport client = cluster.connectClient(Role.WRITER);

    assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);

    assertThat(client.hasReceivedWithin(0, ECHO.trafficClass(), Duration.ofHours(1))).isTrue();
    assertThat(client.hasReceivedWithin(0, ECHO.trafficClass(), Duration.ZERO)).isFalse();
    assertThat(client.hasReceivedWithin(0, TrafficClass.PASS, Duration.ofHours(1))).isFalse();
  }

  @Test
  void incompleteHandshakesAreBounded() throws IOException {
    startCluster("127.0.0.1");
    int port = cluster.directory.readConfig().getNode(0).address().port();
    byte[] partialFrame = ByteBuffer.allocate(8_000).putInt(65_000).array();
    try (var sockets = Closer.create()) {
      Socket oldestSocket = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
      // Without the bound, only the login's timeout of 20 s would close the socket.
      oldestSocket.setSoTimeout(15_000);
      oldestSocket.getOutputStream().write(partialFrame);
      assertThat(oldestSocket.getInputStream().read()).isNotNegative();
      for (int index = 0; index < 600; index++) {
        sockets
            .register(new Socket(InetAddress.getLoopbackAddress(), port))
            .getOutputStream()
            .write(partialFrame);
      }

      assertThat(oldestSocket.getInputStream().readAllBytes()).isNotEmpty();
      assertThat(cluster.connectClient(Role.WRITER).call(0, ECHO, REQUEST, TIMEOUT).join())
          .isEqualTo(REQUEST);
    }
  }

  @Test
  void clientsBeyondTheLimitAreRefusedUntilOneLeaves() throws Exception {
    startCluster("127.0.0.1");
    cluster.transports.getFirst().close();
    cluster.transports.add(
        NettyTransport.startNode(
            cluster.directory, 0, cluster.dispatchers.getFirst(), new MemoryBudget(256 << 10)));
    List<Transport> clients =
        Stream.generate(() -> cluster.connectClient(Role.WRITER)).limit(3).toList();
    for (Transport client : clients.subList(0, 2)) {
      assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    }

    assertFailure(clients.getLast().call(0, ECHO, REQUEST, TIMEOUT), ErrorCode.OVERLOADED);

    clients.getFirst().close();
    for (int attempt = 0;
        clients.getLast().call(0, ECHO, REQUEST, TIMEOUT).exceptionally(_ -> null).join() == null;
        attempt++) {
      assertThat(attempt).isLessThan(600);
      Thread.sleep(100);
    }
  }

  @Test
  void hostProbeNeedsAListeningSocketButNoResponsiveProcess() throws IOException {
    startCluster("127.0.0.1");
    Transport node = cluster.transports.getFirst();
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      node.setAddress(
          1, new NodeAddress(socket.getInetAddress().getHostAddress(), socket.getLocalPort()));
      assertThat(node.probeHost(1, TIMEOUT)).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void closedConnectionIsReportedWithoutAPendingCall() throws IOException {
    startCluster("127.0.0.1");
    Transport client = cluster.connectClient(Role.WRITER);
    var disconnectedNode = new CompletableFuture<Integer>();
    client.setDisconnectionListener(disconnectedNode::complete);
    assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertThat(disconnectedNode).isNotDone();

    cluster.transports.getFirst().close();

    assertThat(disconnectedNode).succeedsWithin(TIMEOUT).isEqualTo(0);
    assertFailure(client.call(0, ECHO, REQUEST, TIMEOUT), ErrorCode.UNAVAILABLE);
  }

  @Test
  void blockedLookupOfOneNodeDoesNotDelayCallsToAnother() throws Exception {
    startCluster(TLS_HOST);
    Transport client = cluster.connectClient(Role.WRITER);
    // More connections than event loops, so that every loop has one.
    List<CompletableFuture<BytesValue>> blockedCalls = new ArrayList<>();
    try {
      for (int nodeId = 10; nodeId < 20; nodeId++) {
        client.setAddress(nodeId, new NodeAddress(BlockingResolverProvider.BLOCKED_HOST, 1));
        blockedCalls.add(client.call(nodeId, ECHO, REQUEST, TIMEOUT));
      }
      BlockingResolverProvider.LOOKUP_STARTED.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

      assertThat(client.call(0, ECHO, REQUEST, TIMEOUT)).succeedsWithin(TIMEOUT).isEqualTo(REQUEST);
    } finally {
      BlockingResolverProvider.LOOKUP_RELEASED.complete(true);
    }
    assertThatThrownBy(blockedCalls.getFirst()::join)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void occupiedPortIsATemporaryFailure() throws IOException {
    startCluster("127.0.0.1");

    assertThatThrownBy(() ->
            NettyTransport.startNode(
                cluster.directory, 0, new Dispatcher(), MemoryBudget.createForProcess()))
        .hasMessageContaining("cannot listen on port")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void nodeCallsItselfWithoutASocket() throws IOException {
    startCluster("127.0.0.1");
    Transport node = cluster.transports.getFirst();
    assertThat(node.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertThat(node.getConnectionCount()).isZero();
  }

  @Test
  void readerCannotCallAWriterMethod() throws IOException {
    startCluster("127.0.0.1");
    assertFailure(
        cluster.connectClient(Role.READER).call(0, ECHO, REQUEST, TIMEOUT),
        ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void anotherRolesPasswordIsRefused() throws IOException {
    startCluster("127.0.0.1");
    Files.writeString(
        temporaryDirectory.resolve("admin.password"), cluster.directory.readPassword(Role.READER));
    assertFailure(
        cluster.connectClient(Role.ADMIN).call(0, ECHO, REQUEST, TIMEOUT),
        ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void nodeWithAnUntrustedCertificateIsRefused() throws IOException {
    startCluster(TLS_HOST);
    Files.writeString(
        cluster.directory.getCertificateFile(),
        TlsIdentity.generate(List.of(TLS_HOST)).certificatePem());
    assertFailure(
        cluster.connectClient(Role.ADMIN).call(0, ECHO, REQUEST, TIMEOUT), ErrorCode.UNAVAILABLE);
  }

  @Test
  void credentialsAreReadableOnlyByTheirOwner() throws IOException {
    startCluster("127.0.0.1");
    for (String name : List.of("pgpass", "admin.password", "node.password", "cluster.key")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(temporaryDirectory.resolve(name))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void failureCodeTellsWhetherTheRequestMayHaveBeenExecuted() throws IOException {
    startCluster("127.0.0.1");
    var received = new CompletableFuture<BytesValue>();
    cluster
        .dispatchers
        .getFirst()
        .register(
            CUSTOM,
            request -> {
              received.complete(request);
              return new CompletableFuture<>();
            });
    Transport client = cluster.connectClient(Role.READER);
    CompletableFuture<BytesValue> response = client.call(0, CUSTOM, REQUEST, TIMEOUT);
    received.join();
    assertFailure(client.call(0, CUSTOM, REQUEST, Duration.ofMillis(1)), ErrorCode.TIMEOUT);

    cluster.transports.getFirst().close();

    assertFailure(response, ErrorCode.CONNECTION_LOST);
    assertFailure(client.call(0, CUSTOM, REQUEST, TIMEOUT), ErrorCode.UNAVAILABLE);
  }

  /** Calls that are this far apart bypass the event loop, which nothing else wakes here. */
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", TLS_HOST})
  void callOnAQuietConnectionEndsByItsTimeoutOrWithTheConnection(String host) throws IOException {
    startCluster(host);
    cluster.dispatchers.getFirst().register(CUSTOM, _ -> new CompletableFuture<>());
    Transport client = cluster.connectClient(Role.WRITER);
    assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);

    cluster.environment.scheduler().sleep(Duration.ofMillis(20));
    assertThat(client.call(0, ECHO, REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    cluster.environment.scheduler().sleep(Duration.ofMillis(20));
    assertFailure(client.call(0, CUSTOM, REQUEST, Duration.ofMillis(800)), ErrorCode.TIMEOUT);
    CompletableFuture<BytesValue> response = client.call(0, CUSTOM, REQUEST, TIMEOUT);
    cluster.transports.getFirst().close();

    assertFailure(response, ErrorCode.CONNECTION_LOST);
  }

  @Test
  void oversizedRequestIsRefusedBeforeItIsSent() throws IOException {
    startCluster("127.0.0.1");
    BytesValue request = BytesValue.of(ByteString.copyFrom(new byte[Transport.MAX_MESSAGE_BYTES]));
    assertFailure(
        cluster.connectClient(Role.WRITER).call(0, ECHO, request, TIMEOUT),
        ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void malformedFramesCloseOnlyTheirConnection() throws IOException {
    startCluster("127.0.0.1");
    int port = cluster.directory.readConfig().getNode(0).address().port();
    var random = new SplittableRandom(Long.getLong("fuzz.seed", 2));
    for (int i = 0; i < 300; i++) {
      byte[] bytes = new byte[random.nextInt(13, 200)];
      random.nextBytes(bytes);
      if (random.nextBoolean()) {
        ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES).put((byte) random.nextInt(5));
      }
      sendUntilClosed(port, bytes);
    }
    assertThat(cluster.connectClient(Role.WRITER).call(0, ECHO, REQUEST, TIMEOUT).join())
        .isEqualTo(REQUEST);
  }

  /** Throws SocketTimeoutException if the node keeps the connection open. */
  private static void sendUntilClosed(int port, byte[] bytes) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(bytes);
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      assertThat(reset).hasMessageContaining("reset");
    }
  }

  private void startCluster(String host) throws IOException {
    cluster = new LoopbackCluster(temporaryDirectory, host, 1);
    cluster.dispatchers.getFirst().register(ECHO, CompletableFuture::completedFuture);
  }

  private void assertFailure(CompletableFuture<BytesValue> response, ErrorCode expectedCode) {
    assertThatThrownBy(() -> cluster.environment.scheduler().await(response))
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
