package dev.fdrepair.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.run.KeyedInput;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.ReportingRows;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.csv.CsvRecords;
import dev.fdrepair.formats.io.TemporaryDirectory;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which {@code run} and {@code check} load files into a temporary cluster. */
final class TemporaryTableOptions {
  private static final long MAX_SMALL_INPUT_BYTES = 32 << 20;

  @Option(
      names = "--key",
      paramLabel = "COLUMNS",
      order = 10,
      description = "The columns that identify a row. Default: the row number.")
  @Nullable String keyColumns;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      order = 11,
      description =
          "The node count of the temporary cluster, whose data goes in $TMPDIR. Default: 3.")
  int nodeCount = ClusterStartCommand.DEFAULT_NODE_COUNT;

  @Option(
      names = "--rules-encoding",
      paramLabel = "NAME",
      order = 53,
      converter = CsvDialectOptions.EncodingConverter.class,
      description = "The encoding of the rules file. Default: UTF-8.")
  Charset rulesEncoding = UTF_8;

  @Option(
      names = "--reference",
      paramLabel = "TABLE=PATH",
      order = 12,
      description = "The file of a table that a rule names after `from`. May be repeated.")
  Map<String, Path> referencePaths = new LinkedHashMap<>();

  @Option(
      names = "--store-placeholders",
      order = 54,
      description = "Read a change feed's placeholder for an unchanged value as text.")
  boolean storesPlaceholders;

  @Mixin CsvInputOptions csv;

  KeyedInput openInput(Path path, Terminal terminal) {
    return KeyedInput.of(
        CsvInputOptions.openFiles(List.of(path), csv.toCsvOptions(), terminal),
        CsvRecords.parseColumnNames(keyColumns));
  }

  /**
   * Starts a cluster, loads {@code input} and its rules, calls {@code action} and deletes the
   * cluster.
   */
  <T> T runOnTable(
      KeyedInput input, Path rulesPath, Terminal terminal, Function<FdRepairClient, T> action) {
    RulesFile rules = RulesFile.readFile(rulesPath, rulesEncoding, "--rules-encoding");
    List<KeyedInput> references =
        openReferences(input, rules.checkRules(input.getSchema()).listReferenceTables(), terminal);
    try (var directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.createTemporary(directory, nodeCount);
      boolean isSmall = input.files().getByteCount() <= MAX_SMALL_INPUT_BYTES;
      cluster.start(
          isSmall ? NodeOptions.SHORT_LIVED : NodeOptions.TEMPORARY, terminal::printProgress);
      try (FdRepairClient client = Clients.connect(cluster.getDirectory())) {
        for (KeyedInput table : Iterables.concat(references, List.of(input))) {
          client
              .getLoader()
              .loadRows(
                  storesPlaceholders
                      ? table.loadRequest().withStoredPlaceholders()
                      : table.loadRequest(),
                  new ReportingRows(
                      table.rows(),
                      report -> report.getNoticesList().forEach(terminal::printNotice)),
                  LoadCommand.createProgressListener(terminal));
        }
        client.getAdminClient().setRules(input.getTableName(), rules.text());
        return action.apply(client);
      }
    }
  }

  private List<KeyedInput> openReferences(
      KeyedInput input, List<String> tables, Terminal terminal) {
    for (String table : referencePaths.keySet()) {
      if (!tables.contains(table)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "--reference names table \"%s\", but no rule has `from %s`".formatted(table, table));
      }
    }
    List<KeyedInput> references = new ArrayList<>();
    for (String table : tables) {
      Path path = referencePaths.get(table);
      if (path == null) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the rules need reference table \"%s\"; pass --reference %s=PATH"
                .formatted(table, table));
      }
      CsvOptions options = csv.toCsvOptions().withOption(CsvOptions.COLUMNS, null);
      references.add(
          input.createReference(
              table, CsvInputOptions.openFiles(List.of(path), options, terminal)));
    }
    return references;
  }
}
