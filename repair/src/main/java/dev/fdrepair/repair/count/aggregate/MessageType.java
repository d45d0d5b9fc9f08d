package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * The records in a grouping's channel. Each starts with its type's code. A key, values and a
 * summary are byte strings, an aggregate is a signed varint for each measure, and other numbers are
 * varints.
 */
enum MessageType {
  /**
   * To the owner: a key and a byte string of changes. Each has the lengths of the prefix and the
   * suffix that its values share with the previous change, the bytes between those, an aggregate,
   * and a flag that an address follows.
   */
  CHANGES(0),
  /** To the owner: a key and a request id. An odd id asks only for the size of the group. */
  LOOKUP(1),
  /** To the requester: a request id and a summary. */
  ANSWER(2),
  /**
   * To a holder: the address of a representative, and a byte string with its variant, a flag that
   * it is a candidate, and its aggregate.
   */
  TUPLE_REQUEST(3),
  /**
   * To the owner: a byte string with the content of the request's one, the key and the raw values.
   */
  TUPLE(4),
  /**
   * To the holder of a uniform group: an address, a requester, a key, its request id, the variant's
   * aggregate, and the aggregate of the key's changes.
   */
  FORWARDED_LOOKUP(5),
  /** To all workers: the index hashes of a key's cells, whose rows they send to the owner. */
  ROW_REQUEST(6),
  /** To the owner, or to all if the key is split: a key all of whose rows the search selects. */
  COMPLETE_GROUP(7),
  /**
   * To the worker of some addresses: a key, its summary, 1 plus its majority worker, and the number
   * and list of addresses.
   */
  SELECTION(8),
  /**
   * To the worker that counts some values of a split group: a key, a position, and a byte string
   * with each value and its aggregate.
   */
  SPLIT_VALUES(9),
  /**
   * To the owner of a split key: the key, a position, and a summary of the sender's values there.
   */
  PARTIAL_SUMMARY(10),
  /** To all workers: a split key and its summary. */
  SPLIT_SUMMARY(11),
  /** To all workers, from one that has changed a split group: 1 if more values follow, or 0. */
  SPLIT_UPDATE(12),
  /**
   * To the worker of an entry or a changed row of a route: its address, a requester, a key and its
   * request id.
   */
  ROUTED_LOOKUP(13),
  /** To the requester of a routed lookup: its request id, a signed row count and a wire value. */
  PARTIAL_ANSWER(14),
  /** To all workers: a key that has too many rows for a routed lookup. */
  REJECTED_KEY(15),
  /** To all workers, without fields: the sender has further rewrites for the next round. */
  MORE_CHANGES(16);

  private static final List<MessageType> TYPES = List.of(values());

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  static MessageType readFrom(MessageReader reader) {
    return TYPES.get(reader.readInt());
  }

  void writeTo(MessageWriter writer) {
    writer.writeVarint(code);
  }

  /** Returns the error of a counter whose peers never send this type. */
  IllegalStateException createUnexpectedError() {
    return new IllegalStateException("unexpected message of type " + this);
  }

  /** Whether the receiver always sends further messages. */
  boolean needsFollowUp() {
    return switch (this) {
      case LOOKUP,
          TUPLE_REQUEST,
          FORWARDED_LOOKUP,
          ROW_REQUEST,
          SPLIT_VALUES,
          PARTIAL_SUMMARY,
          SPLIT_UPDATE,
          MORE_CHANGES,
          ROUTED_LOOKUP ->
          true;
      case CHANGES,
          ANSWER,
          TUPLE,
          COMPLETE_GROUP,
          SELECTION,
          SPLIT_SUMMARY,
          PARTIAL_ANSWER,
          REJECTED_KEY ->
          false;
    };
  }
}
