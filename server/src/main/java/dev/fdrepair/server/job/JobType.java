package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** Names a job whose workers all receive the same parameters P, and each return a result R. */
public record JobType<P extends MessageLite, R extends MessageLite>(
    String name, Parser<P> parameterParser, Parser<R> resultParser, Kind kind) {
  /** Where and when a job's workers run. */
  public enum Kind {
    /** A worker can read a shard that it does not lead. */
    ANY_REPLICA,

    /** A worker reads the shards that it leads. */
    LEADER,

    /** Like {@link #LEADER}, but a job of another kind prevents or cancels it. */
    BACKGROUND
  }
}
