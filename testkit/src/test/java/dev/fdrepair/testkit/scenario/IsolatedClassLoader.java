package dev.fdrepair.testkit.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Loads a private copy of the project's and MicroRaft's classes, with their own static state and
 * identity hashes.
 */
final class IsolatedClassLoader extends ClassLoader {
  private final BiFunction<String, byte[], byte[]> transformer;

  /** {@code transformer} receives each class's name and bytes, and returns the bytes to load. */
  IsolatedClassLoader(BiFunction<String, byte[], byte[]> transformer) {
    super(IsolatedClassLoader.class.getClassLoader());
    this.transformer = transformer;
  }

  /** Runs a scenario on this loader's classes, and returns its description. */
  String runSeed(long seed, List<SimulatedFault> faults) throws ReflectiveOperationException {
    return callEntryPoint("runSeed", seed, faults);
  }

  String runTransactionSeed(long seed, List<SimulatedFault> faults)
      throws ReflectiveOperationException {
    return callEntryPoint("runTransactionSeed", seed, faults);
  }

  private String callEntryPoint(String methodName, long seed, List<SimulatedFault> faults)
      throws ReflectiveOperationException {
    return (String)
        loadClass(EntryPoint.class.getName())
            .getMethod(methodName, long.class, List.class)
            .invoke(null, seed, faults.stream().map(Enum::name).toList());
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!(name.startsWith("dev.fdrepair.") || name.startsWith("io.microraft."))
        || name.contains(".proto.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = transformer.apply(name, input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
  }

  /** Takes and returns only types that both class loaders share. */
  public static final class EntryPoint {
    private EntryPoint() {}

    public static String runTransactionSeed(long seed, List<String> faultNames) {
      return FaultScenario.runTransactionSeed(
              seed, faultNames.stream().map(SimulatedFault::valueOf).toList())
          .toString();
    }

    public static String runSeed(long seed, List<String> faultNames) {
      return FaultScenario.runSeed(seed, faultNames.stream().map(SimulatedFault::valueOf).toList())
          .toString();
    }
  }
}
