package dev.fdrepair.client.table.wire;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.client.admin.proto.ColumnList;
import dev.fdrepair.client.table.proto.ColumnText;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.DecisionsRequest;
import dev.fdrepair.client.table.proto.ExceptionPage;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.client.table.proto.ExceptionsRequest;
import dev.fdrepair.client.table.proto.ExemptCell;
import dev.fdrepair.client.table.proto.RowHistoryRequest;
import dev.fdrepair.client.table.proto.RowHistoryResponse;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods of {@code review.proto}, and the orders and limits that both sides apply. */
public final class ReviewMessages {
  public static final Method<DecisionsRequest, DecisionPage> READ_DECISIONS =
      Method.of(
              "review.readDecisions", Role.READER, DecisionsRequest.parser(), DecisionPage.parser())
          .withTrafficClass(TrafficClass.BULK);
  public static final Method<ExceptionsRequest, ExceptionPage> LIST_EXCEPTIONS =
      Method.of(
              "review.listExceptions",
              Role.READER,
              ExceptionsRequest.parser(),
              ExceptionPage.parser())
          .withTrafficClass(TrafficClass.BULK);

  public static final Method<RowHistoryRequest, RowHistoryResponse> READ_ROW_HISTORY =
      Method.of(
              "review.readRowHistory",
              Role.READER,
              RowHistoryRequest.parser(),
              RowHistoryResponse.parser())
          .withTrafficClass(TrafficClass.BULK);

  /** The loads whose files one request may find. */
  public static final int MAX_SEARCHED_LOAD_COUNT = 32;

  /** The greatest expected damage first. */
  public static final Comparator<DecisionRecord> DECISION_ORDER =
      Comparator.comparingDouble(DecisionRecord::getExpectedDamage)
          .reversed()
          .thenComparingLong(DecisionRecord::getId);

  private static final Comparator<ExemptCell> CELL_ORDER =
      Comparator.<ExemptCell, Iterable<String>>comparing(
              ExemptCell::getKeyList,
              Comparators.lexicographical(
                  Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder())))
          .thenComparingInt(cell -> cell.getCell().getColumn());
  private static final int MAX_LISTED_CELLS = 10;
  private static final int MAX_TEXT_LENGTH = 200;

  private ReviewMessages() {}

  public static Map<Integer, ColumnList> encodeDeterminants(List<Rule> rules) {
    return Maps.transformValues(
        RuleSet.listDeterminants(rules).columnsByDependent(),
        columns -> ColumnList.newBuilder().addAllColumns(columns).build());
  }

  public static Determinants decodeDeterminants(Map<Integer, ColumnList> columnsByDependent) {
    return new Determinants(Maps.transformValues(columnsByDependent, ColumnList::getColumnsList));
  }

  public static List<String> encodeKey(List<Value> key) {
    return Lists.transform(key, ReviewMessages::truncateValue);
  }

  public static ColumnText encodeCell(int column, @Nullable Value value) {
    ColumnText.Builder cell = ColumnText.newBuilder().setColumn(column);
    return (value == null ? cell : cell.setValue(truncateValue(value))).build();
  }

  /** Combines two disjoint parts of one exception. */
  public static ExceptionRecord mergeExceptions(ExceptionRecord left, ExceptionRecord right) {
    return ExceptionRecord.newBuilder()
        .setId(left.getId())
        .setCellCount(left.getCellCount() + right.getCellCount())
        .addAllCells(
            Stream.concat(left.getCellsList().stream(), right.getCellsList().stream())
                .sorted(CELL_ORDER)
                .limit(MAX_LISTED_CELLS)
                .toList())
        .build();
  }

  public static String truncateValue(Value value) {
    return Abbreviations.truncateText(value.toString(), MAX_TEXT_LENGTH);
  }

  /**
   * Returns the start of the value if {@link #truncateValue} may have shortened it to {@code text}.
   */
  public static Optional<String> findTruncatedPrefix(String text) {
    // A cut before a surrogate pair leaves one character less.
    return text.length() >= MAX_TEXT_LENGTH - 1 && text.endsWith(Abbreviations.ELLIPSIS)
        ? Optional.of(text.substring(0, text.length() - Abbreviations.ELLIPSIS.length()))
        : Optional.empty();
  }
}
