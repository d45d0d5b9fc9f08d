package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.rpc.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@Timeout(120)
class WireProtocolProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  /** Each is a type and a body. The parameters are a binary numeric and a binary int4 array. */
  private static final List<String> VALID_BATCH =
      List.of(
          "P\0SELECT $1, 'a' LIMIT 1\0\0\2\0\0\6\244\0\0\3\357",
          "DS\0",
          "B\0\0\0\1\0\1\0\2\0\0\0\12\0\1\0\0\0\0\0\0\0\7\0\0\0\14\0\0\0\0\0\0\0\0\0\0\0\27\0\1\0\1",
          "DP\0",
          "E\0\0\0\0\0",
          "CP\0");

  @AutoClose private WireClient client;

  @BeforeEach
  void connect() throws Exception {
    client = WireClient.connect(CLUSTER.getDirectory());
  }

  @Test
  void mutatedMessagesGetAnErrorAndLeaveTheSessionUsable() throws IOException {
    var random = new Random(Long.getLong("fuzz.seed", 1));
    Set<String> responses = new HashSet<>();
    for (int iteration = 0; iteration < 3_000; iteration++) {
      List<String> batch = new ArrayList<>(VALID_BATCH);
      int index = random.nextInt(batch.size());
      batch.set(index, mutateMessage(batch.get(index), random));
      responses.addAll(exchangeBatch(batch));
    }

    assertThat(responses).contains("E08P01", "E22021", "E22P03").doesNotContain("EXX000");
    assertThat(exchangeBatch(VALID_BATCH)).containsExactly("1", "t", "T", "2", "T", "D", "C", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "/* first */ START TRANSACTION; LOCK TABLE items",
        "BEGIN; COMMIT; BEGIN; SELEC 1;",
        "BEGIN; SAVEPOINT a; LOCK items; ROLLBACK TO a",
        "BEGIN; COMMIT AND CHAIN",
        "BEGIN; SELECT 0x1F",
        "BEGIN; SELECT '\377'"
      })
  void refusalAfterBeginInOneQueryFailsTheTransaction(String query) throws IOException {
    assertThat(exchangeQuery(query)).singleElement().asString().startsWith("E");

    assertThat(exchangeQuery("SELECT 1")).containsExactly("E25P02");
    assertThat(exchangeQuery("ROLLBACK; SELECT 1")).containsExactly("C", "T", "D", "C");
  }

  @Test
  void tooManyTokensAfterBeginFailTheTransaction() throws IOException {
    assertThat(exchangeQuery("BEGIN;" + "SELECT 1;".repeat(40_000))).containsExactly("E54000");

    assertThat(exchangeQuery("SELECT 1")).containsExactly("E25P02");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK items; COMMIT",
        "BEGIN; SELEC 1; ROLLBACK;",
        "BEGIN; COMMIT AND NO CHAIN",
        "SELECT '; BEGIN' AS begin; LOCK items",
        "DO $$ BEGIN NULL; BEGIN NULL; END; END $$"
      })
  void refusedQueryThatLeavesNoTransactionOpenKeepsAutocommit(String query) throws IOException {
    assertThat(exchangeQuery(query)).singleElement().asString().startsWith("E");

    assertThat(exchangeQuery("SELECT 1")).containsExactly("T", "D", "C");
  }

  @Test
  void mutatedStartupNeverOpensASession() throws IOException {
    String startup =
        "\0\0\0\24\0\3\0\0user\0admin\0\0p\0\0\0\41SCRAM-SHA-256\0\0\0\0\13n,,n=,r=abcQ\0\0\0\15SELECT 1\0";
    var random = new Random(Long.getLong("fuzz.seed", 1));
    for (int iteration = 0; iteration < 300; iteration++) {
      try (var socket = new Socket()) {
        socket.connect(client.socket().getRemoteSocketAddress());
        socket.getOutputStream().write(mutateMessage(startup, random).getBytes(ISO_8859_1));
        // Completes a message whose length the mutation has increased, without ending the input.
        socket.getOutputStream().write(new byte[10_000]);
        assertThat(readUntilClosed(socket)).doesNotContain("XX000", "R\0\0\0\10\0\0\0\0");
      }
    }
    assertThat(exchangeBatch(VALID_BATCH)).contains("D");
  }

  @Test
  void oversizedMessageEndsTheConnectionBeforeItsBodyArrives() throws IOException {
    client.socket().getOutputStream().write(new byte[] {'Q', 0x7F, 0, 0, 0});
    assertThat(client.readMessage()).isEqualTo("E54000");
    assertThat(client.input().read()).isEqualTo(-1);
  }

  @Test
  void resultLargerThanTheHeapWaitsForTheClientAndCanBeCancelled() throws Exception {
    try (SqlClient sql = CLUSTER.connect(0, Role.ADMIN)) {
      sql.execute("CREATE TABLE many_rows (id text PRIMARY KEY)");
      sql.copyIn(
          "COPY many_rows FROM STDIN",
          IntStream.range(0, 20_000).mapToObj(id -> id + "\n").collect(Collectors.joining()));
    }
    client.sendMessage('Q', "SELECT '" + "x".repeat(100_000) + "' FROM many_rows\0");
    assertThat(client.readMessage()).isEqualTo("T");

    client.connection().unwrap(PGConnection.class).cancelQuery();

    assertThat(client.readBatch()).hasSizeLessThan(1_000).endsWith("E57014");
    assertThat(exchangeBatch(VALID_BATCH)).contains("D");
  }

  private List<String> exchangeQuery(String query) throws IOException {
    client.sendMessage('Q', query + "\0");
    return client.readBatch();
  }

  private List<String> exchangeBatch(List<String> messages) throws IOException {
    for (String message : messages) {
      client.sendMessage(message.charAt(0), message.substring(1));
    }
    client.sendMessage('S', "");
    return client.readBatch();
  }

  /** Replaces up to two bytes after the first with at most one random byte. */
  private static String mutateMessage(String message, Random random) {
    int start = random.nextInt(1, message.length());
    return new StringBuilder(message)
        .replace(
            start,
            start + random.nextInt(3),
            Character.toString(random.nextInt(256)).repeat(random.nextInt(2)))
        .toString();
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    var received = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(received);
    } catch (SocketException _) {
      // The server's close resets the connection if it has unread input.
    }
    return received.toString(ISO_8859_1);
  }
}
