package dev.fdrepair.testkit.scenario;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One zip under the rules {@code zip -> city} and {@code city -> state}. It has two original rows,
 * and any files of any loads add rows with the wrong city and state, which outvote them. The wrong
 * values stay in the original rows until every file that voted for them has been undone.
 */
final class GroupModel {
  private static final int ORIGINAL_ROW_COUNT = 2;
  private static final int FILE_ROW_COUNT = 5;

  private final String zip;

  /** The files that have not been undone, and whose rows nobody has deleted. */
  private final List<FeedFile> presentFiles = new ArrayList<>();

  /** The files that outvoted the original rows and have not been undone, with or without rows. */
  private final Set<FeedFile> votingFiles = new HashSet<>();

  private boolean isFirstCityWritten;

  /** {@code step} makes the keys of the file's rows unique. */
  record FeedFile(int step, int load, int file) {}

  GroupModel(String zip) {
    this.zip = zip;
  }

  List<String> listOriginalIds() {
    return IntStream.range(0, ORIGINAL_ROW_COUNT)
        .mapToObj(index -> zip + " original " + index)
        .toList();
  }

  List<String> listFeedIds(int step) {
    return IntStream.range(0, FILE_ROW_COUNT)
        .mapToObj(index -> zip + " feed " + step + "-" + index)
        .toList();
  }

  Map<String, String> createCells(boolean isCityWrong, boolean isStateWrong) {
    return Map.of(
        "zip", zip,
        "city", (isCityWrong ? "Tulsa " : "Boston ") + zip,
        "state", (isStateWrong ? "Oklahoma " : "Massachusetts ") + zip);
  }

  void addFile(FeedFile file) {
    presentFiles.add(file);
  }

  void repairRows() {
    if (votingFiles.isEmpty()) {
      votingFiles.addAll(presentFiles);
    }
  }

  boolean isSpread() {
    return !votingFiles.isEmpty();
  }

  /** A client deletes the rows of one of the voting files. Returns their keys. */
  List<String> deleteVotingRows() {
    List<FeedFile> files = presentFiles.stream().filter(votingFiles::contains).limit(1).toList();
    presentFiles.removeAll(files);
    return files.stream().flatMap(file -> listFeedIds(file.step).stream()).toList();
  }

  /** A client writes the wrong city into the first row, which has it already. */
  void confirmFirstCity() {
    isFirstCityWritten = true;
  }

  /** Whether the two original rows disagree, so that the next pass would have to break a tie. */
  boolean hasTie() {
    return isFirstCityWritten && !isSpread();
  }

  void undoFiles(int load, Set<Integer> files) {
    presentFiles.removeIf(file -> file.load == load && files.contains(file.file));
    votingFiles.removeIf(file -> file.load == load && files.contains(file.file));
  }

  Map<String, Map<String, String>> listRows() {
    Map<String, Map<String, String>> rows = new TreeMap<>();
    for (String id : listOriginalIds()) {
      rows.put(id, createCells(isSpread() || (isFirstCityWritten && rows.isEmpty()), isSpread()));
    }
    Map<String, String> feedCells = new TreeMap<>(createCells(true, true));
    feedCells.put(KeyModel.SEQUENCE_COLUMN, "1");
    presentFiles.forEach(file -> listFeedIds(file.step).forEach(id -> rows.put(id, feedCells)));
    return rows;
  }
}
