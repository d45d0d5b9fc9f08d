package dev.fdrepair.testkit.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.transaction.TransactionHistory.Cells;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Sends the requests through the Java client. */
record JavaTransactionClient(Table table) implements TransactionClient {
  @Override
  public boolean commitTransaction(String token, Map<String, String> expectedTokens) {
    Map<String, String> cells = Map.of(AccountTable.TOKEN, token, AccountTable.SOURCE, token);
    List<Mutation> mutations = new ArrayList<>();
    expectedTokens.forEach((account, expectedToken) ->
        mutations.add(
            Mutation.update(Key.of(account))
                .setAll(new TreeMap<>(cells))
                .set(AccountTable.CITY, token)
                .onlyIf(Filter.equalTo(AccountTable.TOKEN, expectedToken))));
    AccountTable.listReceipts(token)
        .forEach(receipt ->
            mutations.add(Mutation.insert(Key.of(receipt)).setAll(new TreeMap<>(cells))));
    return table.writeAll(mutations).isApplied();
  }

  @Override
  public Map<String, Cells> readAccounts(List<String> accounts) {
    return decodeRows(
        accounts.size() == 1
            ? table.get(Key.of(accounts.getFirst())).stream().toList()
            : table.getAll(Lists.transform(accounts, Key::of)).values());
  }

  @Override
  public Map<String, Cells> lookUpRows(String column, String value) {
    return decodeRows(
        table.scan(new Scan(List.of(), Filter.equalTo(column, value), Long.MAX_VALUE)).toList());
  }

  @Override
  public Map<String, Cells> scanRows() {
    return decodeRows(table.scan(Scan.ALL).toList());
  }

  static Map<String, Cells> decodeRows(Collection<Row> rows) {
    return rows.stream()
        .collect(
            Collectors.toMap(
                row -> requireNonNull(row.getText(AccountTable.ID)),
                row ->
                    new Cells(
                        requireNonNull(row.getText(AccountTable.TOKEN)),
                        requireNonNull(row.getText(AccountTable.SOURCE)))));
  }
}
