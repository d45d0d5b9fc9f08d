package dev.fdrepair.server.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.proto.Append;
import dev.fdrepair.server.raft.proto.AppendFailure;
import dev.fdrepair.server.raft.proto.Candidacy;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberChange;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  private static final Member MEMBER = new ReplicaId(3, 1).toMessage();
  private static final MemberList MEMBER_LIST =
      MemberList.newBuilder().setPosition(13).addMembers(MEMBER).addVoters(MEMBER).build();
  private static final Snapshot SNAPSHOT =
      Snapshot.newBuilder().setPosition(20).setTerm(2).setMemberList(MEMBER_LIST).build();

  static Stream<Envelope> listMessages() {
    EntryId logEnd = EntryIds.of(2, 10);
    Append.Builder append = Append.newBuilder().setPrevious(logEnd).setCommitPosition(9);
    append.addEntriesBuilder().setPosition(11).setTerm(3);
    append
        .addEntriesBuilder()
        .setPosition(12)
        .setTerm(3)
        .setCommand(ByteString.EMPTY)
        .addFiles("a.patch");
    append
        .addEntriesBuilder()
        .setPosition(13)
        .setTerm(3)
        .setMemberChange(MemberChange.newBuilder().setMember(MEMBER).setNewList(MEMBER_LIST));
    return Stream.of(
            Envelope.newBuilder().setFlowSequence(7).setAppend(append),
            Envelope.newBuilder().setFlowSequence(7).setAppendSuccess(0),
            Envelope.newBuilder()
                .setFlowSequence(7)
                .setAppendFailure(AppendFailure.newBuilder().setRejectedPosition(11)),
            Envelope.newBuilder().setFlowSequence(7).setSnapshot(SNAPSHOT),
            Envelope.newBuilder().setPreVoteRequest(logEnd),
            Envelope.newBuilder().setPreVoteGranted(false),
            Envelope.newBuilder()
                .setVoteRequest(Candidacy.newBuilder().setLogEnd(logEnd).setIsSticky(true)),
            Envelope.newBuilder().setVoteGranted(true),
            Envelope.newBuilder().setElectionTrigger(logEnd))
        .map(envelope -> envelope.setTerm(3).build());
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void encodingInvertsDecoding(Envelope message) {
    assertThat(MessageCodec.encodeMessage(MessageCodec.decodeMessage(message), SNAPSHOT).build())
        .isEqualTo(message);
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void damagedMessageIsDecodedOrRefusedAsInvalid(Envelope message) {
    var random = new Random(Long.getLong("fuzz.seed", 1));
    for (int iteration = 0; iteration < 2_000; iteration++) {
      byte[] bytes = message.toByteArray();
      random.ints(2, 0, bytes.length).forEach(offset -> bytes[offset] = (byte) random.nextInt());
      try {
        Envelope damaged = Messages.parseMessage(Envelope.parser(), ByteString.copyFrom(bytes));
        assertThat(MessageCodec.decodeMessage(damaged).getTerm()).isEqualTo(damaged.getTerm());
      } catch (FdRepairException failure) {
        assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
      }
    }
  }
}
