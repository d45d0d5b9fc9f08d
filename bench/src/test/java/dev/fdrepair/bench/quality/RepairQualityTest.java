package dev.fdrepair.bench.quality;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairQualityTest {
  private static final Path DATASET_DIRECTORY = Path.of("../../shared/datasets");

  @ParameterizedTest
  @CsvSource({
    "insurer, placeholder-share, 0.0075, 0.98, 0.96",
    "insurer, repeated-error-rate, 0.002, 0.93, 0.88",
    "insurer, error-rate, 0.1, 0.97, 0.94",
    "logistics, error-rate, 0.05, 0.95, 0.8",
    "random, error-rate, 0.02, 0.8, 0.5"
  })
  void generatedTableKeepsItsQuality(
      String name, String parameter, String value, double minPrecision, double minErrorReduction) {
    QualityScore score =
        evaluatePass(Workloads.createWorkload(name, 40_000, 1, Map.of(parameter, value)), 2);
    assertThat(score.getPrecision()).isGreaterThanOrEqualTo(minPrecision);
    assertThat(score.getErrorReduction()).isGreaterThanOrEqualTo(minErrorReduction);
  }

  @ParameterizedTest
  @CsvSource({"insurer, repeated-error-rate", "random, error-rate", "logistics, error-rate"})
  void scoreOfASampledTableIsIndependentOfTheWorkerCount(String name, String parameter) {
    Workload workload = Workloads.createWorkload(name, 15_000, 4, Map.of(parameter, "0.1"));
    assertThat(evaluatePass(workload, 7)).isEqualTo(evaluatePass(workload, 1));
  }

  /** With fewer rows than pairs of workers, the screen omits its sample and its checksums. */
  @ParameterizedTest
  @CsvSource({"insurer", "random", "logistics", "claims"})
  void scoreOfASparseTableIsIndependentOfTheWorkerCount(String name) {
    Workload workload = Workloads.createWorkload(name, 1_500, 5, Map.of("error-rate", "0.05"));
    assertThat(evaluatePass(workload, 48)).isEqualTo(evaluatePass(workload, 1));
  }

  @ParameterizedTest
  @CsvSource({"hospital, 0.923", "flights, 0.8", "beers, 0.097", "tax, 0.016"})
  void publicDatasetKeepsItsF1(String name, double minF1) throws IOException {
    assumeTrue(Files.isDirectory(DATASET_DIRECTORY));
    assertThat(evaluatePass(new DatasetWorkload(DATASET_DIRECTORY.resolve(name)), 2).getF1())
        .isGreaterThanOrEqualTo(minF1);
  }

  /** Each directory's README describes its errors. A NULL for a wrong key corrects no cell. */
  @ParameterizedTest
  @CsvSource({
    "detach-erases-identifiers, 10",
    "equivalent-keys-counted-twice, 6",
    "majority-contradicted-downstream, 12",
    "minority-in-connected-groups, 9",
    "shared-key-overwrites-confirmed-values, 8",
    "source-format-wins-vote, 38",
    "transposed-columns, 32",
    "wrong-key-rewrites-chain, 0"
  })
  void scenarioDamagesNoCell(String name, long expectedCorrectionCount) throws IOException {
    QualityScore score =
        evaluatePass(new DatasetWorkload(Path.of("src/test/resources/scenarios", name)), 2);

    assertThat(score.damagedCells()).isZero();
    assertThat(score.correctedCells()).isEqualTo(expectedCorrectionCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"insurer", "claims", "logistics"})
  void fastPathsGiveTheResultOfTheFullSearch(String name) {
    InferenceParameters exhaustive =
        InferenceParameters.DEFAULT.withValue(
            Parameter.MAX_DOMINANT_COST, Double.NEGATIVE_INFINITY);
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      var table =
          new WorkloadTable(Workloads.createWorkload(name, 30_000, 2, Map.of()), 1, scheduler);

      assertThat(listRewrites(table, InferenceParameters.DEFAULT))
          .isNotEmpty()
          .isEqualTo(listRewrites(table, exhaustive));
    }
  }

  /**
   * Late votes must neither pass a value through a class of two independent determinants, as the
   * first table has, nor move a detached row of the second to another entity.
   */
  @ParameterizedTest
  @CsvSource({"random, 100000, 4030, , 0.74", "insurer, 200000, 4001, 0.2, 0.9925"})
  void lateVotesKeepThePrecision(
      String name, int rowCount, long seed, String errorRate, double minPrecision) {
    Map<String, String> parameters = errorRate == null ? Map.of() : Map.of("error-rate", errorRate);

    assertThat(
            evaluatePass(Workloads.createWorkload(name, rowCount, seed, parameters), 2)
                .getPrecision())
        .isGreaterThanOrEqualTo(minPrecision);
  }

  private static List<String> listRewrites(WorkloadTable table, InferenceParameters parameters) {
    RepairOptions options =
        new RepairOptions(RepairPolicy.GUARDED, 1, 1).withParameters(parameters);
    return table
        .runJob(context -> RepairPass.runFullPass(context, options))
        .results()
        .getFirst()
        .rewritesByBatch()
        .stream()
        .flatMap(List::stream)
        .map(rewrite -> rewrite.row() + " " + rewrite.column() + " " + rewrite.newValue())
        .toList();
  }

  private static QualityScore evaluatePass(Workload workload, int workerCount) {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return QualityScore.evaluatePass(workload, RepairPolicy.GUARDED, workerCount, 0, scheduler);
    }
  }
}
