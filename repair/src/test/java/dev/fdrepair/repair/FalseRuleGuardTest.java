package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.check.FalseRuleGuard;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Unless a test says otherwise, a table has 200 groups of 6 rows, and every tenth has two values.
 */
class FalseRuleGuardTest {
  private static final int GROUP_SIZE = 6;
  private static final int ROW_COUNT = 200 * GROUP_SIZE;
  private static final String RULE = "zip -> city";

  @Test
  void suspectsARuleWhoseSecondValuesIndependentRowsConfirm() {
    List<String> messages =
        createAddresses(RULE)
            .runJob(context ->
                RepairPass.runFullPass(
                    context,
                    new RepairOptions(RepairPolicy.GUARDED, 0.1, 1).withGuardedRules(List.of(0))))
            .getFirst()
            .suspectedRules();

    assertThat(messages)
        .singleElement()
        .asString()
        .startsWith("rule \"zip -> city\" looks false: in about 20 of its 200 groups")
        .containsPattern("for 'Z\\d*0', city is '\\w+' in 4 rows and '\\w+' in 2")
        .contains("`zip ~> city`");
  }

  @Test
  void anIncrementalPassReachesTheVerdictOfAFullOne() {
    TextTable table = createAddresses(RULE);
    table.setWorkerCount(1);
    var touchedRows = new BitSet();
    IntStream.range(0, ROW_COUNT).filter(FalseRuleGuardTest::isSecond).forEach(touchedRows::set);
    RepairOptions options =
        new RepairOptions(RepairPolicy.MERGE, 0.1, 1).withGuardedRules(List.of(0));

    List<RepairResult> results =
        table.runJob(
            context -> RepairPass.runIncrementalPass(context, options, (_, _) -> touchedRows));

    assertThat(results.getFirst().suspectedRules()).hasSize(1).isEqualTo(findSuspectedRules(table));
  }

  @Test
  void findsTheRowsOfACompositeKeyUnderACondition() {
    var table =
        new TextTable("area zip city kind", "area, zip -> city where kind = 'home'")
            .addRows(
                ROW_COUNT, row -> "A%d Z%d %s home".formatted(row / 6 % 7, row / 42, getCity(row)))
            .addRows(ROW_COUNT, row -> "A%d Z%d Any work".formatted(row / 6 % 7, row / 42));

    assertThat(findSuspectedRules(table)).singleElement().asString().contains("20 of its 200");
  }

  @Test
  void skipsARuleThatATimestampDecides() {
    assertThat(findSuspectedRules(createAddresses(RULE, "prefer latest street for city")))
        .isEmpty();
  }

  @Test
  void needsAMinimumSample() {
    var table =
        new TextTable("zip city", RULE).addRows(40 * GROUP_SIZE, row -> getZip(row) + getCity(row));

    assertThat(findSuspectedRules(table)).isEmpty();
    table.addRows(GROUP_SIZE, row -> "Z40 " + getCity(40 * GROUP_SIZE + row));
    assertThat(findSuspectedRules(table)).hasSize(1);
  }

  @Test
  void groupsThatAreTooSmallForASecondValueDoNotDiluteTheShare() {
    TextTable table =
        createAddresses(RULE)
            .addRows(20_000, row -> "P" + row / 2 + " " + createName(row / 2) + " S");

    assertThat(findSuspectedRules(table)).hasSize(1);
  }

  /** Of 400 groups, 6 are 1.5%. That exceeds the tolerated 1%, but may be chance. */
  @ParameterizedTest
  @CsvSource({"6, 0", "9, 0", "10, 1"})
  void theShareMustBeSignificant(int bimodalGroupCount, int expectedRuleCount) {
    var table =
        new TextTable("zip city", RULE)
            .addRows(
                400 * GROUP_SIZE,
                row ->
                    getZip(row)
                        + (row / GROUP_SIZE / 10 < bimodalGroupCount
                            ? getCity(row)
                            : createName(row / GROUP_SIZE)));

    assertThat(findSuspectedRules(table)).hasSize(expectedRuleCount);
  }

  @Test
  void suspectsARuleUnderWhichNoTwoRowsOfManyGroupsAgree() {
    var table =
        new TextTable("phone name", "phone -> name")
            .addRows(600, row -> "P" + row / 3 + " " + createName(row < 90 ? row : ~(row / 3)));

    assertThat(findSuspectedRules(table))
        .singleElement()
        .asString()
        .contains("30 of its 200 groups", "each of three or more rows has a different value")
        .containsPattern("for 'P\\d+', name has 3 values, such as '\\w+' and '\\w+'");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void independentErrorsUpToTheRewriteLimitDoNotCount(int groupSize) {
    var random = new SplittableRandom(groupSize);
    var table =
        new TextTable("zip city", RULE)
            .addRows(
                20_000,
                row -> {
                  int city = random.nextDouble() < 0.09 ? ~random.nextInt(500) : row / groupSize;
                  return "Z" + row / groupSize + " " + createName(city);
                });

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @Test
  void placeholderKeysDoNotCount() {
    var table =
        new TextTable("phone name", "phone -> name")
            .addRows(2000, row -> "P" + (row < 200 ? row / 20 : row) + " " + createName(row));

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  /** Each group has a row from each of 12 reporters. Four of them hold the second value. */
  @ParameterizedTest
  @CsvSource({"site, true, 0", "site, false, 1", "20, true, 1"})
  void sourcesThatCopyEachOtherDoNotCount(
      String reporterPrefix, boolean copiesOthers, int expectedRuleCount) {
    var table = new TextTable("flight time reporter", "flight -> time");
    var random = new Random(1);
    for (int flight = 0; flight < 60; flight++) {
      var reporters = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
      if (copiesOthers) {
        Collections.rotate(reporters, 4 * random.nextInt(3));
      } else {
        Collections.shuffle(reporters, random);
      }
      for (int i = 0; i < reporters.size(); i++) {
        String time = createName(i < 4 ? ~flight : flight);
        table.addRows("F" + flight + " " + time + " " + reporterPrefix + reporters.get(i));
      }
    }

    assertThat(findSuspectedRules(table)).hasSize(expectedRuleCount);
  }

  @Test
  void tiesBetweenTwoRowsDoNotCount() {
    var table =
        new TextTable("zip city", RULE).addRows(2000, row -> "Z" + row / 2 + " " + createName(row));

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource
  void variantsOfTheFirstValueDoNotCount(UnaryOperator<String> variant) {
    var table =
        new TextTable("zip city", RULE)
            .addRows(
                ROW_COUNT,
                row -> {
                  String city = createName(row / GROUP_SIZE);
                  return getZip(row) + (isSecond(row) ? variant.apply(city) : city);
                });

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  static List<UnaryOperator<String>> variantsOfTheFirstValueDoNotCount() {
    return List.of(
        city -> city.toUpperCase(Locale.ROOT),
        city -> city.substring(0, 4),
        city -> "x" + city.substring(1),
        _ -> "-",
        _ -> "pending");
  }

  /** The smaller table has few groups of mistyped keys; in the larger they outnumber the others. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000})
  void groupsOfMistypedKeysNeitherCountNorHideAFalseRule(int rowCount) {
    var random = new SplittableRandom(rowCount);
    var table =
        new TextTable("area zone carrier", "area -> zone", "area -> carrier")
            .addRows(
                rowCount,
                _ -> {
                  int area = random.nextInt(40);
                  boolean isException = area < 15 && random.nextDouble() < 0.3;
                  String key =
                      random.nextDouble() < 0.03
                          ? "X" + (area / 2 * 25 + random.nextInt(25))
                          : "A" + area;
                  return key
                      + " "
                      + createName(area)
                      + " "
                      + createName(isException ? ~area : area);
                });

    assertThat(findSuspectedRules(table)).singleElement().asString().contains("area -> carrier");
  }

  @Test
  void rowsOfOneEntityCountOnce() {
    var table =
        new TextTable("zip city customer", RULE, "customer -> zip")
            .addRows(ROW_COUNT, row -> getZip(row) + getCity(row) + " C" + row / 2);

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @Test
  void anEquivalentKeyDoesNotMakeAGroupOneEntity() {
    var table =
        new TextTable("zip city route", RULE, "route -> zip", "zip -> route")
            .addRows(ROW_COUNT, row -> getZip(row) + getCity(row) + " R" + row / GROUP_SIZE);

    assertThat(findSuspectedRules(table)).hasSize(1);
  }

  @Test
  void twoRecordsThatShareAKeyDoNotCount() {
    var table =
        new TextTable("account name phone iban", "account -> name, phone, iban")
            .addRows(ROW_COUNT, row -> getZip(row) + "%1$s p%1$s i%1$s".formatted(getCity(row)));

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @Test
  void theConventionOfOneSourceDoesNotCount() {
    var table =
        new TextTable("zip city feed", RULE)
            .addRows(
                ROW_COUNT,
                row -> getZip(row) + getCity(row) + (isSecond(row) ? " broker" : " F" + row % 5));

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @Test
  void disagreementsOfTwoSystemsDoNotCount() {
    var table =
        new TextTable("zip city system", RULE)
            .addRows(
                ROW_COUNT,
                row -> getZip(row) + getCity(row) + (row % GROUP_SIZE < 2 ? " gate" : " office"));

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @Test
  void anAttributeOfTheDependentIsNoSource() {
    var table =
        new TextTable("zip city zone", RULE)
            .addRows(
                ROW_COUNT,
                row -> {
                  String zone = isSecond(row) && row / GROUP_SIZE % 20 == 0 ? " west" : " east";
                  return getZip(row) + getCity(row) + zone;
                });

    assertThat(findSuspectedRules(table)).singleElement().asString().contains("20 of its 200");
  }

  @Test
  void aChangeThatReachedOnlySomeRowsDoesNotCount() {
    TextTable table = createAddresses(RULE);
    table.setWorkerCount(1);

    List<List<String>> messages =
        table.runJob(context -> {
          RowBatch batch =
              ((HeapRowBatch) context.batches().getFirst())
                  .withHistories(FalseRuleGuardTest::createChangeHistory);
          return runGuard(context.withTable(context.rules(), List.of(batch)));
        });

    assertThat(messages.getFirst()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 50})
  void independentErrorsInAColumnOfTwoValuesDoNotCount(int groupSize) {
    var random = new SplittableRandom(groupSize);
    var table =
        new TextTable("customer status", "customer -> status")
            .addRows(
                20_000,
                row -> {
                  boolean isOpen = (row / groupSize % 5 > 0) != (random.nextDouble() < 0.05);
                  return "C" + row / groupSize + (isOpen ? " open" : " closed");
                });

    assertThat(findSuspectedRules(table)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void verdictDependsOnSharesAndNotOnTheSizeOrTheWorkerCount(long seed) {
    var random = new SplittableRandom(seed);
    boolean isFalse = seed % 2 == 0;
    double exceptionShare = isFalse ? random.nextDouble(0.1, 0.3) : random.nextDouble(0.004);
    double errorRate = random.nextDouble(0.05);
    int groupCount = random.nextInt(400, 600);
    int maxGroupSize = random.nextInt(8, 16);
    // The table grows tenfold by further groups, and by further rows in each group.
    for (int[] factors : new int[][] {{1, 1}, {10, 1}, {1, 10}}) {
      TextTable table =
          createRandomTable(
              random,
              factors[0] * groupCount,
              factors[1] * maxGroupSize,
              exceptionShare,
              errorRate);
      table.setWorkerCount(1);
      List<String> messages = findSuspectedRules(table);
      assertThat(messages).hasSize(isFalse ? 1 : 0);
      table.setWorkerCount(random.nextInt(2, 8));
      assertThat(findSuspectedRules(table)).isEqualTo(messages);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  /** An error is the city of another group. An exception is a second city in 40% of a group. */
  private static TextTable createRandomTable(
      SplittableRandom random,
      int groupCount,
      int maxGroupSize,
      double exceptionShare,
      double errorRate) {
    var table = new TextTable("zip city street", RULE);
    for (int group = 0; group < groupCount; group++) {
      boolean hasException = random.nextDouble() < exceptionShare;
      for (int count = random.nextInt(1, maxGroupSize + 1); count > 0; count--) {
        int city = hasException && random.nextDouble() < 0.4 ? ~group : group;
        city = random.nextDouble() < errorRate ? random.nextInt(groupCount) : city;
        table.addRows("Z" + group + " " + createName(city) + " S" + random.nextInt(10_000));
      }
    }
    return table;
  }

  private static TextTable createAddresses(String... ruleLines) {
    return new TextTable("zip city street", ruleLines)
        .addRows(ROW_COUNT, row -> getZip(row) + getCity(row) + " " + row);
  }

  private static RowHistory createChangeHistory(int row) {
    var change =
        new CellChange(
            CellOrigin.LOAD, 1, Value.of(createName(row / GROUP_SIZE)), Value.of(getCity(row)));
    return isSecond(row) ? RowHistory.LOADED.withChange(2, change) : RowHistory.LOADED;
  }

  private static boolean isSecond(int row) {
    return row / GROUP_SIZE % 10 == 0 && row % GROUP_SIZE < 2;
  }

  /** Returns the cell and its separator. */
  private static String getZip(int row) {
    return "Z" + row / GROUP_SIZE + " ";
  }

  private static String getCity(int row) {
    return createName(isSecond(row) ? ~(row / GROUP_SIZE) : row / GROUP_SIZE);
  }

  private static String createName(int number) {
    return "c" + Long.toUnsignedString(Hashes.mixBits(number + 0x5EEDL), Character.MAX_RADIX);
  }

  private static List<String> findSuspectedRules(TextTable table) {
    List<List<String>> messagesByWorker = table.runJob(FalseRuleGuardTest::runGuard);
    assertThat(messagesByWorker).containsOnly(messagesByWorker.getFirst());
    return messagesByWorker.getFirst();
  }

  private static List<String> runGuard(WorkerContext context) {
    List<Rule> rules = context.rules().rules();
    var table = new WorkingTable(context.schema(), context.rules(), context.batches());
    GroupCounter counter = context.createCounter(table, CountOptions.createDefault(1));
    return new FalseRuleGuard(context, table, counter)
        .findSuspectedRules(
            rules.stream().map(Rule::index).toList(),
            counter.findViolations(
                rules.stream().map(Rule::dependent).distinct().toList(), RowSelection.MINORITY));
  }
}
