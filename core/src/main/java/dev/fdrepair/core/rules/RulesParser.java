package dev.fdrepair.core.rules;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.RuleSet.PreferEdits;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.PreferMajority;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.core.rules.Token.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/**
 * Parses a rules file against a schema. The package documentation has the grammar.
 *
 * <p>A rule with several dependents becomes one {@link Rule} per dependent, in file order. Repeated
 * statements count once, and statements that contradict each other are errors.
 */
public final class RulesParser {
  /** The largest rules file, in characters. */
  public static final int MAX_TEXT_LENGTH = 256 * 1024;

  /** The largest number of single-dependent rules. */
  public static final int MAX_RULE_COUNT = 2_000;

  public static final int MAX_DETERMINANT_SIZE = 32;
  public static final int MAX_TRUST_WEIGHT = 1_000_000;

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  private record Dependency(
      List<Integer> determinant, int dependent, List<ColumnPredicate> conditions) {}

  private final Schema schema;
  private final ColumnMatcher matcher;
  private final Map<Dependency, Rule> rulesByDependency = new LinkedHashMap<>();
  private final Set<Condition> ignoredValues = new LinkedHashSet<>();
  private final Set<Integer> protectedColumns = new TreeSet<>();
  private final Map<Condition, Trust> trusts = new LinkedHashMap<>();
  private final Map<Integer, Preference> preferences = new LinkedHashMap<>();

  private RulesParser(Schema schema) {
    this.schema = schema;
    this.matcher = new ColumnMatcher(schema.columnNames());
  }

  /**
   * Parses {@code text}.
   *
   * @param sourceName the file name that error messages begin with
   * @throws FdRepairException INVALID_RULES with the message {@code sourceName:line:column: cause},
   *     or LIMIT_EXCEEDED if {@code text} is longer than {@link #MAX_TEXT_LENGTH}
   */
  public static RuleSet parseRules(String sourceName, String text, Schema schema) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          sourceName + " has " + text.length() + " characters; the limit is " + MAX_TEXT_LENGTH);
    }
    try {
      return parseLines(sourceName, text, schema, /* hasOnlyArrow= */ false);
    } catch (FdRepairException failure) {
      // Release 0.2.0 had no other operator, so the rules that it stored have names such as a<>b.
      try {
        return parseLines(sourceName, text, schema, /* hasOnlyArrow= */ true);
      } catch (FdRepairException _) {
        throw failure;
      }
    }
  }

  private static RuleSet parseLines(
      String sourceName, String text, Schema schema, boolean hasOnlyArrow) {
    var parser = new RulesParser(schema);
    List<String> lines = text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      parser.parseStatement(new LineScanner(sourceName, index + 1, lines.get(index), hasOnlyArrow));
    }
    return new RuleSet(
        List.copyOf(parser.rulesByDependency.values()),
        List.copyOf(parser.ignoredValues),
        List.copyOf(parser.protectedColumns),
        List.copyOf(parser.trusts.values()),
        List.copyOf(parser.preferences.values()));
  }

  private void parseStatement(LineScanner line) {
    if (line.acceptToken(Kind.END)) {
      return;
    }
    // A keyword that no name follows is a column name, as in "trust -> grade".
    boolean isDirective = line.peekToken(1).isName();
    if (isDirective && line.acceptKeyword("ignore")) {
      ignoredValues.add(parseCondition(line));
    } else if (isDirective && line.acceptKeyword("protect")) {
      protectedColumns.addAll(parseColumns(line).keySet());
    } else if (isDirective && line.acceptKeyword("trust")) {
      parseTrust(line);
    } else if (isDirective && line.acceptKeyword("prefer")) {
      parsePreference(line);
    } else {
      parseRule(line);
    }
    line.expectToken(Kind.END, "the end of the line");
  }

  private void parseRule(LineScanner line) {
    List<Integer> determinant = parseColumns(line).keySet().stream().sorted().toList();
    if (determinant.size() > MAX_DETERMINANT_SIZE) {
      throw line.createError(
          0, "the determinant has more than " + MAX_DETERMINANT_SIZE + " columns");
    }
    boolean isApproximate = line.acceptToken(Kind.APPROXIMATE_ARROW);
    if (!isApproximate) {
      line.expectToken(Kind.ARROW, "\",\", \"->\" or \"~>\"");
    }
    Map<Integer, Token> dependents = parseColumns(line);
    String referenceTable = line.acceptKeyword("from") ? parseTableName(line) : null;
    List<ColumnPredicate> conditions =
        line.acceptKeyword("where") ? parseWhereClause(line, determinant) : List.of();
    String prefix =
        RulesFormatter.formatDeterminant(
            schema, determinant, isApproximate, Abbreviations.MAX_LABEL_LENGTH);
    String suffix =
        RulesFormatter.formatClauses(
            schema, conditions, referenceTable, Abbreviations.MAX_LABEL_LENGTH);
    dependents.forEach((dependent, token) -> {
      if (determinant.contains(dependent)) {
        throw createColumnError(line, token, "is on both sides of the rule");
      }
      String text = prefix + RulesFormatter.formatColumn(schema, dependent) + suffix;
      Rule previous =
          rulesByDependency.putIfAbsent(
              new Dependency(determinant, dependent, conditions),
              new Rule(
                  rulesByDependency.size(),
                  determinant,
                  dependent,
                  conditions,
                  isApproximate,
                  referenceTable,
                  text));
      if (previous != null && !previous.text().equals(text)) {
        throw createColumnError(
            line, token, "already has this rule with another arrow or reference table");
      }
      if (rulesByDependency.size() > MAX_RULE_COUNT) {
        throw line.createError(token.offset(), "more than " + MAX_RULE_COUNT + " rules");
      }
    });
  }

  private void parseTrust(LineScanner line) {
    Condition condition = parseCondition(line);
    line.expectKeyword("weight");
    Token token = line.readToken();
    Integer weight = Ints.tryParse(token.text());
    if (weight == null || weight < 1 || weight > MAX_TRUST_WEIGHT) {
      throw line.createSyntaxError(token, "an integer weight from 1 to " + MAX_TRUST_WEIGHT);
    }
    Trust previous = trusts.putIfAbsent(condition, new Trust(condition, weight));
    if (previous != null && previous.weight() != weight) {
      throw line.createError(token.offset(), "these rows already have weight " + previous.weight());
    }
  }

  private void parsePreference(LineScanner line) {
    if (line.acceptKeyword("edits")) {
      parsePreferredColumns(line, PreferEdits::new);
    } else if (line.acceptKeyword("majority")) {
      parsePreferredColumns(line, PreferMajority::new);
    } else if (line.acceptKeyword("latest")) {
      int timestampColumn = parseColumn(line);
      parsePreferredColumns(line, column -> new PreferLatest(column, timestampColumn));
    } else {
      throw line.createSyntaxError(line.peekToken(0), "\"latest\", \"edits\" or \"majority\"");
    }
  }

  private void parsePreferredColumns(LineScanner line, IntFunction<Preference> factory) {
    line.expectKeyword("for");
    parseColumns(line)
        .forEach((column, token) -> {
          Preference preference = factory.apply(column);
          Preference previous = preferences.putIfAbsent(column, preference);
          if (previous != null && !previous.equals(preference)) {
            throw createColumnError(line, token, "already has a different preference");
          }
        });
  }

  /** Returns the distinct columns of a list in their order, each with the token that names it. */
  private Map<Integer, Token> parseColumns(LineScanner line) {
    Map<Integer, Token> columns = new LinkedHashMap<>();
    do {
      Token token = line.peekToken(0);
      columns.putIfAbsent(parseColumn(line), token);
    } while (line.acceptToken(Kind.COMMA));
    return columns;
  }

  private int parseColumn(LineScanner line) {
    Token token = line.readToken();
    if (!token.isName()) {
      throw line.createSyntaxError(token, "a column name");
    }
    List<Integer> matches = matcher.findMatches(token.text());
    if (matches.isEmpty()) {
      String nearestName = RulesFormatter.formatName(matcher.findNearestName(token.text()));
      throw line.createError(
          token.offset(),
          "unknown column "
              + LineScanner.describeToken(token)
              + "; the nearest name is "
              + nearestName);
    }
    if (matches.size() > 1) {
      List<String> names = matches.stream().map(schema::getColumnName).toList();
      throw createColumnError(line, token, "is ambiguous; use the letter case of one of " + names);
    }
    return matches.getFirst();
  }

  private static String parseTableName(LineScanner line) {
    Token token = line.readToken();
    if (!token.isName()) {
      throw line.createSyntaxError(token, "a table name");
    }
    return token.text();
  }

  private List<ColumnPredicate> parseWhereClause(LineScanner line, List<Integer> determinant) {
    Map<Integer, ColumnPredicate> predicatesByColumn = new TreeMap<>();
    do {
      Token token = line.peekToken(0);
      ColumnPredicate predicate = parsePredicate(line);
      if (predicate.matchesCell(null) && determinant.contains(predicate.column())) {
        throw createColumnError(
            line,
            token,
            "is in the determinant, so the rule applies to no row in which it is NULL");
      }
      predicatesByColumn.merge(
          predicate.column(),
          predicate,
          (first, second) ->
              first
                  .intersectWith(second)
                  .orElseThrow(() ->
                      createColumnError(line, token, "has conditions that contradict each other")));
    } while (line.acceptKeyword("and"));
    return List.copyOf(predicatesByColumn.values());
  }

  private ColumnPredicate parsePredicate(LineScanner line) {
    int column = parseColumn(line);
    if (line.acceptToken(Kind.EQUALS)) {
      return ColumnPredicate.ofEquality(column, parseValue(line));
    }
    if (line.acceptToken(Kind.NOT_EQUALS)) {
      return new ColumnPredicate(column, Operator.NOT_IN, List.of(parseValue(line)));
    }
    if (line.acceptKeyword("in")) {
      return new ColumnPredicate(column, Operator.IN, parseValueList(line));
    }
    if (line.acceptKeyword("not")) {
      line.expectKeyword("in");
      return new ColumnPredicate(column, Operator.NOT_IN, parseValueList(line));
    }
    if (line.acceptKeyword("is")) {
      Operator operator = line.acceptKeyword("not") ? Operator.NOT_IN : Operator.IS_NULL;
      line.expectKeyword("null");
      return new ColumnPredicate(column, operator, List.of());
    }
    throw line.createSyntaxError(line.peekToken(0), "\"=\", \"!=\", \"in\", \"not in\" or \"is\"");
  }

  private static List<Value> parseValueList(LineScanner line) {
    line.expectToken(Kind.LEFT_PARENTHESIS, "\"(\"");
    List<Value> values = new ArrayList<>();
    do {
      values.add(parseValue(line));
    } while (line.acceptToken(Kind.COMMA));
    line.expectToken(Kind.RIGHT_PARENTHESIS, "\",\" or \")\"");
    return values;
  }

  private Condition parseCondition(LineScanner line) {
    int column = parseColumn(line);
    line.expectToken(Kind.EQUALS, "\"=\"");
    return new Condition(column, parseValue(line));
  }

  private static Value parseValue(LineScanner line) {
    Token token = line.readToken();
    boolean isNumber = token.kind() == Kind.WORD && NUMBER.matcher(token.text()).matches();
    if (token.kind() != Kind.STRING && !isNumber) {
      throw line.createSyntaxError(token, "a value in single quotes");
    }
    return Value.of(token.text());
  }

  private static FdRepairException createColumnError(LineScanner line, Token name, String cause) {
    return line.createError(
        name.offset(), "column " + LineScanner.describeToken(name) + " " + cause);
  }
}
