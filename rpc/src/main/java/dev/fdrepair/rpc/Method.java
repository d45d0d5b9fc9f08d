package dev.fdrepair.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A remote procedure with protobuf request type Q and response type R.
 *
 * @param id the hash of {@code name}, which identifies the method on the wire
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
    int id,
    String name,
    Role requiredRole,
    TrafficClass trafficClass,
    Parser<Q> requestParser,
    Parser<R> responseParser) {

  /** Defines an interactive method. {@code name} is unique in the system, such as "shard.get". */
  public static <Q extends MessageLite, R extends MessageLite> Method<Q, R> of(
      String name, Role requiredRole, Parser<Q> requestParser, Parser<R> responseParser) {
    return new Method<>(
        name.hashCode(),
        name,
        requiredRole,
        TrafficClass.INTERACTIVE,
        requestParser,
        responseParser);
  }

  /** Returns the same method, sent over the connection of {@code newTrafficClass}. */
  public Method<Q, R> withTrafficClass(TrafficClass newTrafficClass) {
    return new Method<>(id, name, requiredRole, newTrafficClass, requestParser, responseParser);
  }
}
