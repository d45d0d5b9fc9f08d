package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.server.shard.proto.StoredSession;
import dev.fdrepair.server.shard.proto.StoredSessions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the responses of writes that a client may still retry, so that each applies once.
 *
 * <p>It is part of the replicated state and uses no clock. Memory is bounded by evicting the least
 * recently used client. A retry whose first attempt may have been evicted is never executed: the
 * client is told that its outcome is unknown. Nor is a first attempt, whose retry may have
 * overtaken it: a client that still waits for it sends the write again. Runs on the shard's Raft
 * executor.
 */
final class WriteDeduplicator {
  static final int MAX_SESSIONS = 4_096;
  static final int MAX_RESPONSES_PER_SESSION = 65_536;

  /** About 4 MB of heap. A response weighs 1, plus 1 per 25 unmatched mutations. */
  static final int MAX_TOTAL_WEIGHT = 32_768;

  /** All sessions together may keep half of {@link #MAX_TOTAL_WEIGHT} in this way. */
  private static final int MIN_SESSION_WEIGHT = 4;

  private static final int UNMATCHED_MUTATIONS_PER_WEIGHT = 25;

  private static final WriteResponse EVICTED =
      WriteResponse.newBuilder().setStatus(WriteResponse.Status.RESULT_EVICTED).build();

  /** By client id, from the least to the most recently used. */
  private final SequencedMap<Long, Session> sessions = new LinkedHashMap<>();

  /** The log position of the last write of any evicted session. */
  private long evictedPosition;

  private long totalWeight;

  WriteDeduplicator(StoredSessions stored) {
    evictedPosition = stored.getEvictedPosition();
    for (StoredSession storedSession : stored.getSessionsList()) {
      var session = new Session(storedSession.getEvictedPosition());
      session.lastPosition = storedSession.getLastPosition();
      session.firstRetainedSequence = storedSession.getFirstRetainedSequence();
      storedSession.getResponsesMap().forEach(session::addResponse);
      sessions.put(storedSession.getClientId(), session);
    }
  }

  /** Returns the response to a write that must not be executed again, or null for a new write. */
  @Nullable WriteResponse findResponse(WriteId id) {
    Session session = sessions.get(id.getClientId());
    if (session == null) {
      return refuseIfEvicted(id, evictedPosition);
    }
    WriteResponse response = session.responses.get(id.getSequence());
    if (response != null) {
      return response;
    }
    if (id.getSequence() < session.firstRetainedSequence) {
      return !id.getRetry() && id.getChecksKnownPosition() ? createOutdatedResponse() : EVICTED;
    }
    return refuseIfEvicted(id, session.evictedPosition);
  }

  /** Returns the response of a write that has been executed, unless it has been evicted. */
  Optional<WriteResponse> findRecordedResponse(WriteId id) {
    return Optional.ofNullable(sessions.get(id.getClientId()))
        .map(session -> session.responses.get(id.getSequence()));
  }

  void recordResponse(WriteId id, WriteResponse response) {
    Session session = sessions.get(id.getClientId());
    if (session == null) {
      session = new Session(evictedPosition);
    }
    session.lastPosition = response.getPosition();
    sessions.putLast(id.getClientId(), session);
    session.addResponse(id.getSequence(), response);
    session.discardResponsesBefore(id.getFirstIncompleteSequence());
    if (session.responses.size() > MAX_RESPONSES_PER_SESSION) {
      session.discardResponsesBefore(session.responses.firstKey() + 1);
    }
    if (sessions.size() > MAX_SESSIONS) {
      Session evicted = sessions.pollFirstEntry().getValue();
      evictedPosition = evicted.lastPosition;
      totalWeight -= evicted.weight;
    }
  }

  /**
   * Discards the oldest responses of the least recently used clients, but none of the latest
   * client. A client that has ended after many concurrent writes never reports them as complete.
   */
  void limitResponses() {
    Session latest = sessions.lastEntry().getValue();
    if (totalWeight - latest.weight <= MAX_TOTAL_WEIGHT) {
      return;
    }
    for (Session session : sessions.values()) {
      while (totalWeight - latest.weight > MAX_TOTAL_WEIGHT * 3 / 4
          && session.weight > MIN_SESSION_WEIGHT) {
        session.discardFirstResponse();
      }
    }
  }

  StoredSessions toMessage() {
    StoredSessions.Builder stored = StoredSessions.newBuilder().setEvictedPosition(evictedPosition);
    sessions.forEach((clientId, session) ->
        stored.addSessions(
            StoredSession.newBuilder()
                .setClientId(clientId)
                .setFirstRetainedSequence(session.firstRetainedSequence)
                .setEvictedPosition(session.evictedPosition)
                .setLastPosition(session.lastPosition)
                .putAllResponses(session.responses)));
    return stored.build();
  }

  /** Returns null unless another attempt of the write may have been executed and evicted. */
  private @Nullable WriteResponse refuseIfEvicted(WriteId id, long lastEvictedPosition) {
    if (id.getKnownPosition() >= lastEvictedPosition) {
      return null;
    }
    if (id.getRetry()) {
      return EVICTED;
    }
    return id.getChecksKnownPosition() ? createOutdatedResponse() : null;
  }

  /** Only for a first attempt, whose response the client ignores once it has sent a retry. */
  private WriteResponse createOutdatedResponse() {
    return WriteResponse.newBuilder()
        .setStatus(WriteResponse.Status.KNOWN_POSITION_OUTDATED)
        .setPosition(sessions.lastEntry().getValue().lastPosition)
        .build();
  }

  private final class Session {
    final NavigableMap<Long, WriteResponse> responses = new TreeMap<>();

    /** An earlier session of this client may have executed writes up to this position. */
    final long evictedPosition;

    long lastPosition;

    /** The responses of writes with a lower sequence have been discarded. */
    long firstRetainedSequence;

    long weight;

    Session(long evictedPosition) {
      this.evictedPosition = evictedPosition;
    }

    void discardResponsesBefore(long sequence) {
      firstRetainedSequence = Math.max(firstRetainedSequence, sequence);
      while (!responses.isEmpty() && responses.firstKey() < firstRetainedSequence) {
        addWeight(-getWeight(responses.pollFirstEntry().getValue()));
      }
    }

    /** Also handles the greatest sequence, which has no successor. */
    void discardFirstResponse() {
      Map.Entry<Long, WriteResponse> first = responses.pollFirstEntry();
      addWeight(-getWeight(first.getValue()));
      discardResponsesBefore(first.getKey() + 1);
    }

    void addResponse(long sequence, WriteResponse response) {
      responses.put(sequence, response);
      addWeight(getWeight(response));
    }

    private void addWeight(int change) {
      weight += change;
      totalWeight += change;
    }

    private static int getWeight(WriteResponse response) {
      return 1 + response.getUnmatchedMutationsCount() / UNMATCHED_MUTATIONS_PER_WEIGHT;
    }
  }
}
