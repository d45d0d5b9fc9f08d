package dev.fdrepair.rpc.netty;

import com.google.common.base.Enums;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.Acceptance;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.Hello;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Creates and checks the handshake messages of one cluster. Immutable. */
final class Authenticator {
  private static final int PROTOCOL_VERSION = 1;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String clusterId;
  private final Map<Role, String> passwords = new EnumMap<>(Role.class);

  /** Reads the passwords of {@code roles} from {@code directory}. */
  Authenticator(ClusterDirectory directory, String clusterId, List<Role> roles) {
    this.clusterId = clusterId;
    roles.forEach(role -> passwords.put(role, directory.readPassword(role)));
  }

  Challenge createChallenge(int nodeId) {
    return Challenge.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setClusterId(clusterId)
        .setNodeId(nodeId)
        .setNonce(generateNonce())
        .build();
  }

  /** Checks that {@code challenge} comes from the intended node, and answers it as {@code role}. */
  Hello createHello(Challenge challenge, Route route, Role role) {
    checkVersion(challenge.getProtocolVersion());
    if (!challenge.getClusterId().equals(clusterId) || challenge.getNodeId() != route.nodeId()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "expected node %d of cluster %s, but node %d of cluster %s answered"
              .formatted(
                  route.nodeId(), clusterId, challenge.getNodeId(), challenge.getClusterId()));
    }
    ByteString nonce = generateNonce();
    return Hello.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setRole(role.name())
        .setTrafficClass(route.trafficClass().name())
        .setNonce(nonce)
        .setProof(computeProof(Prover.CALLER, role.name(), challenge, nonce))
        .build();
  }

  /** Checks the caller's proof, and returns the node's. */
  Acceptance acceptHello(Challenge challenge, Hello hello) {
    checkVersion(hello.getProtocolVersion());
    checkProof(hello.getProof(), Prover.CALLER, challenge, hello);
    return Acceptance.newBuilder()
        .setProof(computeProof(Prover.NODE, hello.getRole(), challenge, hello.getNonce()))
        .build();
  }

  void checkAcceptance(Challenge challenge, Hello hello, Acceptance acceptance) {
    checkProof(acceptance.getProof(), Prover.NODE, challenge, hello);
  }

  private void checkProof(ByteString proof, Prover prover, Challenge challenge, Hello hello) {
    ByteString expectedProof = computeProof(prover, hello.getRole(), challenge, hello.getNonce());
    if (!MessageDigest.isEqual(expectedProof.toByteArray(), proof.toByteArray())) {
      throw new FdRepairException(
          ErrorCode.UNAUTHENTICATED,
          "wrong password for the role " + hello.getRole().toLowerCase(Locale.ROOT));
    }
  }

  private ByteString computeProof(
      Prover prover, String roleName, Challenge challenge, ByteString callerNonce) {
    String password = passwords.get(Enums.getIfPresent(Role.class, roleName).orNull());
    if (password == null) {
      throw new FdRepairException(ErrorCode.UNAUTHENTICATED, "unknown role");
    }
    return ByteString.copyFrom(
        Hashing.hmacSha256(password.getBytes(StandardCharsets.UTF_8))
            .newHasher()
            .putUnencodedChars(prover.name())
            .putBytes(challenge.toByteArray())
            .putBytes(callerNonce.toByteArray())
            .hash()
            .asBytes());
  }

  private static void checkVersion(int peerVersion) {
    if (peerVersion != PROTOCOL_VERSION) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "expected protocol version %d, but the peer has %d"
              .formatted(PROTOCOL_VERSION, peerVersion));
    }
  }

  private static ByteString generateNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  /** Part of the signed data, so that one side's proof is not valid as the other's. */
  private enum Prover {
    CALLER,
    NODE
  }
}
