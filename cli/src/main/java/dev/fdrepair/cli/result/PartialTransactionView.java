package dev.fdrepair.cli.result;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.recovery.PartialTransactions;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The transactions that a recovery leaves partial.
 *
 * @param namesByTableId lacks the tables that are gone, and all of them without a controller
 */
public record PartialTransactionView(
    PartialTransactions partial, Map<Long, String> namesByTableId) {
  private static final int MAX_LINE_COUNT = 20;

  public record PartJson(int shard, String table, int rows, List<String> firstKey) {}

  public record TransactionJson(
      long timeMillis, Set<Integer> missingShards, List<PartJson> parts) {}

  List<TransactionJson> toJson() {
    return Lists.transform(
        partial.transactions(),
        transaction ->
            new TransactionJson(
                transaction.timeMillis(),
                transaction.missingShards(),
                Lists.transform(
                    transaction.parts(),
                    part ->
                        new PartJson(
                            part.shard(),
                            namesByTableId.getOrDefault(part.tableId(), "#" + part.tableId()),
                            part.rowCount(),
                            part.firstKey()))));
  }

  /** Returns the empty string if no transaction can be partial. */
  String toText() {
    String warning =
        partial.isComplete()
            ? ""
            : "\nThe shards could not list all transactions, so earlier ones may be partial too.";
    List<TransactionJson> transactions = toJson();
    if (transactions.isEmpty()) {
      return warning;
    }
    var table = new TextTable("STARTED", "MISSING ON SHARDS", "TABLE", "A KEY THAT IT HAS WRITTEN");
    for (TransactionJson transaction :
        transactions.subList(0, Math.min(transactions.size(), MAX_LINE_COUNT))) {
      table.addRow(
          TerminalText.formatTime(transaction.timeMillis()),
          Joiner.on(", ").join(transaction.missingShards()),
          transaction.parts().getFirst().table(),
          String.join(",", transaction.parts().getFirst().firstKey()));
    }
    return "\n\nThe survivors lack a part of %s%s:\n%s%s"
        .formatted(
            TerminalText.formatCount(transactions.size(), "transaction"),
            transactions.size() > MAX_LINE_COUNT ? ", which --json lists in full" : "",
            table,
            warning);
  }
}
