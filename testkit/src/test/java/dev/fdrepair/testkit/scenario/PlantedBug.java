package dev.fdrepair.testkit.scenario;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;

/**
 * A bug that is planted while the classes load. In the classes whose names start with a pattern,
 * the calls that match a pattern go to the method of the same name in {@link FaultyMethods}.
 */
enum PlantedBug {
  ACKNOWLEDGE_BEFORE_FSYNC(
      "dev.fdrepair.server.raft.log.LogFile", "OutputFile#(append|sync|close)"),
  ANSWER_WHILE_PREPARED(
      "dev.fdrepair.server.shard.state.ShardTable", "OperationParticipant#findInDoubtOperation"),
  LOSE_REWRITTEN_TUPLES(
      "dev.fdrepair.repair.count.aggregate.ChangeSender", "TupleCursor#encodeTuple"),
  LOSE_SNAPSHOT_CHANGES(
      "dev.fdrepair.repair.count.index.RowChanges", "TupleChangeVisitor#visitChange"),
  MISS_CHANGED_ROWS("dev.fdrepair.repair.count.", "RowBatch#findDifferingRows"),
  MISS_INSERTED_ROWS("dev.fdrepair.repair.count.", "RowMapping#listInsertedRows"),
  MISS_DELETED_ROWS("dev.fdrepair.repair.count.", "RowMapping#listDeletedRows"),
  MISS_CANDIDATE_GROUPS("dev.fdrepair.repair.count.", "KeyIndex#visitCandidates"),
  MISS_VIOLATED_COLUMNS("dev.fdrepair.repair.count.aggregate.", "GroupSummary#isViolated"),
  SKIP_ONE_SHARDS_PATCH("dev.fdrepair.server.pass.", "LocalShard#stagePatch"),
  REPLAY_IN_REPLICA_ORDER("dev.fdrepair.server.balance.", "TableSnapshot#withCommonOrder"),
  REPLAY_WITHOUT_LOGGED_CALLS("dev.fdrepair.rpc.exchange.LogServer", "HostLog#listCalls"),
  PATCH_OVERWRITES_LATER_WRITE("dev.fdrepair.storage.", "MergedRow#isWrittenAfter"),
  COMMIT_WITHOUT_ONE_SHARD("dev.fdrepair.server.shard.", "TableStore#commitOperation"),
  MARKER_IGNORES_PREPARED_PARTS(
      "dev.fdrepair.server.shard.state.ShardState", "ShardTransactions#listParts"),
  COMMIT_ACROSS_MARKER(
      "dev.fdrepair.server.shard.state.WriteExecutor", "CommitStep#hasOperationId"),
  READ_AFTER_CUT("dev.fdrepair.server.shard.", "ViewReader#findCutRows"),
  FORGET_COMMIT(
      "dev.fdrepair.server.shard.state.", "ShardTransactions#(findCommitRecord|listCommitRecords)"),
  VOTE_FROM_OLD_DISK("dev.fdrepair.server.raft.fence.StaleDiskGuard", "RaftOptions#trustDisk"),
  CONFIRM_DROPPED_FENCE("dev.fdrepair.server.raft.fence.FenceOwner", "Transport#call"),
  UNPATCHED_RAFT_LIBRARY(
      "dev.fdrepair.server.raft.instance.RaftLibraryCheck", "RaftState#logReplicationQuorumSize"),
  COMMIT_WITH_HALF_OF_THE_VOTERS(
      "io.microraft.impl.RaftNodeImpl|dev.fdrepair.server.raft.transport.LivenessMonitor",
      "RaftState#logReplicationQuorumSize");

  private final String callerPrefix;
  private final String calleePattern;

  PlantedBug(String callerPrefix, String calleePattern) {
    this.callerPrefix = callerPrefix;
    this.calleePattern = calleePattern;
  }

  byte[] transformClass(String className, byte[] bytes) {
    if (!className.matches("(" + callerPrefix + ").*")) {
      return bytes;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies((code, element) -> {
          if (element instanceof InvokeInstruction call && hasReplacement(call)) {
            redirectCall(code, call);
          } else {
            code.with(element);
          }
        }));
  }

  private boolean hasReplacement(InvokeInstruction call) {
    return (call.owner().asInternalName() + "#" + call.name()).matches(".*" + calleePattern);
  }

  /** The receiver becomes the first argument, as an Object because its class may not be public. */
  private static void redirectCall(CodeBuilder code, InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol().insertParameterTypes(0, ConstantDescs.CD_Object);
    code.invokestatic(ClassDesc.of(FaultyMethods.class.getName()), call.name().stringValue(), type);
  }
}
