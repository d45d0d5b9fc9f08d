package dev.fdrepair.repair;

import static dev.fdrepair.repair.RepairPolicy.GUARDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.ValueCount;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InferenceTest {
  @Test
  void wrongKeyIsRecoveredFromItsDependents() {
    Map<String, Rewrite> rewrites =
        createCustomers("", "C3 name7 born7 mail7 city7").repairRows(GUARDED);
    assertThat(rewrites).containsOnlyKeys("0 customer=C7 key_recovery");
    assertThat(rewrites.values())
        .singleElement()
        .satisfies(rewrite -> {
          assertThat(rewrite.explanation().cellCount()).isEqualTo(6);
          assertThat(rewrite.explanation().topValues())
              .containsExactly(
                  new ValueCount(Value.of("name3"), 5), new ValueCount(Value.of("name7"), 1));
        });
  }

  @Test
  void wrongKeyWithoutAMatchBecomesNull() {
    var table =
        new TextTable("customer a b c d e f g h", "customer -> a, b, c, d, e, f, g, h")
            .addRows("C3" + " unrelated".repeat(8))
            .addRows(5, _ -> "C3" + " value".repeat(8));
    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("0 customer=- detach");
  }

  @Test
  void addressOfAnotherPhoneIsRewrittenAndThePhoneStays() {
    var table =
        new TextTable("phone street zip", "phone -> street, zip")
            .addRows("555 Oak 20002")
            .addRows(2, _ -> "555 Elm 10001")
            .addRows(3, _ -> "777 Oak 20002");
    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("0 street=Elm vote", "0 zip=10001 vote");
  }

  @Test
  void partOfACompositeKeyIsRecovered() {
    var table =
        new TextTable("zip status a b c", "zip, status -> a, b, c")
            .addRows("Z0 married 10 10 10")
            .addRows(
                600, i -> "Z" + i / 6 + (i % 2 == 0 ? " single 10 10 10" : " married 25 25 25"));
    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("0 status=single key_recovery");
  }

  @Test
  void protectedKeyIsNotRecovered() {
    assertThat(
            createCustomers("protect customer", "C3 name7 born7 mail7 city7").repairRows(GUARDED))
        .containsOnlyKeys(
            "0 name=name3 vote", "0 born=born3 vote", "0 mail=mail3 vote", "0 city=city3 vote");
  }

  @Test
  void copiedBlockIsRestoredWithItsConsequences() {
    var table =
        createAddresses("", "555 20002 Rome Lazio", "555 10001 Oslo Viken", "555 10001 Oslo Viken");
    assertThat(table.repairRows(GUARDED))
        .containsOnlyKeys("0 zip=10001 vote", "0 city=Oslo vote", "0 region=Viken vote");
  }

  @Test
  void blockThatTwoGroupsContradictIsRestoredWithItsConsequences() {
    var table =
        new TextTable(
                "phone home zip city region", "phone -> zip", "home -> zip", "zip -> city, region")
            .addRows("555 H 20002 Rome Viken", "555 H 10001 Oslo Viken")
            .addRows(20, i -> "1" + i + " A" + i + " 10001 Oslo Viken")
            .addRows(20, i -> "2" + i + " B" + i + " 20002 Rome Lazio");

    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("0 zip=10001 vote", "0 city=Oslo vote");
  }

  @Test
  void detachedCellsHaveClassIdsOfTheirOwn() {
    var table =
        new TextTable("customer a b c d e f g h", "customer -> a, b, c, d, e, f, g, h")
            .addRows(2, _ -> "C3" + " unrelated".repeat(8))
            .addRows(5, _ -> "C3" + " value".repeat(8));

    Map<String, Rewrite> rewrites = table.repairRows(GUARDED);

    assertThat(rewrites).containsOnlyKeys("0 customer=- detach", "1 customer=- detach");
    assertThat(rewrites.values()).map(Rewrite::classId).doesNotHaveDuplicates();
  }

  @Test
  void ignoredMajorityYieldsToARealValue() {
    assertThat(createPhones("C 5550000", "C 0000000", "C 0000000", "C 0000000").repairRows(GUARDED))
        .containsOnlyKeys("1 phone=5550000 vote", "2 phone=5550000 vote", "3 phone=5550000 vote");
  }

  @Test
  void rowWithManyErrorsOverturnsNoMajority() {
    var table =
        new TextTable(
            joinColumnPairs(pair -> "key%d value%d".formatted(pair, pair)),
            joinColumnPairs(pair -> "key%d -> value%d\n".formatted(pair, pair)));
    var random = new SplittableRandom(1);
    table.addRows(
        2_000,
        row ->
            joinColumnPairs(_ -> {
              int key = random.nextInt(20);
              return "k%d v%d".formatted(key, row == 0 ? (key + 1) % 20 : key);
            }));

    assertThat(table.repairRows(GUARDED).keySet())
        .isNotEmpty()
        .allMatch(text -> text.startsWith("0 "));
  }

  private static String joinColumnPairs(IntFunction<String> formatter) {
    return IntStream.range(0, 12).mapToObj(formatter).collect(Collectors.joining(" "));
  }

  @Test
  void ignoredValueLosesATie() {
    assertThat(createPhones("C 5550000", "C 0000000", "D 0000000", "D 5550001").repairRows(GUARDED))
        .containsOnlyKeys("1 phone=5550000 vote", "2 phone=5550001 vote");
  }

  @Test
  void placeholderIsRemovedFromItsMostFrequentRowsAndFillsNoGap() {
    var table =
        new TextTable("customer phone street", "customer -> phone", "phone -> street")
            .addRows("C - home", "C 000 home", "C 000 home")
            .addRows(30, i -> "P" + i + " 000 street" + i)
            .addRows(400, i -> "C" + i / 2 + " " + i / 2 + " road" + i / 2);

    assertThat(table.repairRows(GUARDED).keySet())
        .hasSize(32)
        .allMatch(text -> text.endsWith("phone=- placeholder"));
  }

  @Test
  void repeatedErrorLosesAlthoughItHoldsTheMajority() {
    var table =
        createAddresses("", "555 10001 Oslo Viken", "555 20002 Oslo Viken", "555 20002 Oslo Viken");
    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("1 zip=10001 vote", "2 zip=10001 vote");
  }

  @Test
  void clientEditWinsAgainstTheEvidence() {
    var table =
        createAddresses("prefer edits for zip", "555 10001 Oslo Viken", "555 10001 Oslo Viken")
            .addEditedRow("555 20002 Oslo Viken");
    assertThat(table.repairRows(GUARDED).keySet())
        .filteredOn(text -> text.contains("zip="))
        .containsExactly("0 zip=20002 vote", "1 zip=20002 vote");
  }

  @Test
  void repeatedTypoYieldsToAWellFormedMinority() {
    var table =
        new TextTable("policy tier", "policy -> tier")
            .addRows("P silver", "P silvqr", "P silvqr")
            .addRows(5000, i -> "P" + i + (i % 2 == 0 ? " silver" : " gold"));
    assertThat(table.repairRows(GUARDED))
        .containsOnlyKeys("1 tier=silver vote", "2 tier=silver vote");
  }

  @ParameterizedTest
  @CsvSource({"platinum, 0 tier=platinum vote", "silvqr, 1 tier=silver vote"})
  void trustedRowIsNotContestedUnlessItHasATypo(String trustedTier, String expectedRewrite) {
    var table =
        new TextTable("policy tier feed", "policy -> tier", "trust feed = 'F7' weight 2")
            .addRows("P silver F1", "P " + trustedTier + " F7")
            .addRows(5000, i -> "P" + i + " silver F1");
    assertThat(table.repairRows(GUARDED)).containsOnlyKeys(expectedRewrite);
  }

  @Test
  void placeholderBecomesNullAndIsReported() {
    var table =
        new TextTable("phone street", "phone -> street")
            .addRows(300, i -> "000 street" + i)
            .addRows(4000, i -> i / 2 + " road" + i / 2);
    assertThat(table.repairRows(GUARDED).keySet())
        .hasSize(300)
        .allMatch(text -> text.endsWith("phone=- placeholder"));
    assertThat(table.runPass(GUARDED, 0.1))
        .allSatisfy(result -> {
          assertThat(result.placeholders()).containsExactly(new Condition(1, Value.of("000")));
          assertThat(result.limitBreaches()).isEmpty();
        });
  }

  @Test
  void strayValuesAmongNullsDoNotMakeAPlaceholder() {
    var table =
        new TextTable("zip closed", "zip -> closed")
            .addRows(10, i -> "10001 day" + i)
            .addRows(500, _ -> "10001 -");
    assertThat(table.repairRows(GUARDED).keySet())
        .hasSize(10)
        .allMatch(text -> text.endsWith("closed=- vote"));
  }

  @Test
  void keysOfAFalseRuleAreNotPlaceholders() {
    var table =
        new TextTable("state city", "state -> city")
            .addRows(1000, i -> "S" + i % 5 + " C" + i % 100);
    RepairResult result = table.runPass(GUARDED, 0.1).getFirst();
    assertThat(result.placeholders()).isEmpty();
    assertThat(result.limitBreaches()).singleElement().asString().contains("state -> city");
  }

  @Test
  void accurateSourcesOutvoteMoreInaccurateOnes() {
    assertThat(createFlights("").repairRows(GUARDED))
        .containsKeys("1 time=early vote", "2 time=early vote");
  }

  @Test
  void weightedVoteLeavesAProtectedColumn() {
    assertThat(createFlights("protect time").repairRows(GUARDED).keySet())
        .isNotEmpty()
        .allMatch(text -> text.endsWith("flight=- detach"));
  }

  private static TextTable createCustomers(String directive, String firstRow) {
    return new TextTable(
            "customer name born mail city", "customer -> name, born, mail, city", directive)
        .addRows(firstRow)
        .addRows(50, i -> "C# name# born# mail# city#".replace("#", Integer.toString(i / 5)));
  }

  private static TextTable createAddresses(String directive, String... firstRows) {
    return new TextTable("phone zip city region", "phone -> zip", "zip -> city, region", directive)
        .addRows(firstRows)
        .addRows(20, i -> "1" + i + " 10001 Oslo Viken")
        .addRows(20, i -> "2" + i + " 20002 Rome Lazio");
  }

  private static TextTable createPhones(String... firstRows) {
    return new TextTable("customer phone", "customer -> phone", "ignore phone = '0000000'")
        .addRows(firstRows)
        .addRows(400, i -> "C" + i / 2 + (i < 40 ? " 0000000" : " " + (5_549_900 + i / 2)));
  }

  /** Sources S0 and S1 always agree, and S2 and S3 are always wrong. */
  private static TextTable createFlights(String directive) {
    return new TextTable("source flight time", "flight -> time", directive)
        .addRows("S0 X early", "S2 X late", "S3 X late")
        .addRows(
            800, i -> "S" + i % 4 + " F" + i / 4 + (i % 4 < 2 ? " true" + i / 4 : " false" + i));
  }
}
