package dev.fdrepair.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/** Makes the engine evaluate each random() as often as PostgreSQL does. */
final class RandomDraws {
  private static final String CALL = "random()";

  private RandomDraws() {}

  /**
   * Gives each random() in {@code term} its own text, because the engine merges conditions and
   * aggregates that have the same.
   */
  static Term separateCalls(Term term, Planner planner) {
    return term.isVolatile() ? numberCalls(term, planner) : term;
  }

  /**
   * Returns the SQL of {@code call} if its template repeats a random operand, which must have one
   * value. {@code operandTexts} has the SQL of the operands.
   */
  static Optional<String> formatSharedOperands(Term.Call call, List<String> operandTexts) {
    boolean repeatsDraw = false;
    for (int index = 0; index < operandTexts.size() && !repeatsDraw; index++) {
      repeatsDraw =
          operandTexts.get(index).contains(CALL)
              && call.operator().kind() == Operator.Kind.SCALAR
              && call.operator().repeatsOperand(index)
              && call.operands().get(index).isVolatile();
    }
    if (!repeatsDraw) {
      return Optional.empty();
    }
    // A lambda cannot contain a subquery, and some functions need constant arguments.
    var fields = new StringJoiner(", ");
    List<String> references = new ArrayList<>(operandTexts);
    for (int index = 0; index < references.size(); index++) {
      if (!(call.operands().get(index) instanceof Term.Constant)) {
        fields.add("o" + index + " := " + references.get(index));
        references.set(index, "drawn.o" + index);
      }
    }
    return Optional.of(
        "list_transform([struct_pack(%s)], lambda drawn: %s)[1]"
            .formatted(fields, call.operator().formatCall(references)));
  }

  private static Term numberCalls(Term term, Planner planner) {
    if (!(term instanceof Term.Call call)) {
      return term;
    }
    if (call.hasKind(Operator.Kind.VOLATILE) && call.operator().template().contains(CALL)) {
      // Every bound exceeds the result, but the engine cannot fold it.
      return Operator.of("least($0, " + (planner.createSource().getId() + 1) + ")")
          .apply(call.type(), call);
    }
    return call.mapOperands(operand -> numberCalls(operand, planner));
  }
}
