package dev.fdrepair.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of SCRAM-SHA-256 (RFC 7677), without channel binding. Thread-safe. */
final class ScramAuthenticator {
  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int ITERATION_COUNT = 4_096;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_LENGTH = 24;
  private static final int AUTHENTICATION_OK = 0;
  private static final int SASL_BEGIN = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+))");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(?<signed>c=[^,]*,r=[^,]*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final Function<Role, List<String>> passwordLookup;
  private final SecureRandom random = new SecureRandom();
  private final Map<Role, Verifiers> verifiersByRole = new ConcurrentHashMap<>();

  private record Verifier(byte[] storedKey, byte[] serverKey) {}

  /**
   * The passwords of a role share a salt, which is sent before the client shows which one it has.
   */
  private record Verifiers(List<String> passwords, String salt, List<Verifier> verifiers) {}

  /** {@code passwordLookup} returns the passwords that a role currently accepts. */
  ScramAuthenticator(Function<Role, List<String>> passwordLookup) {
    this.passwordLookup = passwordLookup;
  }

  /**
   * Runs the exchange, and throws unless the client proves that it has the password of {@code
   * role}.
   */
  void authenticateRole(Role role, MessageQueue input, MessageWriter output) {
    Verifiers accepted = getVerifiers(role);
    writeStep(output, SASL_BEGIN, MECHANISM.getName() + "\0\0");
    Message initialResponse = awaitResponse(input, output);
    if (!initialResponse.readString().equals(MECHANISM.getName())) {
      throw initialResponse.createFormatError();
    }
    Matcher clientFirst =
        parseStep(CLIENT_FIRST, initialResponse.readBytes(initialResponse.readInt()));
    var serverFirst =
        new ServerFirstMessage(
            clientFirst.group("nonce"),
            ScramFunctions.nonce(NONCE_LENGTH, random),
            accepted.salt(),
            ITERATION_COUNT);
    writeStep(output, SASL_CONTINUE, serverFirst.toString());
    Matcher clientFinal = parseStep(CLIENT_FINAL, awaitResponse(input, output).body());

    String expectedFinal =
        "c=%s,r=%s"
            .formatted(
                encodeBase64(clientFirst.group("header").getBytes(UTF_8)), serverFirst.getNonce());
    String transcript =
        String.join(",", clientFirst.group("bare"), serverFirst.toString(), expectedFinal);
    byte[] proof = Base64.getDecoder().decode(clientFinal.group("proof"));
    Verifier verifier =
        accepted.verifiers().stream()
            .filter(candidate ->
                clientFinal.group("signed").equals(expectedFinal)
                    && ScramFunctions.verifyClientProof(
                        MECHANISM, proof, candidate.storedKey(), transcript))
            .findFirst()
            .orElseThrow(() -> createPasswordError(role.getUserName()));

    writeStep(
        output,
        SASL_FINAL,
        new ServerFinalMessage(
                ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), transcript))
            .toString());
    writeStep(output, AUTHENTICATION_OK, "");
  }

  private static SqlException createPasswordError(String userName) {
    return new SqlException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", userName);
  }

  private Verifiers getVerifiers(Role role) {
    List<String> passwords = passwordLookup.apply(role);
    if (passwords.isEmpty()) {
      throw createPasswordError(role.getUserName());
    }
    return verifiersByRole.compute(
        role,
        (_, cached) ->
            cached != null && cached.passwords().equals(passwords)
                ? cached
                : createVerifiers(passwords));
  }

  private Verifiers createVerifiers(List<String> passwords) {
    byte[] salt = ScramFunctions.salt(SALT_BYTES, random);
    return new Verifiers(
        passwords,
        encodeBase64(salt),
        passwords.stream().map(password -> createVerifier(password, salt)).toList());
  }

  private static Verifier createVerifier(String password, byte[] salt) {

    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    return new Verifier(
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }

  private static void writeStep(MessageWriter output, int code, String data) {
    output.writeMessage(
        Response.AUTHENTICATION, body -> body.writeInt(code).writeCharSequence(data, UTF_8));
  }

  private static Message awaitResponse(MessageQueue input, MessageWriter output) {
    output.flush();
    Message message = input.takeMessage();
    if (message.type() != Message.SASL_RESPONSE) {
      throw message.createTypeError();
    }
    return message;
  }

  private static Matcher parseStep(Pattern pattern, ByteBuffer data) {
    Matcher matcher = pattern.matcher(TextDecoding.decodeUtf8(data));
    if (!matcher.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
