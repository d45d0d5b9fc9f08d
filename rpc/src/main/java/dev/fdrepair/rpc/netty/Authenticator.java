package dev.fdrepair.rpc.netty;

import com.google.common.base.Enums;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.PeerCheck;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.Acceptance;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.ConfiguredNode;
import dev.fdrepair.rpc.proto.Hello;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and checks the handshake messages of one cluster. Thread-safe. */
final class Authenticator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Authenticator.class);

  private static final int PROTOCOL_VERSION = ClusterVersion.LATEST.getProtocolVersion();

  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterConfig config;
  private final OptionalInt localNodeId;
  private final NodeAddresses addresses;
  private final PeerCheck peerCheck;
  private final Credentials credentials;

  /** The nodes whose last challenge had another protocol version, which has been logged. */
  private final Set<Integer> incompatibleNodeIds = ConcurrentHashMap.newKeySet();

  Authenticator(
      Credentials credentials,
      ClusterConfig config,
      OptionalInt localNodeId,
      NodeAddresses addresses,
      PeerCheck peerCheck) {
    this.config = config;
    this.localNodeId = localNodeId;
    this.addresses = addresses;
    this.peerCheck = peerCheck;
    this.credentials = credentials;
  }

  Challenge createChallenge(int nodeId) {
    return Challenge.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setMinProtocolVersion(getMinProtocolVersion())
        .setClusterId(config.clusterId())
        .setNodeId(nodeId)
        .setNonce(generateNonce())
        .setAddressHash(config.getNode(nodeId).address().computeHash())
        .build();
  }

  /** Checks that {@code challenge} comes from the intended node, and answers it as {@code role}. */
  Hello createHello(Challenge challenge, Route route, Role role) {
    checkNodeVersion(challenge, route.nodeId(), role);
    String clusterId = config.clusterId();
    if (!challenge.getClusterId().equals(clusterId) || challenge.getNodeId() != route.nodeId()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "expected node %d of cluster %s, but node %d of cluster %s answered"
              .formatted(
                  route.nodeId(), clusterId, challenge.getNodeId(), challenge.getClusterId()));
    }
    peerCheck.recordChallenge(challenge);
    ByteString nonce = generateNonce();
    Hello.Builder hello =
        Hello.newBuilder()
            .setOrigin(peerCheck.getOrigin())
            .setAddresses(addresses.createAddressList(route.nodeId()))
            .setTargetReplacementCount(
                route.nodeId() < config.getNodeCount()
                    ? config.getNode(route.nodeId()).replacementCount()
                    : 0);
    localNodeId.ifPresent(nodeId -> hello.setCaller(describeNode(nodeId)));
    return hello
        .setProtocolVersion(PROTOCOL_VERSION)
        .setMinProtocolVersion(getMinProtocolVersion())
        .setRole(role.name())
        .setTrafficClass(route.trafficClass().name())
        .setNonce(nonce)
        .setProof(
            computeProof(
                Prover.CALLER, credentials.listPasswords(role).getFirst(), challenge, nonce))
        .build();
  }

  /** Checks the caller's proof and addresses, and returns the node's proof. */
  Acceptance acceptHello(Challenge challenge, Hello hello) {
    if (!hasCommonVersion(hello.getMinProtocolVersion(), hello.getProtocolVersion())) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED, describeMismatch("the caller", hello.getProtocolVersion()));
    }
    String password = findPassword(hello.getProof(), Prover.CALLER, challenge, hello);
    peerCheck.checkCaller(hello);
    if (hello.getRole().equals(Role.NODE.name())) {
      peerCheck.recordOrigin(hello.getOrigin());
    }
    return Acceptance.newBuilder()
        .setOrigin(peerCheck.getOrigin())
        .setProof(computeProof(Prover.NODE, password, challenge, hello.getNonce()))
        .build();
  }

  void checkAcceptance(Challenge challenge, Hello hello, Acceptance acceptance) {
    var _ = findPassword(acceptance.getProof(), Prover.NODE, challenge, hello);
    peerCheck.recordOrigin(acceptance.getOrigin());
  }

  private ConfiguredNode describeNode(int nodeId) {
    ClusterConfig.NodeConfig node = config.getNode(nodeId);
    return ConfiguredNode.newBuilder()
        .setNodeId(nodeId)
        .setAddress(node.address().toString())
        .setReplacementCount(node.replacementCount())
        .build();
  }

  /**
   * Returns the accepted password from which {@code proof} was computed, or throws UNAUTHENTICATED.
   */
  private String findPassword(ByteString proof, Prover prover, Challenge challenge, Hello hello) {
    Role role =
        Enums.getIfPresent(Role.class, hello.getRole())
            .toJavaUtil()
            .orElseThrow(() -> new FdRepairException(ErrorCode.UNAUTHENTICATED, "unknown role"));
    return credentials.listPasswords(role).stream()
        .filter(password ->
            MessageDigest.isEqual(
                computeProof(prover, password, challenge, hello.getNonce()).toByteArray(),
                proof.toByteArray()))
        .findFirst()
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.UNAUTHENTICATED, "wrong password for the role " + role.getUserName()));
  }

  private static ByteString computeProof(
      Prover prover, String password, Challenge challenge, ByteString callerNonce) {

    return ByteString.copyFrom(
        Hashing.hmacSha256(password.getBytes(StandardCharsets.UTF_8))
            .newHasher()
            .putUnencodedChars(prover.name())
            .putBytes(challenge.toByteArray())
            .putBytes(callerNonce.toByteArray())
            .hash()
            .asBytes());
  }

  /**
   * A client fails at once. A node treats the other as down, so that its own clients are served.
   */
  private void checkNodeVersion(Challenge challenge, int nodeId, Role callerRole) {
    if (hasCommonVersion(challenge.getMinProtocolVersion(), challenge.getProtocolVersion())) {
      incompatibleNodeIds.remove(nodeId);
      return;
    }
    String message = describeMismatch("node " + nodeId, challenge.getProtocolVersion());
    if (callerRole != Role.NODE) {
      throw new FdRepairException(ErrorCode.UNSUPPORTED, message);
    }
    if (incompatibleNodeIds.add(nodeId)) {
      LOGGER.warn("Refused to connect: {}", message);
    }
    throw new FdRepairException(ErrorCode.UNAVAILABLE, message);
  }

  /** A peer whose {@code minVersion} is 0 speaks only {@code maxVersion}. */
  static boolean hasCommonVersion(int minVersion, int maxVersion) {
    return maxVersion >= getMinProtocolVersion()
        && (minVersion == 0 ? maxVersion : minVersion) <= PROTOCOL_VERSION;
  }

  private static String describeMismatch(String peer, int peerVersion) {
    return ("%s has protocol version %d, but this process has protocol version %d;"
            + " all nodes and clients of a cluster must run the same release, except during a rolling upgrade")
        .formatted(peer, peerVersion, PROTOCOL_VERSION);
  }

  private static int getMinProtocolVersion() {
    return Release.getActiveVersion().getProtocolVersion();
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
