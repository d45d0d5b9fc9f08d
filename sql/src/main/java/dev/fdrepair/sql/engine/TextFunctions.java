package dev.fdrepair.sql.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions that Java implements. Arguments and results are in their text formats. */
@FunctionalInterface
public interface TextFunctions {
  @Nullable String callFunction(String name, List<String> arguments);
}
