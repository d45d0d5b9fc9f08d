package dev.fdrepair.core.rules;

import static java.util.stream.Collectors.joining;

import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RuleSet.PreferEdits;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.PreferMajority;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.core.rules.RuleSet.Trust;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes rules in the canonical syntax, which {@link RulesParser} reads back unchanged. */
public final class RulesFormatter {
  private static final Pattern UNQUOTED_NAME = Pattern.compile("[\\p{L}\\p{N}_]+");

  private RulesFormatter() {}

  /**
   * Returns one line per statement. Equivalent statements get equal lines, so the difference of two
   * rule sets is the difference of their lines.
   */
  public static List<String> formatStatements(RuleSet ruleSet, Schema schema) {
    return formatLines(
        ruleSet, schema, rule -> formatRule(schema, rule, rule.isApproximate(), Integer.MAX_VALUE));
  }

  /**
   * Like {@link #formatStatements}, with each {@link Rule#text}. The lines serve only for
   * comparison.
   */
  public static List<String> formatLabels(RuleSet ruleSet, Schema schema) {
    return formatLines(ruleSet, schema, Rule::text);
  }

  private static List<String> formatLines(
      RuleSet ruleSet, Schema schema, Function<Rule, String> ruleFormatter) {
    List<String> lines = new ArrayList<>();
    ruleSet.rules().forEach(rule -> lines.add(ruleFormatter.apply(rule)));
    ruleSet.ignoredValues().forEach(ignored -> lines.add(formatIgnore(schema, ignored)));
    ruleSet.protectedColumns().forEach(column -> lines.add(formatProtect(schema, column)));
    for (Trust trust : ruleSet.trusts()) {
      lines.add(
          "trust " + formatCondition(schema, trust.condition()) + " weight " + trust.weight());
    }
    ruleSet.preferences().forEach(preference -> lines.add(formatPreference(schema, preference)));
    return lines;
  }

  /** Returns the statement of a rule without clauses. */
  public static String formatDependency(
      Schema schema, List<Integer> determinant, int dependent, boolean isApproximate) {
    return formatDeterminant(schema, determinant, isApproximate, Integer.MAX_VALUE)
        + formatColumn(schema, dependent);
  }

  /** Returns the statement that declares {@code placeholder} an ignored value. */
  public static String formatIgnore(Schema schema, Condition placeholder) {
    return "ignore " + formatCondition(schema, placeholder);
  }

  /** Returns the statement that protects {@code column}. */
  public static String formatProtect(Schema schema, int column) {
    return "protect " + formatColumn(schema, column);
  }

  /** Returns the statement that declares {@code rule} with {@code ~>}. */
  public static String formatAsApproximate(Schema schema, Rule rule) {
    return formatRule(schema, rule, true, Abbreviations.MAX_LABEL_LENGTH);
  }

  private static String formatRule(
      Schema schema, Rule rule, boolean isApproximate, int maxPartLength) {
    return formatDeterminant(schema, rule.determinant(), isApproximate, maxPartLength)
        + formatColumn(schema, rule.dependent())
        + formatClauses(schema, rule.conditions(), rule.referenceTable(), maxPartLength);
  }

  /** Returns the part of a rule before its dependent. */
  static String formatDeterminant(
      Schema schema, List<Integer> determinant, boolean isApproximate, int maxLength) {
    String columns =
        determinant.stream().map(column -> formatColumn(schema, column)).collect(joining(", "));
    return Abbreviations.abbreviateText(columns, maxLength) + (isApproximate ? " ~> " : " -> ");
  }

  /** Returns the part of a rule after its dependent. */
  static String formatClauses(
      Schema schema,
      List<ColumnPredicate> conditions,
      @Nullable String referenceTable,
      int maxLength) {
    var text = new StringBuilder();
    if (referenceTable != null) {
      text.append(" from ").append(formatName(referenceTable));
    }
    for (int index = 0; index < conditions.size(); index++) {
      ColumnPredicate condition = conditions.get(index);
      text.append(index == 0 ? " where " : " and ")
          .append(formatColumn(schema, condition.column()))
          .append(formatComparison(condition));
    }
    return Abbreviations.abbreviateText(text.toString(), maxLength);
  }

  private static String formatComparison(ColumnPredicate predicate) {
    int valueCount = predicate.values().size();
    String values =
        predicate.values().stream()
            .map(value -> quoteText(value.toString(), "'"))
            .collect(joining(", "));
    return switch (predicate.operator()) {
      case IN -> valueCount == 1 ? " = " + values : " in (" + values + ")";
      case NOT_IN ->
          switch (valueCount) {
            case 0 -> " is not null";
            case 1 -> " != " + values;
            default -> " not in (" + values + ")";
          };
      case IS_NULL -> " is null";
    };
  }

  static String formatName(String name) {
    return UNQUOTED_NAME.matcher(name).matches() ? name : quoteText(name, "\"");
  }

  private static String formatPreference(Schema schema, Preference preference) {
    String criterion =
        switch (preference) {
          case PreferEdits _ -> "edits";
          case PreferMajority _ -> "majority";
          case PreferLatest latest -> "latest " + formatColumn(schema, latest.timestampColumn());
        };
    return "prefer " + criterion + " for " + formatColumn(schema, preference.column());
  }

  private static String formatCondition(Schema schema, Condition condition) {
    return formatColumn(schema, condition.column())
        + " = "
        + quoteText(condition.value().toString(), "'");
  }

  static String formatColumn(Schema schema, int column) {
    return formatName(schema.getColumnName(column));
  }

  private static String quoteText(String text, String quote) {
    return quote + text.replace(quote, quote + quote) + quote;
  }
}
