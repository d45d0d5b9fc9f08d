package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * Names a job whose workers all receive the same parameters P, and each return a result R.
 *
 * @param canReadFollowers whether a worker can read a shard that it does not lead
 */
public record JobType<P extends MessageLite, R extends MessageLite>(
    String name, Parser<P> parameterParser, Parser<R> resultParser, boolean canReadFollowers) {}
