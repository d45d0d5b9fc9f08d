package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.BillingEntities.COLUMNS;

import com.google.common.collect.Maps;
import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The loads of {@link BillingTimeline}. Each contract belongs to one source system, which sends all
 * invoices of a contract together, so an error in its copy of the contract is on all of them.
 */
final class BillingFeeds {
  private static final double INITIAL_ERROR_PROBABILITY = 0.01;
  private static final double ROW_ERROR_PROBABILITY = 0.03;
  private static final double CONTRACT_ERROR_PROBABILITY = 0.04;
  private static final double FORMAT_PROBABILITY = 0.3;
  private static final double PLACEHOLDER_PROBABILITY = 0.3;
  private static final double NEW_INVOICE_PROBABILITY = 0.3;

  // Contracts per row of the table and night.
  private static final double ROUTINE_RATE = 0.015;
  private static final double SELF_SERVICE_RATE = 0.001;

  /** The probability that a lagging source sends a contract that has changed since its copy. */
  private static final double STALE_PROBABILITY = 0.15;

  private static final List<String> CONTACT_COLUMNS =
      List.of("id", "status", "last_name", "email", "phone", "street", "zip", "city", "state");
  private static final List<String> RULE_COLUMNS =
      COLUMNS.subList(COLUMNS.indexOf("contract_no"), COLUMNS.size());
  private static final List<Map<String, String>> PLACEHOLDERS =
      List.of(
          Map.of("phone", "000-000-0000"),
          Map.of("birth_date", "1900-01-01"),
          Map.of("email", "none@example.org"),
          Map.of("phone", "", "email", ""));

  private final TimelineBuilder builder;
  private final BillingEntities entities;
  private final Sampler random;
  private final List<DeliveredError> deliveredErrors = new ArrayList<>();

  /** The cells of one row that a load made wrong. */
  record DeliveredError(Entity row, List<String> columns) {}

  /** The values that a source sends in place of the true ones. */
  private record Deviation(String cause, Map<String, String> cells) {}

  BillingFeeds(TimelineBuilder builder, BillingEntities entities, Sampler random) {
    this.builder = builder;
    this.entities = entities;
    this.random = random;
  }

  void loadInitialRows() {
    var noDeviation = new Deviation("initial load", Map.of());
    builder.addLoad(
        builder.getRows().stream()
            .map(row -> createUpdate(row, COLUMNS, noDeviation, INITIAL_ERROR_PROBABILITY))
            .toList());
  }

  void loadNightlyFeeds() {
    int rowCount = builder.getRows().size();
    Map<Entity, String> causeByContract = new LinkedHashMap<>();
    for (int count = 0; count < rowCount * ROUTINE_RATE; count++) {
      causeByContract.put(drawRow().getReference("contract"), "feed");
    }
    List<Entity> webContracts = listContracts("web");
    for (int count = 0; count < rowCount * SELF_SERVICE_RATE; count++) {
      Entity changed = entities.changeCustomerData(random.drawItem(webContracts)).entity();
      builder.recordTruth(changed);
      changed.listRows().stream()
          .map(row -> row.getReference("contract"))
          .filter(contract -> contract.getCell("source").equals("web"))
          .forEach(contract -> causeByContract.put(contract, "feed real change"));
    }
    for (Entity contract : listContracts("collections")) {
      Entity row = contract.listRows().getFirst();
      if (!readStaleCells(row).equals(builder.readTruth(row, CONTACT_COLUMNS))
          && random.drawBoolean(STALE_PROBABILITY)) {
        causeByContract.put(contract, "feed");
      }
    }
    for (String source : random.shuffleItems(BillingEntities.SOURCES)) {
      List<RowUpdate> updates = new ArrayList<>();
      Maps.filterKeys(causeByContract, contract -> contract.getCell("source").equals(source))
          .forEach((contract, cause) -> updates.addAll(exportContract(contract, cause)));
      builder.addLoad(updates);
    }
  }

  /** Removes and returns a random error of an earlier load. */
  Optional<DeliveredError> pollDeliveredError() {
    return deliveredErrors.isEmpty()
        ? Optional.empty()
        : Optional.of(deliveredErrors.remove(random.nextInt(deliveredErrors.size())));
  }

  private List<RowUpdate> exportContract(Entity contract, String cause) {
    if (contract.getCell("source").equals("collections")) {
      return contract.listRows().stream().map(this::exportStaleRow).toList();
    }
    if (random.drawBoolean(NEW_INVOICE_PROBABILITY)) {
      var _ = builder.addRow(entities.createInvoice(contract));
    }
    Deviation deviation = drawContractDeviation(contract, cause);
    return contract.listRows().stream()
        .map(row -> createUpdate(row, COLUMNS, deviation, ROW_ERROR_PROBABILITY))
        .toList();
  }

  private RowUpdate exportStaleRow(Entity row) {
    var deviation = new Deviation("feed stale copy", readStaleCells(row));
    return createUpdate(row, CONTACT_COLUMNS, deviation, 0);
  }

  private Map<String, String> readStaleCells(Entity row) {
    return builder.readPastTruth(row, CONTACT_COLUMNS, 1);
  }

  private Deviation drawContractDeviation(Entity contract, String cause) {
    String source = contract.getCell("source");
    if (source.equals("mainframe") && random.drawBoolean(FORMAT_PROBABILITY)) {
      Map<String, String> cells = new HashMap<>();
      for (String column : List.of("last_name", "street", "city")) {
        cells.put(
            column, contract.getCell(column).replace(" Street", " St").toUpperCase(Locale.ROOT));
      }
      cells.put("phone", contract.getCell("phone").replace("-", ""));
      return new Deviation("feed other format", cells);
    }
    if (source.equals("dealer") && random.drawBoolean(PLACEHOLDER_PROBABILITY)) {
      return new Deviation("feed placeholder", random.drawItem(PLACEHOLDERS));
    }
    return random.drawBoolean(CONTRACT_ERROR_PROBABILITY)
        ? drawError(contract, "feed repeated ")
        : new Deviation(cause, Map.of());
  }

  private Deviation drawError(Entity entity, String causePrefix) {
    String column = random.drawItem(RULE_COLUMNS);
    return switch (random.drawWeightedIndex(45, 25, 15, 15)) {
      case 0 ->
          new Deviation(
              causePrefix + "typo",
              Map.of(column, TextErrors.addTypo(entity.getCell(column), random)));
      case 1 ->
          new Deviation(
              causePrefix + "other valid value", Map.of(column, drawRow().getCell(column)));
      case 2 -> new Deviation(causePrefix + "missing value", Map.of(column, ""));
      default ->
          new Deviation(
              causePrefix + "wrong address",
              builder.readTruth(drawRow(), List.of("street", "zip", "city", "state")));
    };
  }

  private RowUpdate createUpdate(
      Entity row, List<String> columns, Deviation deviation, double rowErrorProbability) {
    Map<String, String> trueCells = builder.readTruth(row, columns);
    Map<String, String> cells = new LinkedHashMap<>(trueCells);
    cells.putAll(deviation.cells());
    String cause = deviation.cause();
    if (deviation.cells().isEmpty() && random.drawBoolean(rowErrorProbability)) {
      Deviation error = drawError(row, "feed ");
      cells.putAll(error.cells());
      cause = error.cause();
    }
    List<String> wrongColumns =
        List.copyOf(Maps.difference(trueCells, cells).entriesDiffering().keySet());
    if (!wrongColumns.isEmpty()) {
      deliveredErrors.add(new DeliveredError(row, wrongColumns));
    }
    return builder.createUpdate(row, cells, cause);
  }

  private List<Entity> listContracts(String source) {
    return builder.getRows().stream()
        .map(row -> row.getReference("contract"))
        .filter(contract -> contract.getCell("source").equals(source))
        .distinct()
        .toList();
  }

  private Entity drawRow() {
    return random.drawItem(builder.getRows());
  }
}
