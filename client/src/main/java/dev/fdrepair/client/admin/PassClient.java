package dev.fdrepair.client.admin;

import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.Comparators;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.proto.AcceptRequest;
import dev.fdrepair.client.admin.proto.InspectRequest;
import dev.fdrepair.client.admin.proto.InspectResponse;
import dev.fdrepair.client.admin.proto.ListPassesRequest;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.load.proto.LoadUndo;
import dev.fdrepair.client.routing.ChangeOutcomes;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnicodeText;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Repair passes, undo, schedules, verify and check. Methods block and throw FdRepairException; an
 * aborted pass is a result, not an exception. A pass continues if its client exits. Thread-safe.
 */
public final class PassClient {
  /** The number of passes in one page of the history. */
  public static final int PAGE_SIZE = 1_000;

  private static final Duration SHORT_POLL_TIMEOUT = Duration.ofSeconds(8);

  private final AdminCalls calls;

  PassClient(AdminCalls calls) {
    this.calls = calls;
  }

  /** Returns a client whose reads, including their retries, end after {@code timeout}. */
  public PassClient withReadTimeout(Duration timeout) {
    return new PassClient(calls.withReadTimeout(LeaderRouter.clampTimeout(timeout)));
  }

  /** Starts a repair pass or a dry run, and returns its number. */
  public int startRepair(String table, PassOptions options) {
    return startPass(table, StartPassRequest.newBuilder().setRepair(options));
  }

  /** Starts to commit dry run number {@code pass}, and returns that same number. */
  public int startApply(String table, int pass) {
    return startPass(table, StartPassRequest.newBuilder().setApplyPass(pass));
  }

  /** Starts to undo pass number {@code pass}, and returns the undo's own pass number. */
  public int startUndo(String table, int pass) {
    return startPass(table, StartPassRequest.newBuilder().setUndoPass(pass));
  }

  /**
   * Starts to undo load number {@code load}, and returns the undo's own pass number.
   *
   * @param file if not empty, the only file to undo: its path, or the last elements of that
   * @param isDryRun whether to compute the counts and the log without changing the table
   */
  public int startLoadUndo(String table, int load, String file, boolean isDryRun) {
    var undo = LoadUndo.newBuilder().setLoad(load).setFile(file).setDryRun(isDryRun);
    return startPass(
        table, StartPassRequest.newBuilder().setReview(Review.newBuilder().setLoadUndo(undo)));
  }

  /**
   * Starts to reject decisions of pass number {@code pass}: restores their cells, or removes them
   * from a dry run, and records their exceptions. Returns the reject's own pass number.
   */
  public int startReject(String table, int pass, Collection<Long> decisionIds) {
    return startReview(
        table, Review.newBuilder().setPass(checkPassNumber(pass)).addAllDecisionIds(decisionIds));
  }

  /**
   * Like {@link #startReject}, for all decisions with at most {@code maxConfidence}, however many.
   */
  public int startRejectUpTo(String table, int pass, double maxConfidence) {
    return startReview(
        table,
        Review.newBuilder().setPass(checkPassNumber(pass)).setMaxConfidence((float) maxConfidence));
  }

  /**
   * Starts to give {@code value} to the group {@code key} of {@code rule}, as every later repair
   * then does too. Returns the pass number, which identifies the resolution.
   *
   * @param rule a current rule with one dependent, such as {@code zip -> city}
   * @param key the determinant's values, in schema order
   */
  public int startResolve(String table, String rule, List<String> key, String value) {
    return startResolve(table, 0, rule, key, value);
  }

  /**
   * Like {@link #startResolve(String, String, List, String)}, but unless {@code rulesVersion} is 0,
   * throws FAILED_PRECONDITION if the table's rules have another version.
   */
  public int startResolve(
      String table, int rulesVersion, String rule, List<String> key, String value) {
    key.forEach(cell -> UnicodeText.checkEncodable(cell, "the key"));
    var resolution =
        Resolution.newBuilder()
            .setRulesVersion(rulesVersion)
            .setRule(rule)
            .addAllKey(key)
            .setValue(UnicodeText.checkEncodable(value, "the value"));
    return startReview(table, Review.newBuilder().setResolution(resolution));
  }

  /** Starts to delete the resolution of pass number {@code pass}. Its cells keep their values. */
  public int startResolutionDeletion(String table, int pass) {
    return startReview(table, Review.newBuilder().setDeletedResolution(checkPassNumber(pass)));
  }

  /**
   * Marks decisions of pass number {@code pass} as reviewed, also where other passes repeat them.
   */
  public void acceptDecisions(String table, int pass, Collection<Long> decisionIds) {
    calls.changeState(
        AdminMethods.ACCEPT_DECISIONS,
        AcceptRequest.newBuilder()
            .setTable(table)
            .setTableId(calls.fetchTableId(table))
            .setPass(checkPassNumber(pass))
            .addAllDecisionIds(decisionIds)
            .build());
  }

  /**
   * Returns the table's resolutions, and unless {@code pass} is 0, that pass's reviewed decisions.
   */
  public ReviewState getReviewState(String table, int pass) {
    return calls.callLeader(AdminMethods.GET_REVIEW_STATE, createPassRequest(table, pass));
  }

  /** Starts to delete exceptions, and returns the pass number of that change. */
  public int startExceptionDeletion(String table, Collection<Long> exceptionIds) {
    return startReview(table, Review.newBuilder().addAllDecisionIds(exceptionIds));
  }

  /**
   * Returns the pass once it has ended. Until then, reports it to {@code progressListener}. Throws
   * OUTCOME_UNKNOWN if the wait fails, because the pass continues; it can be awaited again. ABORTED
   * means that the client was closed or the thread interrupted before the call. No error means that
   * the pass has been aborted.
   */
  public Pass awaitPass(String table, int pass, Consumer<Pass> progressListener) {
    boolean canWait =
        !Thread.currentThread().isInterrupted() && !calls.controller().getRouter().isClosed();
    try {
      return bindTable(table).pollPass(table, pass, progressListener);
    } catch (FdRepairException failure) {
      throw switch (failure.getCode()) {
        case NOT_FOUND, TABLE_NOT_FOUND, INVALID_INPUT, UNAUTHENTICATED, PERMISSION_DENIED ->
            failure;
        default -> canWait ? ChangeOutcomes.createUnknownOutcomeError(failure) : failure;
      };
    }
  }

  /**
   * Starts a pass of {@code table} with {@code starter}, which returns its number, and returns the
   * pass once it has ended. Every failure after the start is OUTCOME_UNKNOWN.
   */
  public Pass runPass(
      String table, ToIntFunction<PassClient> starter, Consumer<Pass> progressListener) {
    PassClient passes = bindTable(table);
    int pass = starter.applyAsInt(passes);
    return ChangeOutcomes.readOutcome(() -> passes.pollPass(table, pass, progressListener));
  }

  /** Runs a repair pass with {@link #runPass}. */
  public Pass repairTable(String table, PassOptions options) {
    return runPass(table, passes -> passes.startRepair(table, options), _ -> {});
  }

  /**
   * Cancels the running pass and returns it once it has ended, or nothing if none was running. The
   * result is a committed pass if the commit came first.
   */
  public Optional<Pass> abortPass(String table) {
    PassClient passes = bindTable(table);
    for (Pass pass : passes.fetchPage(table, 0, true).getPassesList()) {
      if (pass.getState() == Pass.State.RUNNING) {
        PassRequest.Builder request = passes.createPassRequest(table, pass.getNumber()).toBuilder();
        calls.changeStateOnce(
            AdminMethods.ABORT_PASS, position -> request.setKnownPosition(position).build());
        return Optional.of(
            ChangeOutcomes.readOutcome(() -> passes.pollPass(table, pass.getNumber(), _ -> {})));
      }
    }
    return Optional.empty();
  }

  /** Returns pass number {@code pass}, or throws NOT_FOUND. */
  public Pass getPass(String table, int pass) {
    return calls.callLeader(AdminMethods.GET_PASS, createPassRequest(table, pass));
  }

  /** Returns the table's schedule and its recent passes, which include the latest 1,000. */
  public PassList listPasses(String table) {
    return listPasses(table, 0);
  }

  /** Returns the table's schedule and one page of its passes, from number {@code firstPass} on. */
  public PassList listPasses(String table, int firstPass) {
    PassClient passes = bindTable(table);
    boolean isRecentOnly = firstPass <= 0;
    int maxCount = isRecentOnly ? Integer.MAX_VALUE : PAGE_SIZE;
    PassList.Builder list = PassList.newBuilder().setNextPass(Math.max(1, firstPass));
    while (list.getNextPass() != 0 && list.getPassesCount() < maxCount) {
      PassList page = passes.fetchPage(table, list.getNextPass(), isRecentOnly);
      list.clearNextPass().clearScheduleIntervalMillis().mergeFrom(page);
    }
    while (list.getPassesCount() > maxCount) {
      int lastIndex = list.getPassesCount() - 1;
      list.setNextPass(list.getPasses(lastIndex).getNumber()).removePasses(lastIndex);
    }
    return list.build();
  }

  /** A response has fewer than {@link #PAGE_SIZE} passes if they are large. */
  private PassList fetchPage(String table, int firstPass, boolean isRecentOnly) {
    return calls.callLeader(
        AdminMethods.LIST_PASSES,
        createListRequest(table).setFirstPass(firstPass).setRecentOnly(isRecentOnly).build());
  }

  /** Returns whether the nodes have updated the index that lets a pass skip the unchanged rows. */
  public RetainedIndexStatus getRetainedIndexStatus(String table) {
    return calls.callLeader(
        AdminMethods.GET_RETAINED_INDEX_STATUS, TableName.newBuilder().setName(table).build());
  }

  /** Returns all of the table's passes in order. They are fetched during the iteration. */
  public Iterable<Pass> readAllPasses(String table) {
    Iterable<PassList> pages =
        () -> {
          PassClient passes = bindTable(table);
          return new AbstractSequentialIterator<PassList>(passes.fetchPage(table, 1, false)) {
            @Override
            protected @Nullable PassList computeNext(PassList page) {
              return page.getNextPass() == 0
                  ? null
                  : passes.fetchPage(table, page.getNextPass(), false);
            }
          };
        };
    return FluentIterable.from(pages).transformAndConcat(PassList::getPassesList);
  }

  /** Returns the passes that have one of the ascending {@code operationIds}, in order. */
  public List<Pass> findPasses(String table, Collection<Long> operationIds) {
    return FluentIterable.from(Iterables.partition(operationIds, PAGE_SIZE))
        .transform(ids -> createListRequest(table).addAllOperationIds(ids).build())
        .transformAndConcat(
            request -> calls.callLeader(AdminMethods.LIST_PASSES, request).getPassesList())
        .toList();
  }

  /** Deletes the records, snapshots and rewrite logs of the passes before number {@code pass}. */
  public void deletePassesBefore(String table, int pass) {
    calls.changeState(
        AdminMethods.DELETE_PASSES,
        createPassRequest(table, pass).toBuilder().setTableId(calls.fetchTableId(table)).build());
  }

  /** Starts a pass with default options every {@code interval}; zero turns the schedule off. */
  public void setSchedule(String table, Duration interval) {
    var request =
        ScheduleRequest.newBuilder()
            .setRequestId(calls.createRequestId())
            .setTable(table)
            .setTableId(calls.fetchTableId(table))
            .setIntervalMillis(interval.toMillis());
    calls.changeStateOnce(
        AdminMethods.SET_SCHEDULE, position -> request.setKnownPosition(position).build());
  }

  /**
   * Counts the violating groups of pass {@code pass}'s repaired snapshot, or with 0 the table's.
   */
  public ViolationReport verifyTable(String table, int pass, Consumer<String> phaseListener) {
    var request = InspectRequest.newBuilder().setKind(InspectRequest.Kind.VERIFY).setPass(pass);
    return inspectTable(request.setTable(table), phaseListener);
  }

  /** Describes the live table's violations, with samples. */
  public ViolationReport checkTable(String table, Consumer<String> phaseListener) {
    var request = InspectRequest.newBuilder().setKind(InspectRequest.Kind.CHECK);
    return inspectTable(request.setTable(table), phaseListener);
  }

  /**
   * Like {@link #checkTable}, under the rules file {@code rulesText}. The table's rules stay as
   * they are.
   */
  public ViolationReport checkRules(
      String table, String rulesText, Consumer<String> phaseListener) {
    return inspectTable(createTrialCheck(table, rulesText), phaseListener);
  }

  /** Like {@link #checkRules}, but it does not predict the guards, which can cost a dry run. */
  public ViolationReport countViolations(
      String table, String rulesText, Consumer<String> phaseListener) {
    return inspectTable(createTrialCheck(table, rulesText).setOnlyCounts(true), phaseListener);
  }

  private static InspectRequest.Builder createTrialCheck(String table, String rulesText) {
    return InspectRequest.newBuilder()
        .setKind(InspectRequest.Kind.CHECK)
        .setTable(table)
        .setTrialRules(UnicodeText.checkEncodable(rulesText, "the rules"));
  }

  private static int checkPassNumber(int pass) {
    if (pass < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected a pass number from 1, but got " + pass);
    }
    return pass;
  }

  private int startReview(String table, Review.Builder review) {
    return startPass(table, StartPassRequest.newBuilder().setReview(review));
  }

  private int startPass(String table, StartPassRequest.Builder request) {
    request
        .setRequestId(calls.createRequestId())
        .setTable(table)
        .setTableId(calls.fetchTableId(table));
    return calls
        .changeStateOnce(
            AdminMethods.START_PASS, position -> request.setKnownPosition(position).build())
        .getPass();
  }

  private ViolationReport inspectTable(
      InspectRequest.Builder builder, Consumer<String> phaseListener) {
    InspectRequest request =
        builder
            .setRequestId(calls.createRequestId())
            .setTableId(calls.fetchTableId(builder.getTable()))
            .build();
    while (true) {
      InspectResponse response = calls.callLeader(AdminMethods.INSPECT_TABLE, request);
      if (response.hasReport()) {
        return response.getReport();
      }
      phaseListener.accept(response.getPhase());
    }
  }

  private Pass pollPass(String table, int pass, Consumer<Pass> progressListener) {
    while (true) {
      Pass current = fetchProgress(createPassRequest(table, pass));
      if (current.getState() != Pass.State.RUNNING) {
        return current;
      }
      progressListener.accept(current);
    }
  }

  /**
   * A long pass takes thousands of polls, and the read timeout covers only three lost messages. So
   * each poll starts with short attempts, and a slow leader then gets the whole read timeout.
   */
  private Pass fetchProgress(PassRequest request) {
    try {
      return calls
          .withReadTimeout(Comparators.min(SHORT_POLL_TIMEOUT, calls.readTimeout()))
          .callLeader(AdminMethods.AWAIT_PASS, request);
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.OVERLOADED) {
        throw failure;
      }
      return calls.callLeader(AdminMethods.AWAIT_PASS, request);
    }
  }

  /** Returns a client whose requests cannot reach a later table with the name {@code table}. */
  private PassClient bindTable(String table) {
    return new PassClient(calls.withExpectedTable(new ExpectedTable(calls.fetchTableId(table), 0)));
  }

  private PassRequest createPassRequest(String table, int pass) {
    return PassRequest.newBuilder()
        .setTable(AdminCalls.checkTableName(table))
        .setTableId(calls.expectedTable().tableId())
        .setPass(pass)
        .build();
  }

  private ListPassesRequest.Builder createListRequest(String table) {
    return ListPassesRequest.newBuilder()
        .setTable(AdminCalls.checkTableName(table))
        .setTableId(calls.expectedTable().tableId());
  }
}
