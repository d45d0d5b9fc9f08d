package dev.fdrepair.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rewrite log of one pass, with the rules to which its entries refer. Thread-safe. */
public record PassLog(Table table, Pass pass, List<Rule> rules) {
  /** Shorter key cells come first, which sorts numbers by value. */
  public static final Comparator<Key> KEY_ORDER =
      Comparator.<Key, Iterable<Value>>comparing(
          Key::values,
          Comparators.lexicographical(
              Comparator.comparingInt(Value::getLength).thenComparing(Comparator.naturalOrder())));

  public static final Comparator<RewriteEntry> ENTRY_ORDER =
      Comparator.comparing(RewriteEntry::key, KEY_ORDER).thenComparingInt(RewriteEntry::column);

  private static final List<String> LOG_COLUMN_NAMES =
      List.of(
          "column",
          "old_value",
          "new_value",
          "class_id",
          "rule",
          "reason",
          "superseded",
          "decision_id",
          "confidence");
  private static final String KEY_PREFIX = "key_";

  public static PassLog openLog(FdRepairClient client, Table table, int passNumber) {
    return createOpener(client, table)
        .apply(
            getAdminClient(client, table)
                .getPassClient()
                .getPass(table.getDescriptor().getName(), passNumber));
  }

  /** Returns a function, for one thread, that opens logs and fetches each rules version once. */
  public static Function<Pass, PassLog> createOpener(FdRepairClient client, Table table) {
    Map<Integer, List<Rule>> rulesByVersion = new HashMap<>();
    return pass ->
        new PassLog(
            table,
            pass,
            pass.getOptions().hasTrialRules()
                ? RulesParser.parseRules(
                        "the rules of pass " + pass.getNumber(),
                        pass.getOptions().getTrialRules(),
                        table.getSchema())
                    .rules()
                : rulesByVersion.computeIfAbsent(
                    getLogRulesVersion(client, table, pass),
                    version -> client.getAdminClient().readRules(table.getDescriptor(), version)));
  }

  /** An undo's entries keep the rule indexes of the repair that they reverse. */
  private static int getLogRulesVersion(FdRepairClient client, Table table, Pass pass) {
    if (pass.getUndonePass() == 0) {
      return pass.getRulesVersion();
    }
    return pass.getUndoneRulesVersion() > 0
        ? pass.getUndoneRulesVersion()
        : getAdminClient(client, table)
            .getPassClient()
            .getPass(table.getDescriptor().getName(), pass.getUndonePass())
            .getRulesVersion();
  }

  private static AdminClient getAdminClient(FdRepairClient client, Table table) {
    return client.getAdminClient().withExpectedTable(ExpectedTable.of(table.getDescriptor()));
  }

  public Iterable<RewriteEntry> readShard(int shard) {
    return table.getRewriteLog().readShard(pass, shard);
  }

  /**
   * Returns the decisions with at most {@code maxConfidence}, the greatest expected damage first.
   */
  public Iterable<DecisionLine> readDecisions(double maxConfidence) {
    return Iterables.transform(
        table.getReviewReader().readDecisions(pass, maxConfidence),
        decision -> DecisionLine.of(this, decision));
  }

  /** The entries of the undo of a load have no rule. */
  public String getRuleText(int ruleIndex) {
    return ruleIndex < 0 ? "" : rules.get(ruleIndex).text();
  }

  /** Returns the header of the log file. */
  public List<String> getColumnNames() {
    return createHeader(table.getSchema().getKeyNames());
  }

  /** Prefixes each key column that has the name of a log column, so that all names are distinct. */
  static List<String> createHeader(List<String> keyNames) {
    Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    usedNames.addAll(keyNames);
    List<String> header = new ArrayList<>();
    for (String keyName : keyNames) {
      String name = keyName;
      if (LOG_COLUMN_NAMES.stream().anyMatch(keyName::equalsIgnoreCase)) {
        while (!usedNames.add(name)) {
          name = KEY_PREFIX + name;
        }
      }
      header.add(name);
    }
    header.addAll(LOG_COLUMN_NAMES);
    return header;
  }

  /** Returns the line of the log file for {@code entry}. */
  public List<@Nullable Value> toRow(RewriteEntry entry) {
    List<@Nullable Value> cells = new ArrayList<>(entry.key().values());
    cells.add(Value.of(table.getSchema().getColumnName(entry.column())));
    cells.add(entry.oldValue());
    cells.add(entry.newValue());
    cells.add(Value.of(formatId(entry.classId())));
    cells.add(Value.of(getRuleText(entry.ruleIndex())));
    cells.add(Value.of(entry.reason().getLabel()));
    cells.add(Value.of(Boolean.toString(entry.superseded())));
    cells.add(Value.of(formatId(entry.decisionId())));
    cells.add(Value.ofNullable(Objects.toString(toDecimal(entry.confidence()), null)));
    return cells;
  }

  /** Formats the id of a class, a decision or an exception. */
  public static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Returns the shortest decimal that identifies {@code number}, or null for NaN. */
  public static @Nullable Double toDecimal(float number) {
    return Float.isNaN(number) ? null : Double.valueOf(Float.toString(number));
  }
}
