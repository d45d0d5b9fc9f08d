package dev.fdrepair.sql.type;

import java.util.List;

/** An expression that depends on a statement's arguments, but on no row. Immutable. */
@FunctionalInterface
public interface Operand {
  Datum evaluate(List<Datum> arguments);

  static Operand ofConstant(Datum datum) {
    return _ -> datum;
  }

  static Operand ofArgument(int index) {
    return arguments -> arguments.get(index);
  }
}
