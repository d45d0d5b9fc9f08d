package dev.fdrepair.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.BaseEncoding;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.DecisionLine;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.ReviewQueue;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    ACCEPTED("is accepted."),
    REJECTED("is rejected. Its cells keep their old values, as exceptions."),
    PARTLY_REJECTED(
        "is rejected, but cells whose rows have changed since the pass stay as they are."),
    NOT_RESTORED("has only cells whose rows have changed since the pass, so nothing was restored."),
    RESOLVED("is resolved. Its group has the chosen value, and later passes keep it.");

    /** Follows the name of the decision. */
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
            String.join(
                ",", Lists.transform(card.groupKey(), cell -> encodeText(cell.toString())))));
    List<Choice> choices =
        card.rows().stream()
            .flatMap(row -> Stream.ofNullable(row.dependent()))
            .distinct()
            .filter(value ->
                value.getLength() <= MAX_CHOICE_BYTES && !NullMarkers.isMissingValue(value))
            .map(value -> new Choice(formatChoice(value), encodeText(value.toString())))
            .toList();
    // A resolve changes the table, after which a dry run could not be applied.
    boolean canResolve =
        log.pass().getState() == Pass.State.COMMITTED
            && rule.referenceTable() == null
            && !card.groupKey().isEmpty()
            && card.groupKey().stream().noneMatch(NullMarkers::isMissingValue)
            // The rows of a key repair have left the group, so a resolve would skip them.
            && (decision.getRewrites() == 0
                || decision.getChosenList().stream()
                    .noneMatch(cell -> rule.determinant().contains(cell.getColumn())));
    return new ReviewForm(
        fields, canResolve, log.table().getSchema().getColumnName(rule.dependent()), choices);
  }

  /** Quotes show the padding of a value. */
  private static String formatChoice(Value value) {
    String text = ReportCell.ofValue(value).text();
    return text.equals(text.strip()) ? text : "'" + text + "'";
  }

  /**
   * Blocks until the change has committed. Throws IllegalArgumentException for a malformed field,
   * and FAILED_PRECONDITION if the form is outdated.
   */
  static Outcome submitForm(FdRepairClient client, PassLog log, Map<String, String> fields) {
    TableDescriptor descriptor = log.table().getDescriptor();
    PassClient passes =
        client.getAdminClient().withExpectedTable(ExpectedTable.of(descriptor)).getPassClient();
    String table = descriptor.getName();
    int pass = log.pass().getNumber();
    DecisionRecord decision =
        getPendingDecision(
            client, log, HexFormat.fromHexDigitsToLong(fields.getOrDefault("decision", "")));
    List<Long> ids = List.of(decision.getId());
    String choice = fields.get("choice");
    return switch (choice == null ? fields.getOrDefault("action", "") : "resolve") {
      case "accept" -> {
        passes.acceptDecisions(table, pass, ids);
        yield Outcome.ACCEPTED;
      }
      case "reject" -> {
        PassStatistics counts =
            commitPass(passes, table, starter -> starter.startReject(table, pass, ids))
                .getStatistics();
        long skippedCount = counts.getCellsSkipped() + counts.getRewritesSuperseded();
        yield skippedCount == 0
            ? Outcome.REJECTED
            : skippedCount < decision.getRewrites() || log.pass().getState() == Pass.State.DRY_RUN
                ? Outcome.PARTLY_REJECTED
                : Outcome.NOT_RESTORED;
      }
      case "resolve" -> {
        String rule = decodeText(fields.getOrDefault("rule", ""));
        List<String> key =
            Splitter.on(',')
                .splitToStream(fields.getOrDefault("key", ""))
                .map(ReviewForm::decodeText)
                .toList();
        // A browser sends each typed line break as CRLF.
        String value =
            choice == null
                ? fields.getOrDefault("value", "").replace("\r\n", "\n")
                : decodeText(choice);
        if (!hasCurrentRule(client, log, decision)) {
          throw createOutdatedError(
              "The rule of this decision has changed since pass " + pass + ".");
        }
        var _ =
            commitPass(
                passes,
                table,
                starter ->
                    starter.startResolve(table, descriptor.getRulesVersion(), rule, key, value));
        // The reviewer has seen the decision's other columns too.
        passes.acceptDecisions(table, pass, ids);
        yield Outcome.RESOLVED;
      }
      default ->
          throw new IllegalArgumentException("expected the action accept, reject or resolve");
    };
  }

  /**
   * The page of the form may be older than another review, or than a pass that has replaced its dry
   * run.
   */
  private static DecisionRecord getPendingDecision(FdRepairClient client, PassLog log, long id) {
    ReviewQueue queue = ReviewQueue.openQueue(client, log);
    Optional<Integer> successor = queue.getLaterPasses().findSuccessor();
    if (successor.isPresent()) {
      throw createOutdatedError(describeSuccessor(successor.get()));
    }
    if (log.pass().getRemovedDecisionIdsList().contains(id)) {
      throw createOutdatedError("This decision is already rejected.");
    }
    List<DecisionRecord> decisions =
        log.table().getReviewReader().findDecisions(log.pass(), Set.of(id));
    if (decisions.isEmpty()) {
      throw createOutdatedError("Pass " + log.pass().getNumber() + " no longer has this decision.");
    }
    Optional<String> review = queue.findReview(decisions.getFirst());
    if (review.isPresent()) {
      throw createOutdatedError(
          describeDecision(log, decisions.getFirst()) + " " + review.get() + ".");
    }
    return decisions.getFirst();
  }

  static String describeSuccessor(int successor) {
    return "Pass %d has repaired the table since this dry run, so review that pass."
        .formatted(successor);
  }

  /** Returns the subject of a sentence about {@code decision}. */
  static String describeDecision(PassLog log, DecisionRecord decision) {
    DecisionLine line = DecisionLine.of(log, decision);
    return TerminalText.escapeInvisible(
        "The decision under %s for %s".formatted(line.rule(), line.formatKey()));
  }

  private static boolean hasCurrentRule(
      FdRepairClient client, PassLog log, DecisionRecord decision) {
    TableDescriptor table = log.table().getDescriptor();
    Rule shown = log.rules().get(decision.getRuleIndex());
    return client.getAdminClient().readRules(table, table.getRulesVersion()).stream()
        .anyMatch(rule ->
            rule.determinant().equals(shown.determinant())
                && rule.dependent() == shown.dependent()
                && rule.conditions().equals(shown.conditions()));
  }

  private static FdRepairException createOutdatedError(String cause) {
    return new FdRepairException(ErrorCode.FAILED_PRECONDITION, cause + " Nothing was changed.");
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
