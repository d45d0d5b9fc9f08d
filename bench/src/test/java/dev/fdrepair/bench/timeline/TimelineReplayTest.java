package dev.fdrepair.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.bench.timeline.TimelineScore.Fraction;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.timeline.Event;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import dev.fdrepair.workload.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TimelineReplayTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "customer", "phone"), List.of("id"), List.of());
  private static final int ROW_COUNT = 3;

  private final List<Event> events = new ArrayList<>();

  @Test
  void voteOverwritesACorrectEditOfOneRow() {
    loadRows("old");
    changeTruth("new");
    editPhone(1, "new");
    TimelineScore score = replayWithVote(0);
    assertThat(score.precision()).isEqualTo(new Fraction(0, 1));
    assertThat(score.correctEditsOverwritten()).isEqualTo(new Fraction(1, 1));
    assertThat(score.wrongCellsWithoutRepair()).isEqualTo(2);
    assertThat(score.wrongCells()).isEqualTo(3);
    assertThat(score.getWrongRewrites()).isEqualTo(1);
    assertThat(score.recall()).isEqualTo(new Fraction(0, 2));
    assertThat(score.violations()).isZero();
  }

  @Test
  void replacingAnOutdatedEditIsNoOverwrite() {
    loadRows("old");
    changeTruth("new");
    editPhone(1, "new");
    changeTruth("old");
    TimelineScore score = replayWithVote(0);
    assertThat(score.correctEditsOverwritten()).isEqualTo(new Fraction(0, 1));
    assertThat(score.getErrorReduction()).isEqualTo(1);
    assertThat(score.recall()).isEqualTo(new Fraction(1, 1));
  }

  @Test
  void repeatedMistakeSpreadsUnlessAPassFollowsEachWrite() {
    loadRows("true");
    editPhone(0, "typo");
    editPhone(1, "typo");
    assertThat(replayWithVote(0).mistakenEditsSpread()).isEqualTo(new Fraction(2, 2));
    assertThat(replayWithVote(1).mistakenEditsSpread()).isEqualTo(new Fraction(0, 2));
  }

  @Test
  void clusterLeavesNoViolationAndIsMorePreciseThanTheVote() {
    var command = new TimelineCommand();
    command.rowCount = 4_000;
    command.dayCount = 2;
    TimelineReport report = command.createReport();
    assertThat(report.repair().violations()).isZero();
    assertThat(report.repair().confidentPrecision().total())
        .isStrictlyBetween(0L, report.repair().precision().total());
    assertThat(report.repair().precision().getRatio())
        .isGreaterThan(report.majorityVote().precision().getRatio());
  }

  private void loadRows(String phone) {
    changeTruth(phone);
    for (int id = 0; id < ROW_COUNT; id++) {
      var cells = Map.of(0, Integer.toString(id), 1, "C1", 2, phone);
      events.add(new Event.Load(List.of(new RowUpdate(id, cells, "load"))));
    }
  }

  private void changeTruth(String phone) {
    for (int id = 0; id < ROW_COUNT; id++) {
      events.add(new Event.TruthChange(id, List.of(Integer.toString(id), "C1", phone)));
    }
  }

  private void editPhone(int rowId, String phone) {
    events.add(
        new Event.Write(0, Event.Writer.STAFF, new RowUpdate(rowId, Map.of(2, phone), "edit")));
  }

  private TimelineScore replayWithVote(int writesPerPass) {
    List<Event> allEvents = new ArrayList<>(events);
    allEvents.add(new Event.NightEnd());
    var timeline = new Timeline(SCHEMA, "customer -> phone", Set.of(1), allEvents);
    return new TimelineReplay(timeline, new MajorityVote(), writesPerPass, 0).replayEvents();
  }
}
