package dev.fdrepair.core.env;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Access to the C library, for hints to the kernel that no result depends on. */
final class LinuxCalls {
  private LinuxCalls() {}

  static boolean isAvailable() {
    return System.getProperty("os.name").equals("Linux")
        && LinuxCalls.class.getModule().isNativeAccessEnabled();
  }

  @SuppressWarnings("restricted") // Each caller's descriptor matches the function's manual page.
  static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
