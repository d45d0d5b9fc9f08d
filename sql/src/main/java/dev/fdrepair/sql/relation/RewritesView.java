package dev.fdrepair.sql.relation;

import com.google.common.base.Ascii;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.RewriteLogReader;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code fdrepair.rewrites}: the rewrite logs of the committed passes and the dry runs. */
final class RewritesView extends PerTableView {
  private static final String KEY_COLUMN = "key";
  private static final Columns COLUMNS =
      Columns.ofView(
          List.of(
              Field.ofText(TABLE_COLUMN),
              new Field(PASS_COLUMN, SqlType.BIGINT),
              Field.ofText("state"),
              Field.ofText(KEY_COLUMN),
              Field.ofText("column"),
              Field.ofText("old_value"),
              Field.ofText("new_value"),
              Field.ofText("class_id"),
              Field.ofText("rule"),
              Field.ofText("reason"),
              new Field("superseded", SqlType.BOOLEAN),
              Field.ofText("decision_id"),
              new Field("confidence", SqlType.DOUBLE)));

  private final MemoryAccount memory;

  RewritesView(FdRepairClient client, MemoryAccount memory) {
    super(client);
    this.memory = memory;
  }

  @Override
  public Columns getColumns() {
    return COLUMNS;
  }

  @Override
  Iterable<List<@Nullable Value>> listRows(TableDescriptor descriptor, Filter filter) {
    Table table = client.openTable(descriptor).withResultMemory(() -> memory);
    Function<Pass, PassLog> logOpener = PassLog.createOpener(client, table);
    Optional<List<Key>> keys =
        filter
            .findPossibleValues(KEY_COLUMN)
            .map(texts ->
                texts.stream().flatMap(text -> parseKey(table, text).stream()).distinct().toList());
    if (keys.isPresent()) {
      return FluentIterable.from(keys.get())
          .transformAndConcat(table.getRewriteLog()::findRewritesByPass)
          .transformAndConcat(rewrites ->
              Lists.transform(
                  rewrites.entries(),
                  entry -> formatEntry(logOpener.apply(rewrites.pass()), entry)));
    }
    return listPasses(descriptor, filter)
        .transform(PassKind::resolveRunningApply)
        .filter(pass ->
            RewriteLogReader.hasResult(pass)
                && (pass.getCountsPending()
                    || pass.hasLoadUndo()
                    || pass.getStatistics().getRewrites() > 0))
        .transform(logOpener::apply)
        .transformAndConcat(log ->
            FluentIterable.from(table.getRewriteLog().readRewrites(log.pass(), List.of()))
                .transform(entry -> formatEntry(log, entry)));
  }

  /** Inverts {@link #formatKey}. Returns nothing for a text that is no key of {@code table}. */
  private static Optional<Key> parseKey(Table table, Value text) {
    int keyColumnCount = table.getSchema().keyColumns().size();
    if (keyColumnCount == 1) {
      return Optional.of(new Key(List.of(text)));
    }
    try (Stream<CsvRecord> records = CsvReader.builder().ofCsvRecord(text.toString()).stream()) {
      return records
          .findFirst()
          .filter(line -> line.getFieldCount() == keyColumnCount)
          .map(line -> new Key(line.getFields().stream().map(Value::of).toList()));
    } catch (CsvParseException _) {
      return Optional.empty();
    }
  }

  private static List<@Nullable Value> formatEntry(PassLog log, RewriteEntry entry) {
    return SqlType.formatRow(
        log.table().getDescriptor().getName(),
        entry.pass(),
        Ascii.toLowerCase(log.pass().getState().name()),
        formatKey(entry.key()),
        log.table().getSchema().getColumnName(entry.column()),
        entry.oldValue(),
        entry.newValue(),
        PassLog.formatId(entry.classId()),
        log.getRuleText(entry.ruleIndex()),
        entry.reason().getLabel(),
        entry.superseded(),
        PassLog.formatId(entry.decisionId()),
        PassLog.toDecimal(entry.confidence()));
  }

  /** A composite key is one CSV record, as on the command line. */
  private static Value formatKey(Key key) {
    if (key.values().size() == 1) {
      return key.values().getFirst();
    }
    var line = new StringWriter();
    CsvWriter.builder()
        .bufferSize(0)
        .lineDelimiter(LineDelimiter.LF)
        .build(line)
        .writeRecord(Lists.transform(key.values(), Value::toString));
    return Value.of(line.getBuffer().substring(0, line.getBuffer().length() - 1));
  }
}
