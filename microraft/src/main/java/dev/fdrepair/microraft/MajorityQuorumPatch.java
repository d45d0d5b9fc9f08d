package dev.fdrepair.microraft;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The build step that makes MicroRaft's commit quorum equal to its election quorum, the majority.
 * MicroRaft 0.9 commits with exactly half of four or six voters. That half need not intersect an
 * election quorum of the next member list; see journal/design/commit-quorum.md.
 */
public final class MajorityQuorumPatch {
  private static final String CLASS_NAME = "io/microraft/impl/state/RaftState";
  private static final String COMMIT_QUORUM_METHOD = "logReplicationQuorumSize";
  private static final String ELECTION_QUORUM_METHOD = "leaderElectionQuorumSize";
  private static final MethodTypeDesc QUORUM_METHOD_TYPE = MethodTypeDesc.of(ConstantDescs.CD_int);

  private MajorityQuorumPatch() {}

  /** Patches the unpacked classes in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0], CLASS_NAME + ".class");
    byte[] original = Files.readAllBytes(file);
    byte[] patched = patchClass(ClassFile.of().parse(original));
    // A new modification time would make every build recompile the dependent modules.
    if (!Arrays.equals(original, patched)) {
      Files.write(file, patched);
    }
  }

  private static byte[] patchClass(ClassModel raftState) {
    ClassTransform replacement =
        (builder, element) -> {
          if (element instanceof MethodModel method
              && method.methodName().equalsString(COMMIT_QUORUM_METHOD)) {
            builder.withMethodBody(
                COMMIT_QUORUM_METHOD,
                QUORUM_METHOD_TYPE,
                ClassFile.ACC_PUBLIC,
                code ->
                    code.aload(0)
                        .invokevirtual(
                            ClassDesc.ofInternalName(CLASS_NAME),
                            ELECTION_QUORUM_METHOD,
                            QUORUM_METHOD_TYPE)
                        .ireturn());
          } else {
            builder.with(element);
          }
        };
    return ClassFile.of().transformClass(raftState, replacement);
  }
}
