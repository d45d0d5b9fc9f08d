package dev.fdrepair.objectstore;

import com.google.common.base.Splitter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** Keeps a key, which may come from a stored object, inside its store. */
final class ObjectKeys {
  private ObjectKeys() {}

  static String checkKey(String key) {
    if (Splitter.on('/').splitToStream(key).anyMatch(name -> name.isEmpty() || isHidden(name))) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a key without empty names and leading dots, but got '" + key + "'");
    }
    return key;
  }

  static boolean isHidden(String name) {
    return name.startsWith(".");
  }
}
