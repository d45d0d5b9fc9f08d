package dev.fdrepair.server.raft.log;

import com.google.protobuf.ByteString;
import java.util.List;

/** A state machine's command as an operation in MicroRaft's log. */
public record Command(ByteString payload, List<String> files) {
  /** Omits the payload, because MicroRaft logs operations and payloads hold cell values. */
  @Override
  public String toString() {
    return "a command of " + payload.size() + " bytes";
  }
}
