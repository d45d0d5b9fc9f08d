package dev.fdrepair.cli.cluster;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import com.sun.management.OperatingSystemMXBean;
import dev.fdrepair.cli.process.LogConfigurator;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The JVM command line of a node. Every way of starting a node takes its options from here. */
public final class NodeJvm {
  /** The environment variable whose space-separated JVM options override all others. */
  private static final String OPTIONS_VARIABLE = "FDREPAIR_NODE_JAVA_OPTS";

  private static final String MAIN_CLASS = "dev.fdrepair.cli.Main";
  private static final String NODE_JVM_PROPERTY = "fdrepair.node.jvm";

  /** The rest of the memory holds mapped segments, network buffers and the JVM itself. */
  private static final double HEAP_SHARE_OF_MEMORY = 0.45;

  private static final long MIN_HEAP_BYTES = 128L << 20;
  private static final long MIN_DEFAULT_HEAP_BYTES = 192L << 20;

  /** Below the size at which object references stop being compressed. */
  private static final long MAX_DEFAULT_HEAP_BYTES = 30L << 30;

  /** A smaller heap has short pauses under the serial collector, which needs no threads. */
  private static final long MIN_G1_HEAP_BYTES = 768L << 20;

  /**
   * A small young generation has short pauses that are spread evenly over time. Every exchange
   * round would otherwise wait for whichever node is in a long collection.
   */
  private static final long YOUNG_BYTES_PER_PROCESSOR = 16L << 20;

  private static final double MAX_YOUNG_SHARE = 0.125;

  /** G1's own estimate of this threshold makes it mark continuously during a pass. */
  private static final int MARKING_THRESHOLD_PERCENT = 65;

  /** glibc keeps the freed memory of each arena; see {@code journal/design/file-mappings.md}. */
  private static final String MALLOC_ARENA_COUNT = "2";

  private static final int MIN_PROCESSOR_COUNT = 2;

  /** With more nodes per core, each node's optimizing compiler costs more than it gains. */
  private static final int MAX_OPTIMIZED_NODES_PER_CORE = 4;

  private static final Pattern MAX_HEAP_OPTION =
      Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)([0-9]{1,18})([kKmMgGtT]?)");

  private NodeJvm() {}

  /** Whether this JVM was started with the options of {@link #buildCommand}. */
  public static boolean isCurrentProcess() {
    return Boolean.getBoolean(NODE_JVM_PROPERTY);
  }

  /**
   * Returns the command that runs {@code fdrepair arguments} as one of {@code localNodeCount} nodes
   * on this machine. It expects {@link #getEnvironment} in its environment.
   */
  public static List<String> buildCommand(
      NodeOptions options, int localNodeCount, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(getJavaExecutable());
    List<String> overrides = new ArrayList<>(options.jvmOptions());
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(Strings.nullToEmpty(System.getenv(OPTIONS_VARIABLE)))
        .forEach(overrides::add);
    long heapBytes =
        findHeapBytes(overrides)
            .orElseGet(
                () -> options.heapBytes().orElseGet(() -> getDefaultHeapBytes(localNodeCount)));
    command.addAll(getMemoryOptions(heapBytes, getProcessorCount(localNodeCount)));
    command.addAll(getProcessorOptions(localNodeCount));
    // The JVM would otherwise discard a pass's compiled code as cold between two nightly passes.
    command.add("-XX:NmethodSweepActivity=0");
    command.addAll(getStartupCacheOptions());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    // Its stack traces take 2% of the network threads' time.
    command.add("-Dio.netty.leakDetection.level=disabled");
    command.add("-D" + NODE_JVM_PROPERTY + "=true");
    command.add("-D" + LogConfigurator.LEVEL_PROPERTY + "=INFO");
    command.addAll(overrides);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    return command;
  }

  public static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The class path is not an argument, so that the node's id stays visible in a process list. */
  public static Map<String, String> getEnvironment() {
    return Map.of(
        "CLASSPATH",
        System.getProperty("java.class.path"),
        "MALLOC_ARENA_MAX",
        System.getenv().getOrDefault("MALLOC_ARENA_MAX", MALLOC_ARENA_COUNT));
  }

  /** Returns the heap size that {@code jvmOptions} set, from which the other sizes must follow. */
  private static Optional<Long> findHeapBytes(List<String> jvmOptions) {
    return jvmOptions.reversed().stream()
        .map(MAX_HEAP_OPTION::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .map(option -> {
          int unitIndex =
              List.of("", "k", "m", "g", "t").indexOf(Ascii.toLowerCase(option.group(2)));
          return LongMath.saturatedMultiply(
              Long.parseLong(option.group(1)), LongMath.pow(1_024, unitIndex));
        });
  }

  private static List<String> getMemoryOptions(long heapBytes, int processorCount) {
    if (heapBytes < MIN_HEAP_BYTES) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --memory of at least %dm, but got %dm"
              .formatted(MIN_HEAP_BYTES >> 20, heapBytes >> 20));
    }
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + (heapBytes >> 20) + "m");
    options.add("-XX:+UseCompactObjectHeaders");
    options.add("-XX:+ExitOnOutOfMemoryError");
    // A full collection leaves no garbage, so that its result can abort a job.
    options.add("-XX:MarkSweepDeadRatio=0");
    // A collection would otherwise write to a mapped statistics file, and stall on a busy disk.
    options.add("-XX:+PerfDisableSharedMem");
    // Loading classes beyond this threshold, as a first backup does, causes a full collection.
    options.add("-XX:MetaspaceSize=1g");
    if (System.getProperty("os.name").equals("Linux")) {
      // This covers the compiled code too, which a node with few requests finds in no TLB.
      options.add("-XX:+UseTransparentHugePages");
    }
    if (heapBytes < MIN_G1_HEAP_BYTES) {
      Collections.addAll(options, "-XX:+UseSerialGC", "-Xms" + ((heapBytes / 4) >> 20) + "m");
      // The live objects must fit the old generation, which by default is no larger than the
      // budget.
      options.add("-XX:NewRatio=4");
    } else {
      options.addAll(getG1Options(heapBytes, processorCount));
    }
    return options;
  }

  /** The measurements behind these options are in {@code journal/design/jvm-settings.md}. */
  private static List<String> getG1Options(long heapBytes, int processorCount) {
    List<String> options = new ArrayList<>();
    Collections.addAll(options, "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=15");
    // A heap that shrinks between passes is collected more often, and faulted in again.
    options.add("-Xms" + (heapBytes >> 20) + "m");
    long youngBytes =
        Math.min(YOUNG_BYTES_PER_PROCESSOR * processorCount, (long) (MAX_YOUNG_SHARE * heapBytes));
    options.add("-Xmn" + (youngBytes >> 20) + "m");
    // An object that survives one collection usually lives until its stage of the pass ends.
    options.add("-XX:MaxTenuringThreshold=0");
    // A node requests a collection in order to unmap deleted files.
    options.add("-XX:+ExplicitGCInvokesConcurrent");
    // So small a young generation fills before many cards are dirty, and the thread would spin.
    Collections.addAll(options, "-XX:+UnlockDiagnosticVMOptions", "-XX:-G1UseConcRefinement");
    options.add("-XX:-G1UseAdaptiveIHOP");
    options.add("-XX:InitiatingHeapOccupancyPercent=" + MARKING_THRESHOLD_PERCENT);
    // A node unloads no classes, and looking for them is two thirds of a remark pause.
    options.add("-XX:-ClassUnloadingWithConcurrentMark");
    if (Runtime.getRuntime().availableProcessors() == 1) {
      // These threads spin while they wait for a thread that needs their core.
      Collections.addAll(options, "-XX:ParallelGCThreads=1", "-XX:-G1UseConcRefinement");
    }
    return options;
  }

  private static int getProcessorCount(int localNodeCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.max(MIN_PROCESSOR_COUNT, Math.ceilDiv(coreCount, localNodeCount));
  }

  private static List<String> getProcessorOptions(int localNodeCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    String processorCount = "-XX:ActiveProcessorCount=" + getProcessorCount(localNodeCount);
    return localNodeCount > MAX_OPTIMIZED_NODES_PER_CORE * coreCount
        ? List.of(processorCount, "-XX:TieredStopAtLevel=1")
        : List.of(
            processorCount,
            // Less inlining shortens the compilation that competes with a process's first pass.
            "-XX:FreqInlineSize=120",
            "-XX:InlineSmallCode=1000");
  }

  /**
   * A node uses the classes of the start-up cache that the launcher script has given to this
   * process, but no method profiles; see {@code journal/measurements/startup-cache-profiles.md}.
   */
  private static List<String> getStartupCacheOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache="))
        .flatMap(
            option -> Stream.of(option, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining"))
        .toList();
  }

  private static long getDefaultHeapBytes(int localNodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        (long) (HEAP_SHARE_OF_MEMORY * memoryBytes / localNodeCount),
        MIN_DEFAULT_HEAP_BYTES,
        MAX_DEFAULT_HEAP_BYTES);
  }
}
