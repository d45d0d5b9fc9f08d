package dev.fdrepair.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
  @Test
  void lastHeapOverrideDeterminesTheOtherMemoryOptions() {
    var options = new NodeOptions(OptionalLong.of(8L << 30), false, List.of("-Xmx4g", "-Xmx2G"));

    assertThat(NodeJvm.buildCommand(options, 1, List.of()))
        .filteredOn(option -> option.startsWith("-Xms"))
        .containsExactly("-Xms2048m");
  }

  @Test
  void loadingClassesCausesNoFullCollection() throws IOException, InterruptedException {
    var options =
        new NodeOptions(
            OptionalLong.of(4L << 30), false, List.of("-Xlog:gc", "-XX:TieredStopAtLevel=1"));
    List<String> command = new ArrayList<>(NodeJvm.buildCommand(options, 1, List.of()));
    command.set(command.size() - 1, ClassLoading.class.getName());
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(NodeJvm.getEnvironment());

    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("Using G1").doesNotContain("Pause Full");
  }

  /** Fills 64 MiB of metaspace, which is three times the JVM's default threshold. */
  static final class ClassLoading {
    private ClassLoading() {}

    public static void main(String[] arguments) throws IllegalAccessException {
      byte[] classFile =
          ClassFile.of()
              .build(
                  ClassDesc.of(ClassLoading.class.getPackageName(), "Generated"),
                  builder -> {
                    for (int field = 0; field < 4_096; field++) {
                      builder.withField("field" + field, ConstantDescs.CD_int, 0);
                    }
                  });
      MemoryPoolMXBean metaspace =
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getName().equals("Metaspace"))
              .findFirst()
              .orElseThrow();
      while (metaspace.getUsage().getUsed() < 64 << 20) {
        MethodHandles.lookup().defineHiddenClass(classFile, false, ClassOption.STRONG);
      }
    }
  }
}
