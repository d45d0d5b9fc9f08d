package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables on which a pass can easily make a wrong decision. */
class RepairDecisionTest {
  private final ClusterFixture fixture = new ClusterFixture(2, 3);

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void filledCellResolvesAConflictOfProtectedColumns() {
    loadRowsWithNullState();
    fixture.admin.setRules(
        TABLE, "zip -> state\nzip -> city where state is null\nprotect zip, city");

    assertThat(runPass().getAbortReason()).isEmpty();
    assertThat(countMatchingCells("state", "MA")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"123-456-7890", "99999", "+00000000000"})
  void preferLatestDoesNotCopyAStreetToTheRowsOfADefaultPhone(String phone) {
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < 4200; row++) {
      lines.add(
          row < 200
              ? "%d,%s,Elm%d,%d".formatted(row, phone, row * 37, row + 1)
              : "%d,617-555-%d,Oak%2$d,1".formatted(row, 1000 + row / 4));
    }
    loadLines("id,phone,street,time", lines);
    fixture.admin.setRules(TABLE, "phone -> street\nprefer latest time for street");

    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(countMatchingCells("street", "Elm" + 199 * 37)).isOne();
  }

  @Test
  void idThatResemblesADefaultKeepsAShortHistoryOfTwoDependents() {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      int sku = 11111 + index;
      boolean hasHistory = index < 40;
      for (int day = 0; day < (hasHistory ? 5 : 4); day++) {
        int price = 10 + sku % 500 + (hasHistory ? day : 0);
        lines.add(
            "%d,%d,%d.49,%d.20,%d".formatted(lines.size(), sku, price, price - 7, 1000 + day));
      }
    }
    loadLines("id,sku,price,cost,day", lines);
    fixture.admin.setRules(
        TABLE, "sku -> price, cost\nprefer latest day for price\nprefer latest day for cost");

    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(countMatchingCells("sku", "11112")).isEqualTo(5);
    assertThat(countMatchingCells("sku", "11111")).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"12, 5", "12, 3000", "12, 0", "2, 0", "5, 0", "5, 5", "5, 3000"})
  void realKeyWinsATieWithADefaultKeyBesideUnrelatedHistories(int tieCount, int historyCount) {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < tieCount; index++) {
      for (int sku : List.of(40000 + index * 13, 99999)) {
        lines.add(
            "%d,B%d,%d,%d.95,%d"
                .formatted(lines.size(), 700000 + index * 7919, sku, 15 + index * 9, 5 + index));
      }
    }
    for (int index = 0; index < 3000; index++) {
      boolean hasHistory = index < historyCount;
      for (int day = 1; day <= (hasHistory ? 12 : 4); day++) {
        int price = 10 + index % 500 + (hasHistory ? day : 0);
        lines.add(
            "%d,B%d,%d,%d.49,%d"
                .formatted(lines.size(), 100000 + index * 101, 20000 + index, price, day));
      }
    }
    loadLines("id,barcode,sku,price,day", lines);
    fixture.admin.setRules(TABLE, "barcode -> sku\nsku -> price\nprefer latest day for price");

    assertThat(runPass(0.99).getAbortReason()).isEmpty();

    assertThat(countMatchingCells("sku", "40[0-9]{3}")).isEqualTo(2L * tieCount);
    assertThat(countMatchingCells("price", "15.95")).isEqualTo(2);
  }

  @Test
  void idThatResemblesADefaultKeepsOneOfTwoHistories() {
    loadPriceHistories(List.of(11111, 11112), 12, 1);

    assertThat(runPass().getAbortReason()).contains("ignore sku = '11111'", "`protect sku`");
    fixture.admin.setRules(TABLE, "sku -> price\nprefer latest day for price\nprotect sku");
    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(countMatchingCells("sku", "11111")).isEqualTo(12);
    assertThat(countMatchingCells("price", "211.49")).isEqualTo(12);
  }

  @Test
  void longHistoryAmongShortOnesDoesNotAbortAPass() {
    loadPriceHistories(List.of(60000), 30, 3);

    assertThat(runPass().getAbortReason()).isEmpty();

    assertThat(countMatchingCells("price", "229.49")).isEqualTo(30);
  }

  @Test
  void defaultPhoneKeepsItsStreetsBesideFourUnrecognizedPlaceholders() {
    List<String> lines = new ArrayList<>();
    for (String phone :
        List.of("123-456-7890", "no phone", "ask", "800-555-0100", "555-555-1212")) {
      for (int day = 1; day <= 24; day++) {
        lines.add("%d,%s,Elm%d,%d".formatted(lines.size(), phone, lines.size() * 37, day));
      }
    }
    loadConsistentPhones();
    loadLines("id,phone,street,day", lines);

    assertThat(runPass().getAbortReason()).contains("ignore phone = '123-456-7890'");
    fixture.admin.setRules(
        TABLE, "phone -> street\nprefer latest day for street\nignore phone = '123-456-7890'");
    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(countMatchingCells("street", "Elm" + 23 * 37)).isOne();
  }

  @Test
  void filledStreetsOfADefaultPhoneDoNotAbortAPass() {
    loadConsistentPhones();
    for (String id : List.of("0", "1")) {
      fixture.client.openTable(TABLE).put(Key.of(id), Map.of("phone", "99999", "day", "1"));
    }
    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);
    loadLines(
        "id,phone,street,day",
        IntStream.range(0, 60)
            .mapToObj(row -> "%d,99999,Elm%d,%d".formatted(row, row * 37, 10 + row))
            .toList());

    assertThat(runPass().getAbortReason()).isEmpty();

    assertThat(countMatchingCells("street", "Elm" + 59 * 37)).isOne();
  }

  @Test
  void majorityWithReorderedWordsWins() {
    var random = new Random(1);
    List<String> lines = new ArrayList<>();
    for (int book = 0; book < 1000; book++) {
      int page = random.nextInt(100, 900);
      String section =
          random.ints(10, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      int rowCount = book < 20 ? 15 : book < 30 ? 12 : 7;
      for (int row = 0; row < rowCount; row++) {
        String pages = book < 30 && row < 12 ? section + " " + page : page + " " + section;
        lines.add("%d,B%d,%s,S%d".formatted(lines.size(), book, pages, random.nextInt(12)));
      }
    }
    loadLines("id,book,pages,source", lines);
    fixture.admin.setRules(TABLE, "book -> pages");

    assertThat(runPass().getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(countMatchingCells("pages", "[a-z]+ [0-9]+")).isEqualTo(20 * 15 + 10 * 12);
  }

  /**
   * Loads {@code dayCount} prices for each of {@code skus}, and {@code otherDayCount} for each of
   * 60 others.
   */
  private void loadPriceHistories(List<Integer> skus, int dayCount, int otherDayCount) {
    List<String> lines = new ArrayList<>();
    for (int sku : skus) {
      for (int day = 1; day <= dayCount; day++) {
        lines.add("%d,%d,%d.49,%d".formatted(lines.size(), sku, 200 + lines.size(), day));
      }
    }
    for (int index = 0; index < 60; index++) {
      for (int day = 1; day <= otherDayCount; day++) {
        lines.add(
            "%d,%d,%d.95,%d".formatted(lines.size(), 20000 + index * 7, 10 + index * 3 + day, day));
      }
    }
    loadLines("id,sku,price,day", lines);
    fixture.admin.setRules(TABLE, "sku -> price\nprefer latest day for price");
  }

  private void loadConsistentPhones() {
    loadLines(
        "id,phone,street,day",
        IntStream.range(4000, 8000)
            .mapToObj(row -> "%d,617-555-%d,Oak%2$d,1".formatted(row, row / 4))
            .toList());
    fixture.admin.setRules(TABLE, "phone -> street\nprefer latest day for street");
  }

  private void loadRowsWithNullState() {
    loadLines("id,zip,city,state", List.of("2,01970,Salem,MA"));
    Table table = fixture.client.openTable(TABLE);
    table.put(Key.of("0"), Map.of("zip", "01970", "city", "Salem"));
    table.put(Key.of("1"), Map.of("zip", "01970", "city", "Lynn"));
  }

  private void loadLines(String header, List<String> lines) {
    fixture.loadRows(
        List.of(header.split(",")),
        lines.stream().map(line -> List.of(line.split(",", -1))).toList());
  }

  private Pass runPass() {
    return fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());
  }

  private Pass runPass(double maxRewriteShare) {
    return fixture.passes.repairTable(
        TABLE, PassOptions.newBuilder().setMaxRewriteShare(maxRewriteShare).build());
  }

  private long countMatchingCells(String column, String regex) {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .map(row -> row.getText(column))
        .filter(cell -> cell != null && cell.matches(regex))
        .count();
  }
}
