package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes a query output its numerics of a variable scale as text, so that they keep their digits.
 */
final class TextOutputs {
  /** Marks the text of a numeric. The comment distinguishes it from a cast. */
  private static final Operator NUMERIC_TEXT = Operator.of("($0 /* numeric */)");

  private TextOutputs() {}

  /** Returns {@code block} with text in place of those outputs whose digits can be derived. */
  static Block encodeBlock(Block block) {
    if (block.outputs().stream().noneMatch(output -> output.scale().isVariable())) {
      return block;
    }
    return replaceOutputs(
        block,
        Lists.transform(
            block.outputs(),
            // The text of a random key would be that of another draw.
            output ->
                block.isRandomKey(output) ? output : encodeColumn(List.of(output)).getFirst()));
  }

  /**
   * Returns the terms that output {@code alternatives}, which are the rows or the branches of one
   * column. The first has the scale of that column.
   */
  static List<Term> encodeColumn(List<Term> alternatives) {
    Term first = alternatives.getFirst();
    Scale scale = first.isNumeric() ? Scale.ofAlternatives(alternatives) : Scale.ZERO;
    if (scale.isVariable()) {
      List<Term> texts =
          alternatives.stream()
              .flatMap(term -> NumericText.findText(term).stream())
              .<Term>map(text -> NUMERIC_TEXT.apply(text.type(), text))
              .toList();
      if (texts.size() == alternatives.size()) {
        return texts;
      }
    }
    List<Term> terms = new ArrayList<>(alternatives);
    terms.set(0, first.withScale(scale));
    return terms;
  }

  /** Returns the text that {@link #encodeColumn} has made {@code output}, or else that itself. */
  static Term removeMarker(Term output) {
    return isEncoded(output) ? output.operands().getFirst() : output;
  }

  /** Returns the value of {@code result}, which is that of {@code output} in an enclosing query. */
  static Term decodeResult(Term output, Term result) {
    return isEncoded(output) ? NumericText.parseExactText(result) : result;
  }

  static boolean isEncoded(Term output) {
    return output instanceof Term.Call call && call.operator().equals(NUMERIC_TEXT);
  }

  /** {@code outputs} are the results of {@link #encodeColumn} for those of {@code block}. */
  static Block replaceOutputs(Block block, List<Term> outputs) {
    List<Term> newOutputs = List.copyOf(outputs);
    // DISTINCT compares the values, so 7.1 and 7.10 are one row.
    boolean comparesValues = block.isDistinct() && !newOutputs.equals(block.outputs());
    return aggregateKeyDigits(
        (comparesValues ? block.withDistinctKeys(block.outputs()) : block).withOutputs(newOutputs));
  }

  /** Takes the digits of a numeric GROUP BY key, which are no part of it, from one of its rows. */
  static Block aggregateKeyDigits(Block block) {
    if (block.grouping() == null) {
      return block;
    }
    List<Term> keys = requireNonNull(block.grouping()).keys();
    Map<Term, Term> replacements = new HashMap<>();
    for (Term key : keys) {
      if (key instanceof Term.Call call && key.isNumeric()) {
        addReplacements(call, replacements);
      }
    }
    replacements
        .keySet()
        .removeIf(term -> !term.contains(Term.Column.class::isInstance) && !term.isVolatile());
    return replacements.isEmpty()
        ? block
        : block.mapResultTerms(term -> replaceTerms(term, keys, replacements));
  }

  /** Maps the scale and the text of {@code key} in one row to those of its group. */
  private static void addReplacements(Term.Call key, Map<Term, Term> replacements) {
    Optional<Term> rowScale = key.type().isArray() ? Optional.empty() : NumericText.findScale(key);
    rowScale.ifPresent(scale -> replacements.put(scale, selectMinimum(scale)));
    ScaleRule rule = key.operator().scaleRule();
    if (rule.isSelection() || rule.kind() == ScaleRule.Kind.EXACT_TEXT) {
      // Formatting each group is cheaper than formatting each row.
      Optional<Term> groupText =
          rowScale
              .filter(scale -> rule.isSelection() && !(scale instanceof Term.Constant))
              .map(scale -> NumericText.formatNumber(key, selectMinimum(scale)));
      NumericText.findText(key)
          .ifPresent(text -> replacements.put(text, groupText.orElse(selectMinimum(text))));
    }
  }

  private static Term selectMinimum(Term term) {
    return Operator.ofAggregate(EngineSql.formatCast("min($0)", term.type()), "min($0)")
        .apply(term.type(), term);
  }

  private static Term replaceTerms(Term term, List<Term> keys, Map<Term, Term> replacements) {
    if (term.isAggregate() || keys.contains(term)) {
      return term;
    }
    Term replacement = replacements.get(term);
    if (replacement != null) {
      if (term.isVolatile()) {
        throw SqlException.ofUnsupported("the text of a numeric GROUP BY key that calls random()");
      }
      return replacement;
    }
    return term instanceof Term.Call call
        ? call.mapOperands(operand -> replaceTerms(operand, keys, replacements))
        : term;
  }
}
