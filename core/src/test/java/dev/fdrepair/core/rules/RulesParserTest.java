package dev.fdrepair.core.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet.PreferEdits;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.Trust;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RulesParserTest {
  private static final Schema SCHEMA =
      Schema.of(
          List.of("id", "phone", "street", "Zip Code", "feed", "trust", "Tier", "TIER", "a\"b"),
          List.of("id"),
          List.of());

  private static final String ALL_STATEMENTS =
      """
      # A comment, then a blank line.

      phone -> street, "Zip Code"
      street, phone->"a""b" where trust = 7 and feed = 'it''s #1'  # a comment
      ignore phone = '000'
      protect feed, id
      trust feed = 'F07' weight 3
      prefer latest trust for street
      prefer edits for phone, "Zip Code"
      """;

  private static final String ALL_CLAUSES =
      """
      phone~>street from addresses where feed!='a' and feed NOT IN('c', 'b') and id is not null
      phone -> feed where street is null and trust in (1, 2, 3) and trust <> 2
      prefer majority for feed
      """;

  @ParameterizedTest
  @ValueSource(strings = {"debit<>credit", "from~>to", "in(usd)", "valid!"})
  void parsesTheUnquotedNamesThatTheFirstReleaseStored(String name) {
    Schema schema = Schema.of(List.of("id", "zip", name), List.of("id"), List.of());
    String text = "zip -> NAME\nignore NAME='x'\n";

    assertThat(RulesParser.parseRules("rules", text.replace("NAME", name), schema))
        .isEqualTo(RulesParser.parseRules("rules", text.replace("NAME", '"' + name + '"'), schema));
  }

  @Test
  void parsesEveryClauseIntoItsCanonicalForm() {
    assertThat(RulesFormatter.formatStatements(parseText(ALL_CLAUSES), SCHEMA))
        .containsExactly(
            "phone ~> street from addresses where id is not null and feed not in ('a', 'b', 'c')",
            "phone -> feed where street is null and trust in ('1', '3')",
            "prefer majority for feed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "= 1|1",
        "!= 1|2 3",
        "in (1, 3)|1 3",
        "not in (1, 3)|2",
        "is null|null",
        "is not null|1 2 3"
      })
  void nullSatisfiesOnlyIsNull(String comparison, String expectedCells) {
    ColumnPredicate predicate =
        parseText("phone -> street where feed " + comparison)
            .rules()
            .getFirst()
            .conditions()
            .getFirst();
    assertThat(
            Stream.of("1", "2", "3", null)
                .filter(cell -> predicate.matchesCell(Value.ofNullable(cell)))
                .collect(joining(" ")))
        .isEqualTo(expectedCells);
  }

  @Test
  void nameWithParenthesesNeedsNoQuotes() {
    Schema schema = Schema.of(List.of("id", "margin(usd)"), List.of("id"), List.of());
    assertThat(RulesParser.parseRules("f", "id -> margin(usd)", schema).rules()).hasSize(1);
  }

  @Test
  void refusesOneRuleWithBothArrows() {
    assertThatThrownBy(() -> parseText("phone -> street\nphone ~> street"))
        .hasMessageContaining("already has this rule with another arrow");
  }

  @Test
  void parsesEveryStatement() {
    List<ColumnPredicate> conditions =
        List.of(
            ColumnPredicate.ofEquality(4, Value.of("it's #1")),
            ColumnPredicate.ofEquality(5, Value.of("7")));
    assertThat(parseText(ALL_STATEMENTS))
        .isEqualTo(
            new RuleSet(
                List.of(
                    new Rule(0, List.of(1), 2, List.of(), "phone -> street"),
                    new Rule(1, List.of(1), 3, List.of(), "phone -> \"Zip Code\""),
                    new Rule(
                        2,
                        List.of(1, 2),
                        8,
                        conditions,
                        "phone, street -> \"a\"\"b\" where feed = 'it''s #1' and trust = '7'")),
                List.of(new Condition(1, Value.of("000"))),
                List.of(0, 4),
                List.of(new Trust(new Condition(4, Value.of("F07")), 3)),
                List.of(new PreferLatest(2, 5), new PreferEdits(1), new PreferEdits(3))));
  }

  @Test
  void acceptsByteOrderMarkCrlfAndOtherLetterCase() {
    assertThat(parseText("\uFEFFPHONE -> \"zip code\"\r\nProtect\u00A0Feed\r\n"))
        .isEqualTo(parseText("phone -> \"Zip Code\"\nprotect feed"));
  }

  @Test
  void keywordIsAlsoAColumnName() {
    assertThat(parseText("trust -> TIER\ntrust, feed -> Tier").rules())
        .extracting(Rule::text)
        .containsExactly("trust -> TIER", "feed, trust -> Tier");
  }

  @Test
  void repeatedRuleCountsOnce() {
    assertThat(parseText("phone, feed -> street\nfeed, phone -> street, street").rules())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          phone -> stret                     | 2:10: unknown column "stret"; the nearest name is street
          zip_code -> street                 | 2:1: unknown column "zip_code"; the nearest name is "Zip Code"
          phone -> tier                      | 2:10: column "tier" is ambiguous
          phone street                       | 2:7: expected ",", "->" or "~>", found "street"
          phone ->                           | 2:9: expected a column name, found the end of the line
          phone -> street -> feed            | 2:17: expected the end of the line
          phone -> street, phone             | 2:18: column "phone" is on both sides
          phone -> "street                   | 2:10: the opening " has no closing "
          ignore phone = NULL                | 2:16: expected a value in single quotes
          trust feed = 'F' weight 0          | 2:25: expected an integer weight
          prefer oldest id for street        | 2:8: expected "latest", "edits" or "majority"
          prefer latest id for feed          | 2:22: column "feed" already has a different preference
          id -> feed where id = 1 and id = 2 | 2:29: column "id" has conditions that contradict each other
          id -> feed where id is null        | 2:18: column "id" is in the determinant
          id -> feed where phone in ()       | 2:28: expected a value in single quotes, found ")"
          id -> feed where phone < 3         | 2:24: expected "=", "!=", "in", "not in" or "is"
          id -> feed from                    | 2:16: expected a table name
          """)
  void errorNamesFileLineColumnAndCause(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseText("prefer edits for feed\n" + line))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_RULES)
        .hasMessageStartingWith("rules.fd:" + expectedMessage);
  }

  @Test
  void refusesInputBeyondItsLimits() {
    List<String> names =
        IntStream.range(0, RulesParser.MAX_RULE_COUNT + 2).mapToObj(i -> "c" + i).toList();
    Schema schema = Schema.of(names, List.of("c0"), List.of());
    String otherNames = String.join(",", names.subList(1, names.size()));
    assertThatThrownBy(() -> RulesParser.parseRules("f", "c0 -> " + otherNames, schema))
        .hasMessageContaining("more than 2000 rules");
    assertThatThrownBy(() -> RulesParser.parseRules("f", otherNames + " -> c0", schema))
        .hasMessageContaining("more than 32 columns");
    assertThatThrownBy(() -> parseText(" ".repeat(RulesParser.MAX_TEXT_LENGTH + 1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void mutatedFileIsRefusedWithALocationOrSurvivesFormatting() {
    var random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
    int acceptedCount = 0;
    for (int trial = 0; trial < 40_000; trial++) {
      String text = mutateText(trial % 2 == 0 ? ALL_STATEMENTS : ALL_CLAUSES, random);
      RuleSet ruleSet;
      try {
        ruleSet = parseText(text);
      } catch (FdRepairException refusal) {
        assertThat(refusal).as(text).hasMessageMatching("rules\\.fd:\\d+:\\d+: .+");
        continue;
      }
      assertThat(parseText(String.join("\n", RulesFormatter.formatStatements(ruleSet, SCHEMA))))
          .as(text)
          .isEqualTo(ruleSet);
      acceptedCount++;
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  private static String mutateText(String original, SplittableRandom random) {
    var text = new StringBuilder(original);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int target = random.nextInt(text.length());
      int source = random.nextInt(original.length() - 8);
      String replacement =
          random.nextInt(8) == 0
              ? Character.toString(random.nextInt(0x400))
              : original.substring(source, source + random.nextInt(8));
      text.replace(target, target + random.nextInt(8), replacement);
    }
    return text.toString();
  }

  @Test
  void ruleTextAbbreviatesALongClauseButStaysDistinct() {
    Schema schema = Schema.of(List.of("id", "a", "b"), List.of("id"), List.of());
    List<String> lines =
        Stream.of("x", "y")
            .map(end -> "a -> b where id = '" + "v".repeat(100_000) + end + "'")
            .toList();

    RuleSet rules = RulesParser.parseRules("rules", String.join("\n", lines), schema);

    assertThat(rules.rules())
        .extracting(Rule::text)
        .doesNotHaveDuplicates()
        .allSatisfy(text -> assertThat(text.length()).isLessThan(1_100));
    assertThat(RulesFormatter.formatStatements(rules, schema)).isEqualTo(lines);
  }

  private static RuleSet parseText(String text) {
    return RulesParser.parseRules("rules.fd", text, SCHEMA);
  }
}
