package dev.fdrepair.testkit.model;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;

/**
 * One state of {@link RestartModel}. Only the first {@link #CANDIDATE_COUNT} replicas campaign, so
 * the others are interchangeable. A crash vector is the set of the known disk losses, as bits.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are never stored outside the process.
final class RestartState {
  static final int CANDIDATE_COUNT = 2;
  static final int MAX_TERM = 4;
  static final int MAX_LOSS_COUNT = 2;

  private static final int BITS_PER_FIELD = 4;
  private static final long FIELD_MASK = (1 << BITS_PER_FIELD) - 1;

  /** A replica's fields. Each has four bits. */
  enum Field {
    TERM,
    /** The candidate's index plus 1, or 0. */
    VOTE,
    /** The term in which the replica accepted the only entry, or 0. */
    LOG_TERM,
    /** The term of the leader that created the entry. */
    VALUE,
    VECTOR,
    /** The losses of this replica's own disk, which identify its incarnation. */
    OWN_LOSSES,
    /** The ordinal of a {@link Role}. */
    ROLE,
    /** While it recovers, the greatest reported LOG_TERM. */
    LOG_FLOOR,
    /** 1 if it has reported to the replica that awaits reports. */
    HAS_REPORTED,
    /** The highest term of any incarnation, which a delayed response may still show. */
    PEAK_TERM,
    /** While it awaits reports, the number of complete rounds. */
    ROUND,
    /**
     * For each candidate, the set of the vectors of this replica's responses that are in flight.
     */
    RESPONSES_0,
    RESPONSES_1;

    static Field getResponses(int candidate) {
      return candidate == 0 ? RESPONSES_0 : RESPONSES_1;
    }
  }

  enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER,
    AWAITING_REPORTS,
    CATCHING_UP
  }

  /** A vote request stays deliverable for ever. {@code losses} is its sender's incarnation. */
  record VoteRequest(int candidate, int term, int logTerm, int losses) {
    int encode() {
      return 1 + (((candidate * 8 + term) * 8 + logTerm) << MAX_LOSS_COUNT) + losses;
    }

    static VoteRequest decode(int code) {
      int fields = (code - 1) >> MAX_LOSS_COUNT;
      return new VoteRequest(
          fields / 64, fields / 8 % 8, fields % 8, (code - 1) % (1 << MAX_LOSS_COUNT));
    }
  }

  private static final Role[] ROLES = Role.values();

  private final long[] replicas;

  /** Sorted codes. */
  private int[] voteRequests = {};

  /** By term, the index plus 1 of the elected replica, and its entry, which stays deliverable. */
  final byte[] leadersByTerm;

  final byte[] valuesByTerm;
  int committedTerm;
  int lossCount;

  RestartState(int replicaCount) {
    replicas = new long[replicaCount];
    leadersByTerm = new byte[MAX_TERM + 1];
    valuesByTerm = new byte[MAX_TERM + 1];
  }

  RestartState(RestartState other) {
    replicas = other.replicas.clone();
    voteRequests = other.voteRequests;
    leadersByTerm = other.leadersByTerm.clone();
    valuesByTerm = other.valuesByTerm.clone();
    committedTerm = other.committedTerm;
    lossCount = other.lossCount;
  }

  int getField(int replica, Field field) {
    return (int) ((replicas[replica] >>> (BITS_PER_FIELD * field.ordinal())) & FIELD_MASK);
  }

  void setField(int replica, Field field, int value) {
    int shift = BITS_PER_FIELD * field.ordinal();
    replicas[replica] = (replicas[replica] & ~(FIELD_MASK << shift)) | ((long) value << shift);
  }

  Role getRole(int replica) {
    return ROLES[getField(replica, Field.ROLE)];
  }

  /** Drops the responses to the replica's previous role. */
  void setRole(int replica, Role role) {
    setField(replica, Field.ROLE, role.ordinal());
    for (int sender = 0; replica < CANDIDATE_COUNT && sender < replicas.length; sender++) {
      setField(sender, Field.getResponses(replica), 0);
    }
  }

  VoteRequest[] getVoteRequests() {
    return Arrays.stream(voteRequests).mapToObj(VoteRequest::decode).toArray(VoteRequest[]::new);
  }

  void addVoteRequest(VoteRequest request) {
    voteRequests = Arrays.copyOf(voteRequests, voteRequests.length + 1);
    voteRequests[voteRequests.length - 1] = request.encode();
    Arrays.sort(voteRequests);
  }

  /** Equal for states that differ only in the order of the interchangeable replicas. */
  long computeFingerprint() {
    long[] sortedReplicas = replicas.clone();
    Arrays.sort(sortedReplicas, CANDIDATE_COUNT, sortedReplicas.length);
    Hasher hasher = Hashing.murmur3_128().newHasher();
    Arrays.stream(sortedReplicas).forEach(hasher::putLong);
    Arrays.stream(voteRequests).forEach(hasher::putInt);
    return hasher
        .putBytes(leadersByTerm)
        .putBytes(valuesByTerm)
        .putInt(committedTerm)
        .putInt(lossCount)
        .hash()
        .asLong();
  }
}
