package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the events of a change feed whose literal reading would erase a stored cell. */
class AmbiguousEventTest {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of("id"), List.of()).withOnDuplicate(OnDuplicate.LAST);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 1);

  @BeforeEach
  void createTable() {
    fixture.loadRows(List.of("id", "note"), List.of(List.of("A", "stored")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1|1.0",
        "1|1,00",
        "1.0|1",
        "1|01",
        "1|True",
        "true|t",
        "1|t",
        "n|0",
        "true|1.0",
        "0|false",
        "d|D"
      })
  void otherSpellingOfTheDeleteFlagIsABadRow(String condition, String flag) {
    assertThatThrownBy(() ->
            loadEvents(
                REQUEST.withDeleteCondition("op", condition), List.of(List.of("A", "", flag))))
        .hasMessageContaining("is '" + flag + "', but --delete-if names");
  }

  @ParameterizedTest
  @CsvSource({"1, 0.0", "1, 10", "1, false", "true, 0", "T, Y"})
  void otherValueOfTheDeleteFlagIsAnUpdate(String condition, String flag) {
    LoadResult result =
        loadEvents(
            REQUEST.withDeleteCondition("op", condition), List.of(List.of("A", "new", flag)));

    assertThat(result.rowCount()).isOne();
  }

  @Test
  void changedKeyWithAPlaceholderFailsTheLoadAlthoughItMayRejectRows() {
    LoadRequest request = REQUEST.withDeleteCondition("op", "d").withUnchangedValue(PLACEHOLDER);
    List<List<String>> events = List.of(List.of("A", "", "d"), List.of("B", PLACEHOLDER, "c"));

    assertThatThrownBy(() -> loadEvents(request, events))
        .hasMessageContainingAll("row 2", "\"note\"", "no value to keep");
    assertThat(loadEvents(request, List.of(List.of("A", PLACEHOLDER, "u"))).rowCount()).isOne();
  }

  @Test
  void changedKeyWithAPlaceholderFailsAlsoIfTheTableStoresTheOperation() {
    LoadRequest request =
        REQUEST
            .withAddedColumns()
            .withDeleteCondition("__deleted", "true")
            .withUnchangedValue(PLACEHOLDER);
    var events =
        new ListRowSource(
            List.of("id", "note", "__op", "__deleted"),
            List.of(List.of("A", "", "d", "true"), List.of("B", PLACEHOLDER, "c", "false")));

    assertThatThrownBy(() -> fixture.client.getLoader().loadRows(request, events, _ -> {}))
        .hasMessageContaining("no value to keep");
  }

  @ParameterizedTest
  @CsvSource({"d, c, no value to keep", "true, false, key has changed"})
  void changedKeyFailsWithAnyPlaceholderAndWithoutAnOperation(
      String deletion, String insert, String message) {
    LoadRequest request = REQUEST.withDeleteCondition("flag", deletion).withUnchangedValue("?");
    List<String> columns = List.of("id", "note", "flag");
    var keyChange =
        new ListRowSource(columns, List.of(List.of("A", "", deletion), List.of("B", "?", insert)));
    var otherChanges =
        new ListRowSource(
            columns, List.of(List.of("A", "", deletion), List.of("B", "new", insert)));

    assertThatThrownBy(() -> fixture.client.getLoader().loadRows(request, keyChange, _ -> {}))
        .hasMessageContaining(message);
    assertThat(
            fixture
                .client
                .getLoader()
                .loadRows(request, otherChanges, _ -> {})
                .counts()
                .getDeleted())
        .isOne();
  }

  @Test
  void keyChangeFailsAlsoIfTheLoadHasDeletedTheNewKey() {
    fixture.loadRows(List.of("id", "note"), List.of(List.of("B", "other")));
    LoadRequest request =
        REQUEST.withDeleteCondition("flag", "true").withUnchangedValue(PLACEHOLDER);
    var swap =
        new ListRowSource(
            List.of("id", "note", "flag"),
            List.of(
                List.of("A", "", "true"),
                List.of("B", "", "true"),
                List.of("A", PLACEHOLDER, "false"),
                List.of("B", PLACEHOLDER, "false")));

    assertThatThrownBy(() -> fixture.client.getLoader().loadRows(request, swap, _ -> {}))
        .hasMessageContainingAll("2 of the inserted rows", "key has changed");
  }

  /** An empty cell of an insert may as well be no value. Each event is "id note city op". */
  @ParameterizedTest
  @CsvSource({
    "A - - d/B - Bern c, true",
    "A new Basel u/A - - d/B - Basel c, true",
    "C new Basel c/C - - d/B - Basel c, true",
    "A - - d/B - Bern c/B - - u, true",
    "A - - d/B - Bern c/B - - d/C - Bern c, true",
    "A - - d/B - - c, true",
    "A - - d/B - Basel c, false",
    "A - - d/B stored Bern c, false",
    "C - Basel c/C - - d/B - Basel c, false",
    "B - Bern c, false"
  })
  void changedKeyFailsWithAnEmptyPlaceholder(String events, boolean isRefused) {
    fixture
        .client
        .getLoader()
        .loadRows(
            REQUEST.withAddedColumns(),
            new ListRowSource(List.of("id", "city"), List.of(List.of("A", "Bern"))),
            _ -> {});
    LoadRequest request = REQUEST.withDeleteCondition("op", "d").withUnchangedValue("");
    var source =
        new ListRowSource(
            List.of("id", "note", "city", "op"),
            Splitter.on('/')
                .splitToStream(events.replace("-", ""))
                .map(Splitter.on(' ')::splitToList)
                .toList());
    ThrowingCallable load = () -> fixture.client.getLoader().loadRows(request, source, _ -> {});

    if (isRefused) {
      assertThatThrownBy(load).hasMessageContainingAll("key can have changed", "write NULL");
    } else {
      assertThatCode(load).doesNotThrowAnyException();
    }
  }

  /**
   * The rows have 27 combinations of plan, tier and state, so unrelated ones are equal by chance.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 30, 30, false",
    "false, 30, 1, false",
    "false, 1, 30, false",
    "true, 30, 20, true",
    "false, 60, 60, true"
  })
  void equalCellsShowAKeyChangeOnlyIfChanceDoesNotExplainThem(
      boolean hasNames, int deletionCount, int insertCount, boolean isRefused) {
    List<String> columns = List.of("id", "note", "plan", "tier", "state", "name", "op");
    LoadRequest request =
        REQUEST.withAddedColumns().withDeleteCondition("op", "d").withUnchangedValue("");
    List<List<String>> rows =
        IntStream.range(0, 60)
            .mapToObj(id ->
                List.of(
                    "old" + id,
                    "note",
                    "p" + id % 3,
                    "t" + id / 3 % 3,
                    "s" + id / 9 % 3,
                    hasNames ? "name" + id : "none",
                    "c"))
            .toList();
    fixture.client.getLoader().loadRows(request, new ListRowSource(columns, rows), _ -> {});
    List<List<String>> events = new ArrayList<>();
    rows.subList(0, deletionCount)
        .forEach(row -> events.add(List.of(row.getFirst(), "", "", "", "", "", "d")));
    for (List<String> row : rows.subList(0, insertCount)) {
      List<String> event =
          new ArrayList<>(isRefused ? row : rows.get(2 * events.size() % rows.size()));
      event.set(0, "new" + "x".repeat(events.size()));
      event.set(1, "");
      events.add(event);
    }
    ThrowingCallable load =
        () ->
            fixture
                .client
                .getLoader()
                .loadRows(request, new ListRowSource(columns, events), _ -> {});

    if (isRefused) {
      assertThatThrownBy(load).hasMessageContaining("key can have changed");
    } else {
      assertThatCode(load).doesNotThrowAnyException();
    }
  }

  /** These events are also those of unrelated rows, of which many are in one city. */
  @Test
  void changedKeyFailsWithAnEmptyPlaceholderAlsoIfItsOtherCellsAreCommon() {
    LoadRequest request =
        REQUEST.withAddedColumns().withDeleteCondition("op", "d").withUnchangedValue("");
    List<List<String>> events = new ArrayList<>();
    for (String id : List.of("B", "C", "D", "E", "F")) {
      events.add(List.of(id, "note", "Bern", "c"));
      events.add(List.of(id, "", "", "d"));
    }
    events.add(List.of("G", "", "Bern", "c"));
    var source = new ListRowSource(List.of("id", "note", "city", "op"), events);

    expectFailure(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(
                () -> fixture.client.getLoader().loadRows(request, source, _ -> {})));
  }

  /** These events are also a deletion and the insert of another row without a note. */
  @Test
  void changedKeyFailsWithAnEmptyPlaceholderAlsoIfAnotherCellHasChanged() {
    LoadRequest request =
        REQUEST.withAddedColumns().withDeleteCondition("op", "d").withUnchangedValue("");
    var events =
        new ListRowSource(
            List.of("id", "note", "city", "op"),
            List.of(List.of("A", "", "", "d"), List.of("B", "", "Basel", "c")));

    expectFailure(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(
                () -> fixture.client.getLoader().loadRows(request, events, _ -> {})));
  }

  @Test
  void insertedRowWithAnUnchangedCellIsReported() {
    LoadRequest request = REQUEST.withDeleteCondition("op", "d").withUnchangedValue(PLACEHOLDER);
    List<List<String>> completeEvents =
        List.of(
            List.of("A", PLACEHOLDER, "u"),
            List.of("B", "new", "c"),
            List.of("B", PLACEHOLDER, "u"));
    List<List<String>> incompleteEvents =
        List.of(
            List.of("C", PLACEHOLDER, "u"),
            List.of("D", PLACEHOLDER, "u"),
            List.of("D", PLACEHOLDER, "u"));

    assertThat(loadEvents(request, completeEvents).notices()).isEmpty();
    assertThat(loadEvents(request, incompleteEvents).notices())
        .singleElement()
        .asString()
        .startsWith("2 of the inserted rows get NULL");
  }

  private LoadResult loadEvents(LoadRequest request, List<List<String>> events) {
    return fixture
        .client
        .getLoader()
        .withRejects(request.settings().getUnchangedValuesCount() > 0 ? events.size() : 0, _ -> {})
        .loadRows(request, new ListRowSource(List.of("id", "note", "op"), events), _ -> {});
  }
}
