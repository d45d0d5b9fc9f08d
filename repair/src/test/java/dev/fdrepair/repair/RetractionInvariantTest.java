package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.RandomCatalog.LabelKind;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.PatchRewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass's copies of a value are no evidence for it once its source has replaced it. */
class RetractionInvariantTest {
  /** The rows of the feed, and those of other sources. */
  private static final int[][] ROW_COUNTS = {{3, 1}, {1, 1}, {2, 2}, {9, 4}, {40, 1}, {1, 2}};

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void feedThatResendsItsCorrectValuesKeepsThem(long seed, LabelKind kind) {
    RandomCatalog catalog = createCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<Integer, String> wrongLabels = new HashMap<>();
    Map<Integer, String> correctLabels = new HashMap<>();
    for (int[] counts : ROW_COUNTS) {
      String label = catalog.drawLabel();
      String wrongLabel = catalog.drawNewLabel();
      for (int row : addItem(catalog, counts[0], label, counts[1], label)) {
        wrongLabels.put(row, wrongLabel);
        correctLabels.put(row, label);
      }
    }
    catalog.table.runPass();
    List<String> expectedRows = catalog.table.getRows();
    catalog.table.loadCells("label", wrongLabels);
    catalog.table.runPass();
    assertThat(catalog.table.getRows()).isNotEqualTo(expectedRows);
    catalog.table.runPass();

    catalog.table.loadCells("label", correctLabels);
    catalog.table.runPass();

    assertThat(catalog.table.getRows()).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void changeOfAValueThatFilledGapsReplacesItsCopies(long seed, LabelKind kind) {
    RandomCatalog catalog = createCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<Integer, String> newLabels = new HashMap<>();
    Map<List<Integer>, String> expectedLabels = new HashMap<>();
    for (int[] counts : ROW_COUNTS) {
      String oldLabel = catalog.drawNewLabel();
      String label = catalog.drawLabel();
      List<Integer> rows = addItem(catalog, counts[0], oldLabel, counts[1], "-");
      rows.forEach(row -> newLabels.put(row, label));
      expectedLabels.put(listRows(rows.getFirst(), counts[0] + counts[1]), label);
    }
    catalog.table.runPass();

    catalog.table.loadCells("label", newLabels);
    catalog.table.runPass();

    expectedLabels.forEach(
        (rows, label) -> assertThat(catalog.listLabels(rows)).containsOnly(label));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "prefer edits for street", "trust feed = 'PORTAL' weight 3"})
  void correctionReplacesCopiesThatAccumulatedOverSeveralPasses(String directive) {
    var table =
        new VersionedTable("feed customer street", "customer -> street")
            .addRows(900, row -> "F%d C%d %d-Oak-Street".formatted(row % 5, row / 3, row / 3))
            .addRows("F1 Ann 12-Mian-Street");
    for (int night = 0; night < 10; night++) {
      table.insertRow("PORTAL Ann -");
      table.runPass();
    }

    table.setRules("customer -> street", directive);
    table.loadCells("street", Map.of(900, "12-Main-Street"));
    table.runPass();

    assertThat(table.getRows().subList(900, 911)).allMatch(row -> row.endsWith("12-Main-Street"));
  }

  @Test
  void resentKeyRestoresTheCellsThatFollowedTheWrongOne() {
    IntFunction<String> zips = customer -> String.valueOf(10_000 + 7919 * (customer % 60) % 89_000);
    var table =
        new VersionedTable("feed customer zip city", "customer -> zip", "zip -> city")
            .addRows(
                2400,
                row ->
                    "%s C%d %s City%d"
                        .formatted(
                            row % 4 == 3 ? "PORTAL" : "F" + row / 4 % 7,
                            row / 4,
                            zips.apply(row / 4),
                            row / 4 % 60));
    table.runPass();
    List<String> expectedRows = table.getRows();
    List<Integer> feedRows = IntStream.range(0, 40).filter(row -> row % 4 != 3).boxed().toList();
    table.loadCells("zip", Maps.toMap(feedRows, row -> String.valueOf(31_000 + 4099 * (row / 4))));
    table.runPass();
    assertThat(table.getRow(3)).isNotEqualTo(expectedRows.get(3));

    table.loadCells("zip", Maps.toMap(feedRows, row -> zips.apply(row / 4)));
    table.runPass();

    assertThat(table.getRows()).isEqualTo(expectedRows);
  }

  @Test
  void copyStillOutlastsAGapAndALossyCopy() {
    var catalog = new RandomCatalog(1, LabelKind.TEXT);
    catalog.addBackground(false);
    String label = catalog.drawLabel();
    int firstRow = addItem(catalog, 1, label, 2, "-").getFirst();
    int secondRow = addItem(catalog, 1, label, 2, "-").getFirst();
    catalog.table.runPass();

    catalog.table.loadCells(
        "label", Map.of(firstRow, "-", secondRow, label.toUpperCase(Locale.ROOT)));
    catalog.table.runPass();

    assertThat(catalog.listLabels(listRows(firstRow, 6))).containsOnly(label);
  }

  @Test
  void oneOriginalAmongTheCopiesKeepsItsValue() {
    var catalog = new RandomCatalog(1, LabelKind.TEXT);
    catalog.addBackground(false);
    String label = catalog.drawLabel();
    int firstRow = addItem(catalog, 2, label, 4, "-").getFirst();
    catalog.table.runPass();

    catalog.table.loadCells("label", Map.of(firstRow, label.replaceFirst(".$", "x")));
    catalog.table.runPass();

    assertThat(catalog.listLabels(listRows(firstRow, 6))).containsOnly(label);
  }

  @Test
  void rewriteNamesTheOnlySourceOfItsNewValue() {
    var catalog = new RandomCatalog(1, LabelKind.TEXT);
    catalog.addBackground(false);
    Map<Integer, String> wrongLabels = new HashMap<>();
    for (int item = 0; item < 100; item++) {
      String label = catalog.drawLabel();
      String wrongLabel = catalog.drawNewLabel();
      addItem(catalog, 3, label, 1, label).forEach(row -> wrongLabels.put(row, wrongLabel));
    }
    catalog.table.runPass();
    catalog.table.loadCells("label", wrongLabels);

    List<List<Value>> originsByWorker =
        catalog.table.runJob(context -> {
          PatchRewrites rewrites =
              RepairPass.runFullPass(context, new RepairOptions(RepairPolicy.GUARDED, 1, 1))
                  .rewrites();
          return IntStream.range(0, rewrites.getCount())
              .mapToObj(index -> rewrites.getHeader(index).origin())
              .toList();
        });

    assertThat(Iterables.concat(originsByWorker)).hasSize(100).containsOnly(Value.of("S1"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void allWaysOfFindingCopiesMakeTheSameRewrites(long seed) {
    var catalog = new RandomCatalog(seed, LabelKind.TEXT);
    catalog.addBackground(true);
    var random = new SplittableRandom(seed);
    Map<Integer, String> newLabels = new HashMap<>();
    for (int item = 0; item < 150; item++) {
      String label = catalog.drawNewLabel();
      int originalCount = random.nextInt(1, 4);
      int firstRow = addItem(catalog, originalCount, label, random.nextInt(20), "-").getFirst();
      newLabels.put(firstRow, catalog.drawLabel());
    }
    catalog.table.runPass();
    catalog.table.loadCells("label", newLabels);
    var options = new RepairOptions(RepairPolicy.GUARDED, 1, 1);
    RepairOptions withWitnesses =
        options.withParameters(
            InferenceParameters.DEFAULT.withValue(Parameter.MIN_WITNESS_CELL_COUNT, 0));

    List<List<Rewrite>> expected = listRewrites(catalog.table, options);

    assertThat(Iterables.concat(expected))
        .anyMatch(rewrite -> newLabels.containsValue(String.valueOf(rewrite.newValue())))
        .anyMatch(rewrite -> !newLabels.containsValue(String.valueOf(rewrite.newValue())));
    assertThat(listRewrites(catalog.table, withWitnesses)).isEqualTo(expected);
    assertThat(listRewrites(catalog.table, withWitnesses.withClusterVersion(ClusterVersion.V8)))
        .isEqualTo(expected);
  }

  private static List<List<Rewrite>> listRewrites(VersionedTable table, RepairOptions options) {
    return table.runJob(
        context -> RepairPass.runFullPass(context, options).rewritesByBatch().getFirst());
  }

  /** Returns the rows of the feed, which precede those of the other sources. */
  private static List<Integer> addItem(
      RandomCatalog catalog, int feedRowCount, String feedLabel, int otherRowCount, String label) {
    List<String> labels = new ArrayList<>(Collections.nCopies(feedRowCount, feedLabel));
    labels.addAll(Collections.nCopies(otherRowCount, label));
    return catalog
        .addItem(labels, index -> index < feedRowCount ? 1 : 2 + index % 2)
        .subList(0, feedRowCount);
  }

  private static List<Integer> listRows(int firstRow, int rowCount) {
    return IntStream.range(firstRow, firstRow + rowCount).boxed().toList();
  }

  /** Half of the cases read witnesses first, as a pass over a large table does. */
  private static RandomCatalog createCatalog(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    if ((seed + kind.name().length()) % 2 == 0) {
      catalog.table.setParameters(
          InferenceParameters.DEFAULT.withValue(Parameter.MIN_WITNESS_CELL_COUNT, 0));
    }
    return catalog;
  }
}
