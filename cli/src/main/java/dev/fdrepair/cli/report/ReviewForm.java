package dev.fdrepair.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.BaseEncoding;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The buttons of one decision: the model of {@code actions.mustache}, and what its forms do. */
record ReviewForm(List<Field> fields, boolean canResolve, String dependent, List<Choice> choices) {
  private static final int MAX_CHOICE_BYTES = 1_000;

  /** A browser changes the line breaks of a field, so cells travel in this encoding. */
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url();

  record Field(String name, String value) {}

  record Choice(String text, String encoded) {}

  /** What a submitted form has done. The next page's address names it, so it has no cell. */
  enum Outcome {
    ACCEPTED("The decision is accepted."),
    REJECTED("The decision is rejected. Its cells keep their old values, as exceptions."),
    PARTLY_REJECTED(
        "The decision is rejected, but cells whose rows have changed since the pass stay as they are."),
    RESOLVED("The group has the chosen value, and later passes keep it.");

    final String message;

    Outcome(String message) {
      this.message = message;
    }
  }

  /** {@code pageFields} identify the table, the pass and the page. */
  static ReviewForm createForm(
      PassLog log, DecisionRecord decision, DecisionCard card, List<Field> pageFields) {
    Rule rule = log.rules().get(decision.getRuleIndex());
    List<Field> fields = new ArrayList<>(pageFields);
    fields.add(new Field("decision", card.id()));
    fields.add(new Field("rule", encodeText(rule.text())));
    fields.add(
        new Field(
            "key",
            String.join(",", Lists.transform(decision.getKeyList(), ReviewForm::encodeText))));
    List<Choice> choices =
        card.rows().stream()
            .flatMap(row -> Stream.ofNullable(row.dependent()))
            .distinct()
            .filter(value ->
                value.getLength() <= MAX_CHOICE_BYTES && !NullMarkers.isMissingValue(value))
            .map(
                value -> new Choice(ReportCell.ofValue(value).text(), encodeText(value.toString())))
            .toList();
    // A resolve changes the table, after which a dry run could not be applied.
    boolean canResolve =
        log.pass().getState() == Pass.State.COMMITTED
            && rule.referenceTable() == null
            && decision.getKeyCount() == rule.determinant().size();
    return new ReviewForm(
        fields, canResolve, log.table().getSchema().getColumnName(rule.dependent()), choices);
  }

  /**
   * Blocks until the change has committed. Throws IllegalArgumentException for a malformed field.
   */
  static Outcome submitForm(PassClient passes, String table, int pass, Map<String, String> fields) {
    List<Long> ids = List.of(HexFormat.fromHexDigitsToLong(fields.getOrDefault("decision", "")));
    String choice = fields.get("choice");
    return switch (choice == null ? fields.getOrDefault("action", "") : "resolve") {
      case "accept" -> {
        passes.acceptDecisions(table, pass, ids);
        yield Outcome.ACCEPTED;
      }
      case "reject" -> {
        PassStatistics counts =
            commitPass(passes, table, client -> client.startReject(table, pass, ids))
                .getStatistics();
        yield counts.getCellsSkipped() + counts.getRewritesSuperseded() == 0
            ? Outcome.REJECTED
            : Outcome.PARTLY_REJECTED;
      }
      case "resolve" -> {
        String rule = decodeText(fields.getOrDefault("rule", ""));
        List<String> key =
            Splitter.on(',')
                .splitToStream(fields.getOrDefault("key", ""))
                .map(ReviewForm::decodeText)
                .toList();
        String value = choice == null ? fields.getOrDefault("value", "") : decodeText(choice);
        var _ = commitPass(passes, table, client -> client.startResolve(table, rule, key, value));
        // The reviewer has seen the decision's other columns too.
        passes.acceptDecisions(table, pass, ids);
        yield Outcome.RESOLVED;
      }
      default ->
          throw new IllegalArgumentException("expected the action accept, reject or resolve");
    };
  }

  private static Pass commitPass(
      PassClient passes, String table, ToIntFunction<PassClient> starter) {
    Pass pass = passes.runPass(table, starter, _ -> {});
    if (pass.getState() != Pass.State.COMMITTED) {
      throw new FdRepairException(ErrorCode.ABORTED, PassText.formatPass(pass));
    }
    return pass;
  }

  private static String encodeText(String text) {
    return ENCODING.encode(text.getBytes(UTF_8));
  }

  private static String decodeText(String encoded) {
    return new String(ENCODING.decode(encoded), UTF_8);
  }
}
