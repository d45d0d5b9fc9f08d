package dev.fdrepair.server.raft;

/**
 * Identifies a Raft group.
 *
 * @param value the shard number, or -1 for the controller
 */
public record GroupId(int value) {
  public static final GroupId CONTROLLER = new GroupId(-1);

  public static GroupId ofShard(int shard) {
    return new GroupId(shard);
  }

  /** Returns the name used in messages and for the group's directory. */
  @Override
  public String toString() {
    return equals(CONTROLLER) ? "controller" : "shard-" + value;
  }
}
