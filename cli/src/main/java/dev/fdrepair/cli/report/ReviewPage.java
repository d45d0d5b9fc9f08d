package dev.fdrepair.cli.report;

import com.github.mustachejava.DefaultMustacheFactory;
import com.github.mustachejava.Mustache;
import com.google.common.base.Enums;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.net.UrlEscapers;
import com.google.common.primitives.Ints;
import dev.fdrepair.cli.report.ReviewForm.Field;
import dev.fdrepair.cli.report.ReviewForm.Outcome;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.ReviewQueue;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.RewriteLogReader;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.metrics.WebPage;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The page on which a person works through the pending decisions of a pass. Thread-safe. */
public final class ReviewPage implements WebPage {
  private static final int PAGE_SIZE = 10;
  private static final int MAX_LINKED_PASSES = 8;

  private final FdRepairClient client;
  private final Supplier<Mustache> template =
      Suppliers.memoize(
          () -> new DefaultMustacheFactory().compile("dev/fdrepair/cli/report/review.mustache"));

  record Link(String label, String url) {}

  /** {@code client} has every role, so the page checks that of each request. */
  public ReviewPage(FdRepairClient client) {
    this.client = client;
  }

  @Override
  public Response renderPage(Request request) {
    return reportFailure(
        request,
        () -> {
          String table = request.parameters().get("table");
          return renderTemplate(
              HttpURLConnection.HTTP_OK,
              table == null ? describeTables() : describeTable(table, request));
        });
  }

  @Override
  public Response submitForm(Request request) {
    return reportFailure(
        request,
        () -> {
          if (!request.role().includes(Role.ADMIN)) {
            throw new FdRepairException(
                ErrorCode.PERMISSION_DENIED, "only the user admin may review decisions");
          }
          String table = request.parameters().getOrDefault("table", "");
          int pass = parseNumber(request, "pass");
          int offset = parseNumber(request, "offset");
          TableDescriptor descriptor = client.getAdminClient().getTable(table);
          if (descriptor.getTableId()
              != Long.parseLong(request.parameters().getOrDefault("table_id", ""))) {
            throw new FdRepairException(
                ErrorCode.TABLE_NOT_FOUND,
                "The table has been replaced since the page was opened. Nothing was changed.");
          }
          PassLog log = PassLog.openLog(client, client.openTable(descriptor), pass);
          Outcome outcome = ReviewForm.submitForm(client, log, request.parameters());
          return new Redirect(
              ImmutableMap.of(
                  "table",
                  table,
                  "pass",
                  Integer.toString(pass),
                  "offset",
                  Integer.toString(offset),
                  "decision",
                  request.parameters().getOrDefault("decision", ""),
                  "done",
                  outcome.name()));
        });
  }

  private Map<String, Object> describeTables() {
    List<Link> links =
        Lists.transform(
            client.getAdminClient().listTables(),
            table -> new Link(table.getName(), createUrl(table.getName(), 0, 0)));
    return links.isEmpty()
        ? Map.of("notices", "The cluster has no tables.")
        : Map.of("hasTables", true, "tableLinks", links);
  }

  private Map<String, Object> describeTable(String table, Request request) {
    List<Pass> passes = client.getPassClient().listPasses(table).getPassesList();
    List<Pass> reviewable =
        passes.reversed().stream()
            .filter(pass ->
                RewriteLogReader.hasResult(pass)
                    && !pass.getOptions().hasTrialRules()
                    && countConflicts(pass) > 0)
            .toList();
    int number = parseNumber(request, "pass");
    if (number == 0 && reviewable.isEmpty()) {
      return Map.of("table", table, "notices", "No recent pass has made a decision.");
    }
    PassLog log =
        PassLog.openLog(
            client,
            client.openTable(table),
            number == 0 ? reviewable.getFirst().getNumber() : number);
    ReviewQueue queue = ReviewQueue.openQueue(client, log);
    Map<String, Object> model = describePendingDecisions(log, queue, request);
    queue.getLaterPasses().findUndo().ifPresent(undo -> model.put("undo", undo));
    model.put("limitViolations", List.copyOf(log.pass().getStatistics().getLimitViolationsList()));
    model.put("followsAction", request.parameters().containsKey("done"));
    model.put("table", table);
    model.put("pass", log.pass().getNumber());
    model.put("isDryRun", log.pass().getState() == Pass.State.DRY_RUN);
    model.put("totals", HtmlReport.createTotals(log.pass()));
    model.put("charts", listCharts(passes, log.pass().getStatistics()));
    model.put("notices", listNotices(log, queue, request));
    List<Link> links =
        Lists.transform(
            reviewable,
            pass ->
                new Link(
                    "%s %d, %s"
                        .formatted(
                            pass.getState() == Pass.State.DRY_RUN ? "Dry run" : "Pass",
                            pass.getNumber(),
                            getDate(pass)),
                    createUrl(table, pass.getNumber(), 0)));
    int visibleCount = Math.min(MAX_LINKED_PASSES, links.size());
    model.put("passLinks", links.subList(0, visibleCount));
    model.put("hasOlderPasses", visibleCount < links.size());
    model.put("olderPassLinks", links.subList(visibleCount, links.size()));
    return model;
  }

  private Map<String, Object> describePendingDecisions(
      PassLog log, ReviewQueue queue, Request request) {
    TableDescriptor table = log.table().getDescriptor();
    int number = log.pass().getNumber();
    int offset = parseNumber(request, "offset");
    List<DecisionRecord> decisions = readDecisions(queue, offset);
    if (decisions.isEmpty() && offset > 0) {
      // The earlier pages may still have pending decisions.
      offset = 0;
      decisions = readDecisions(queue, offset);
    }
    List<Field> fields =
        List.of(
            new Field(TOKEN_FIELD, request.formToken()),
            new Field("table", table.getName()),
            new Field("table_id", Long.toString(table.getTableId())),
            new Field("pass", Integer.toString(number)),
            new Field("offset", Integer.toString(offset)));
    PendingCards cards =
        PendingCards.readCards(
            client,
            log,
            decisions.subList(0, Math.min(PAGE_SIZE, decisions.size())),
            request.role().includes(Role.ADMIN) && queue.getLaterPasses().findSuccessor().isEmpty()
                ? fields
                : null);
    List<Link> links = new ArrayList<>();
    if (offset > 0) {
      links.add(
          new Link(
              "Previous", createUrl(table.getName(), number, Math.max(0, offset - PAGE_SIZE))));
    }
    if (decisions.size() > PAGE_SIZE) {
      links.add(new Link("Next", createUrl(table.getName(), number, offset + PAGE_SIZE)));
    }
    return new HashMap<>(
        Map.of("items", cards.items(), "hasSnapshot", cards.hasSnapshot(), "pageLinks", links));
  }

  private static List<DecisionRecord> readDecisions(ReviewQueue queue, int offset) {
    return FluentIterable.from(queue.readPendingDecisions(1))
        .skip(offset)
        .limit(PAGE_SIZE + 1)
        .toList();
  }

  /** A decision that was rejected in a dry run is no longer in its log. */
  private static String describeSubject(PassLog log, Request request) {
    long id = HexFormat.fromHexDigitsToLong(request.parameters().getOrDefault("decision", ""));
    return log.table().getReviewReader().findDecisions(log.pass(), Set.of(id)).stream()
        .map(decision -> ReviewForm.describeDecision(log, decision))
        .findFirst()
        .orElse("The decision " + PassLog.formatId(id));
  }

  private static List<String> listNotices(PassLog log, ReviewQueue queue, Request request) {
    List<String> notices = new ArrayList<>();
    Enums.getIfPresent(Outcome.class, request.parameters().getOrDefault("done", ""))
        .toJavaUtil()
        .ifPresent(outcome -> notices.add(describeSubject(log, request) + " " + outcome.message));
    queue
        .getLaterPasses()
        .findSuccessor()
        .map(ReviewForm::describeSuccessor)
        .or(() ->
            queue
                .getLaterPasses()
                .findNewerDryRun()
                .map(number ->
                    "Dry run %d is newer. After a reject here, that one can no longer be applied."
                        .formatted(number)))
        .ifPresent(notices::add);
    if (!request.role().includes(Role.ADMIN)) {
      notices.add(
          "The user %s can only read this page. To review, open it in a private window and log in as admin."
              .formatted(request.role().getUserName()));
    }
    return notices;
  }

  private static List<Chart> listCharts(List<Pass> passes, PassStatistics statistics) {
    List<Chart> charts =
        new ArrayList<>(
            List.of(
                createDailyChart("Conflicts by day (UTC)", passes, ReviewPage::countConflicts),
                createDailyChart(
                    "Rewrites by day (UTC)", passes, pass -> pass.getStatistics().getRewrites()),
                Chart.ofCounts("Rewrites by rule", statistics.getRewritesByRuleList()),
                Chart.ofCounts("Rewrites by column", statistics.getRewritesByColumnList())));
    charts.addAll(Chart.listSourceCharts(statistics));
    return charts;
  }

  private static Chart createDailyChart(
      String title, List<Pass> passes, ToLongFunction<Pass> counter) {
    var countsByDate = new TreeMap<LocalDate, Long>(Comparator.reverseOrder());
    passes.stream()
        .filter(
            pass -> PassKind.of(pass) == PassKind.REPAIR && pass.getState() == Pass.State.COMMITTED)
        .forEach(pass -> countsByDate.merge(getDate(pass), counter.applyAsLong(pass), Long::sum));
    return Chart.ofCounts(
        title,
        countsByDate.entrySet().stream()
            .map(day ->
                NamedCount.newBuilder()
                    .setName(day.getKey().toString())
                    .setCount(day.getValue())
                    .build())
            .toList());
  }

  private static long countConflicts(Pass pass) {
    return pass.getStatistics().getDecisions() + pass.getStatistics().getWithheldDecisions();
  }

  private static LocalDate getDate(Pass pass) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(pass.getStartTimeMillis()), ZoneOffset.UTC);
  }

  private static String createUrl(String table, int pass, int offset) {
    return "/review?table="
        + UrlEscapers.urlFormParameterEscaper().escape(table)
        + (pass == 0 ? "" : "&pass=" + pass)
        + (offset == 0 ? "" : "&offset=" + offset);
  }

  /** Returns 0 for an absent parameter. */
  private static int parseNumber(Request request, String name) {
    Integer number = Ints.tryParse(request.parameters().getOrDefault(name, "0"));
    if (number == null || number < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected a number as the parameter " + name);
    }
    return number;
  }

  private Response reportFailure(Request request, Supplier<Response> handler) {
    try {
      return handler.get();
    } catch (IllegalArgumentException _) {
      return renderError(
          request, HttpURLConnection.HTTP_BAD_REQUEST, "The form has a malformed field.");
    } catch (FdRepairException failure) {
      int status =
          switch (failure.getCode()) {
            case INVALID_INPUT, INVALID_RULES, LIMIT_EXCEEDED -> HttpURLConnection.HTTP_BAD_REQUEST;
            case PERMISSION_DENIED -> HttpURLConnection.HTTP_FORBIDDEN;
            case NOT_FOUND, TABLE_NOT_FOUND -> HttpURLConnection.HTTP_NOT_FOUND;
            default ->
                failure.getCode().isRetryable()
                    ? HttpURLConnection.HTTP_UNAVAILABLE
                    : HttpURLConnection.HTTP_CONFLICT;
          };
      String message = Strings.nullToEmpty(failure.getMessage());
      return renderError(
          request,
          status,
          failure.getCode().isRetryable() && request.parameters().containsKey(TOKEN_FIELD)
              ? message + ". Return to the decisions to see whether this one is still pending."
              : message);
    }
  }

  private Response renderError(Request request, int status, String message) {
    String table = request.parameters().get("table");
    Integer pass = Ints.tryParse(request.parameters().getOrDefault("pass", ""));
    Link back =
        table == null || pass == null || !request.parameters().containsKey(TOKEN_FIELD)
            ? new Link("All tables", "/review")
            : new Link(
                "Back to the decisions",
                createUrl(
                    table,
                    pass,
                    Objects.requireNonNullElse(
                        Ints.tryParse(request.parameters().getOrDefault("offset", "")), 0)));
    return renderTemplate(
        status,
        Map.of(
            "error",
            message,
            "backLink",
            back,
            "typedValue",
            Stream.ofNullable(request.parameters().get("value")).toList()));
  }

  private Response renderTemplate(int status, Map<String, Object> model) {
    var page = new StringWriter();
    template.get().execute(page, model);
    return new Html(status, page.toString());
  }
}
