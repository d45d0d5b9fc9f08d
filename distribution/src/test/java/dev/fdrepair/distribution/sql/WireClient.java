package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;

/** Exchanges raw messages on a socket on which pgjdbc has authenticated. */
record WireClient(Connection connection, Socket socket, DataInputStream input)
    implements AutoCloseable {
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  /** Gives the test access to the socket that pgjdbc opens. */
  public static final class CapturingFactory extends SocketFactory {
    private static final ThreadLocal<Socket> LAST_SOCKET = new ThreadLocal<>();

    public CapturingFactory() {}

    @Override
    public Socket createSocket() {
      LAST_SOCKET.set(new Socket());
      return LAST_SOCKET.get();
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  static WireClient connect(ClusterDirectory cluster) throws SQLException, IOException {
    String url =
        JdbcConnections.getUrl(cluster, 0)
            + "?sslmode=disable&socketFactory="
            + CapturingFactory.class.getName();
    Connection connection = JdbcConnections.connect(cluster, url, Role.READER);
    Socket socket = CapturingFactory.LAST_SOCKET.get();
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    return new WireClient(connection, socket, new DataInputStream(socket.getInputStream()));
  }

  /** {@code body} has one character per byte. */
  void sendMessage(char type, String body) throws IOException {
    socket
        .getOutputStream()
        .write(
            Bytes.concat(
                new byte[] {(byte) type},
                Ints.toByteArray(Integer.BYTES + body.length()),
                body.getBytes(ISO_8859_1)));
  }

  /** Returns the message's type, followed for an error by its SQLSTATE. */
  String readMessage() throws IOException {
    char type = (char) input.readUnsignedByte();
    var body = new String(input.readNBytes(input.readInt() - Integer.BYTES), ISO_8859_1);
    return type == 'E'
        ? "E" + body.substring(body.indexOf("\0C") + 2).substring(0, 5)
        : String.valueOf(type);
  }

  /** Returns the messages before the next ReadyForQuery. */
  List<String> readBatch() throws IOException {
    List<String> messages = new ArrayList<>();
    for (String message = readMessage(); !message.equals("Z"); message = readMessage()) {
      messages.add(message);
    }
    return messages;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
