package dev.fdrepair.client.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.InsertedRow;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.NearDuplicateResponse.Match;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Refuses a staged load whose inserted rows repeat stored rows under keys that are written
 * differently. The shards first scan a fraction of their rows for a sample of the inserted rows.
 * Only if that finds a near duplicate, they scan all rows for the exact verdict on the sample.
 */
final class NearDuplicateCheck {
  private static final int SAMPLE_SIZE = 1024;

  /** The near duplicates that the first scan is expected to find if every sampled row has one. */
  private static final int EXPECTED_MATCH_COUNT = 24;

  /** Distinct keys fold alike by chance, as 7.1 and 7.10 do, but not in this share of the rows. */
  private static final double MIN_REFUSED_SHARE = 0.2;

  /** Fewer rewritten key values, or fewer rows of one of several files, can be a coincidence. */
  private static final int MIN_EVIDENCE_COUNT = 3;

  /**
   * A column identifies rows if this share of its values occurs once in the sample and the table.
   */
  private static final double MIN_UNIQUE_SHARE = 0.95;

  private static final int MAX_COMPARED_COLUMN_COUNT = 3;
  private static final int MAX_AFFIX_COLUMN_COUNT = 64;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);

  private final NodeCalls calls;
  private final ControllerClient controller;
  private final LoadPlan plan;
  private final List<InsertedRow> sample;

  NearDuplicateCheck(
      NodeCalls calls,
      ControllerClient controller,
      LoadPlan plan,
      Collection<FinishShardResponse> shards) {
    this.calls = calls;
    this.controller = controller;
    this.plan = plan;
    Set<String> commonFormats = new HashSet<>(shards.iterator().next().getKeyFormatsList());
    shards.forEach(shard -> commonFormats.retainAll(shard.getKeyFormatsList()));
    sample =
        commonFormats.isEmpty()
            ? shards.stream().flatMap(shard -> shard.getSampleList().stream()).toList()
            : List.of();
  }

  static int getSampleSizePerShard(int shardCount) {
    return Math.ceilDiv(SAMPLE_SIZE, shardCount);
  }

  /** Throws INVALID_INPUT, or returns a notice if it has accepted some near duplicates. */
  List<String> checkInserts(LoadInput input, InputLayout layout) {
    if (sample.isEmpty()) {
      return List.of();
    }
    NearDuplicateRequest.Builder request = createRequest();
    int maxStride = Math.max(1, sample.size() / EXPECTED_MATCH_COUNT);
    List<Match> screenedMatches = findMatches(request.setMaxStride(maxStride));
    if (screenedMatches.isEmpty()) {
      return List.of();
    }
    if (screenedMatches.stream().anyMatch(Match::getIsAffix)) {
      // Any column that the feed has left unchanged can show that the pairs are the same rows.
      listColumns().stream()
          .filter(column -> column.getCellHashesList().stream().distinct().count() > 1)
          .limit(MAX_AFFIX_COLUMN_COUNT)
          .forEach(request::addRepeatingColumns);
    }
    List<Match> matches = findMatches(request.clearMaxStride());
    List<Match> nearDuplicates = selectNearDuplicates(matches, request);
    if (nearDuplicates.isEmpty()) {
      return List.of();
    }
    Function<Match, Integer> fileFinder = match -> layout.findFile(getRow(match).getSourceTag());
    Multiset<Integer> sampledFiles =
        HashMultiset.create(Lists.transform(sample, row -> layout.findFile(row.getSourceTag())));
    if (nearDuplicates.getFirst().getIsPadding() || isFrequent(nearDuplicates, sample.size())) {
      throw createRefusal(nearDuplicates, sample.size(), input);
    }
    Multimaps.index(nearDuplicates, fileFinder::apply)
        .asMap()
        .forEach((file, fileMatches) -> {
          if (countRows(fileMatches) >= MIN_EVIDENCE_COUNT
              && isFrequent(fileMatches, sampledFiles.count(file))) {
            throw createRefusal(List.copyOf(fileMatches), sampledFiles.count(file), input);
          }
        });
    return List.of(describeMatches(nearDuplicates, sample.size(), input) + "; they are inserted");
  }

  private NearDuplicateRequest.Builder createRequest() {
    NearDuplicateRequest.Builder request =
        NearDuplicateRequest.newBuilder().setId(plan.getId()).setComparesAffixes(true);
    sample.forEach(row -> request.addAllKeyCells(row.getKeyList()));
    listColumns().stream()
        .filter(column -> isMostlyUnique(column.getCellHashesList()))
        .limit(MAX_COMPARED_COLUMN_COUNT)
        .forEach(request::addColumns);
    return request;
  }

  private List<NearDuplicateRequest.ComparedColumn> listColumns() {
    return IntStream.range(0, sample.getFirst().getCellHashesCount())
        .filter(
            cell -> !plan.hasIfNewerColumn() || plan.getColumns(cell) != plan.getIfNewerColumn())
        .mapToObj(cell ->
            NearDuplicateRequest.ComparedColumn.newBuilder()
                .setColumn(plan.getColumns(cell))
                .addAllCellHashes(Lists.transform(sample, row -> row.getCellHashes(cell)))
                .build())
        .toList();
  }

  /** The hash 0 is that of an empty cell. */
  private static boolean isMostlyUnique(List<Long> cellHashes) {
    Multiset<Long> counts = HashMultiset.create(cellHashes);
    counts.setCount(0L, 0);
    return counts.size() >= MIN_REFUSED_SHARE * cellHashes.size()
        && counts.elementSet().size() >= MIN_UNIQUE_SHARE * counts.size();
  }

  private List<Match> findMatches(NearDuplicateRequest.Builder request) {
    List<CompletableFuture<NearDuplicateResponse>> responses = new ArrayList<>();
    for (int shard = 0; shard < plan.getShardCount(); shard++) {
      NearDuplicateRequest shardRequest = request.setShard(shard).build();
      responses.add(
          NodeCalls.pollUntil(
              () ->
                  controller
                      .getRouter()
                      .callLeader(
                          shardRequest.getShard(),
                          LoadMethods.FIND_NEAR_DUPLICATES,
                          shardRequest,
                          LEADER_TIMEOUT),
              NearDuplicateResponse::getDone));
    }
    return calls.awaitAll(responses).stream()
        .flatMap(response -> response.getMatchesList().stream())
        .toList();
  }

  /**
   * Returns the matches that show a near duplicate: those of padding first, then in input order.
   */
  private List<Match> selectNearDuplicates(
      List<Match> matches, NearDuplicateRequest.Builder request) {
    List<Match> cellMatches = new ArrayList<>();
    Table<Integer, Integer, Match> cellMatchesByColumnAndSample = TreeBasedTable.create();
    for (Match match : matches) {
      if (match.hasColumn()) {
        cellMatchesByColumnAndSample
            .row(match.getColumn())
            .merge(
                match.getSample(),
                match,
                (_, _) -> Match.newBuilder().setStoredRowCount(2).build());
      }
    }
    for (Map<Integer, Match> column : cellMatchesByColumnAndSample.rowMap().values()) {
      List<Match> unique =
          column.values().stream().filter(match -> match.getStoredRowCount() == 1).toList();
      if (unique.size() >= MIN_UNIQUE_SHARE * column.size()) {
        unique.stream().filter(match -> match.getStoredKeyCount() > 0).forEach(cellMatches::add);
      }
    }
    // One equal column among different ones is a coincidence, such as a line number.
    List<Match> selected = new ArrayList<>();
    Multimaps.index(cellMatches, match -> List.of(match.getSample(), match.getStoredKeyList()))
        .asMap()
        .values()
        .stream()
        .filter(rowMatches -> 2 * rowMatches.size() > request.getColumnsCount())
        .forEach(selected::addAll);
    if (selected.stream().map(this::listChangedKeyCells).distinct().count() < MIN_EVIDENCE_COUNT) {
      selected.clear();
    }
    matches.stream()
        .filter(match -> !match.hasColumn() && !match.getIsAffix())
        .forEach(selected::add);
    selected.addAll(
        new AffixEvidence(sample, matches.stream().filter(Match::getIsAffix).toList())
            .selectNearDuplicates(
                request.getRepeatingColumnsList(),
                request.getColumnsCount() > 0,
                this::findAffixPairs));
    selected.sort(
        Comparator.comparing((Match match) -> !match.getIsPadding())
            .thenComparingLong(match -> getRow(match).getSourceTag())
            .thenComparing(Match::hasColumn));
    return selected;
  }

  private List<Match> findAffixPairs(NearDuplicateRequest.Builder request) {
    return findMatches(request.setId(plan.getId()).setComparesAffixes(true)).stream()
        .filter(Match::getIsAffix)
        .toList();
  }

  private List<String> listChangedKeyCells(Match match) {
    List<String> key = getRow(match).getKeyList();
    return IntStream.range(0, key.size())
        .filter(index -> !key.get(index).equals(match.getStoredKey(index)))
        .mapToObj(key::get)
        .toList();
  }

  private static boolean isFrequent(Collection<Match> matches, int sampledRowCount) {
    return countRows(matches) >= MIN_REFUSED_SHARE * sampledRowCount;
  }

  static long countRows(Collection<Match> matches) {
    return matches.stream().mapToInt(Match::getSample).distinct().count();
  }

  private InsertedRow getRow(Match match) {
    return sample.get(match.getSample());
  }

  private FdRepairException createRefusal(
      List<Match> matches, int sampledRowCount, LoadInput input) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        describeMatches(matches, sampledRowCount, input)
            + "; write the keys as the table does, or if these are different rows, pass `load --allow-near-duplicates`"
            + " or run `fdrepair alter TABLE --near-duplicates allow`");
  }

  private String describeMatches(List<Match> matches, int sampledRowCount, LoadInput input) {
    Match match = matches.getFirst();
    Schema schema = Schemas.fromMessage(plan.getSchema());
    return ("%s: the table has '%s' in the key column \"%s\"%s, but this input writes it as '%s', which would be another row;"
            + " %d of %d checked new rows are such near duplicates")
        .formatted(
            input.describeRow(getRow(match).getSourceTag()),
            String.join(",", match.getStoredKeyList()),
            String.join(",", schema.getKeyNames()),
            match.hasColumn()
                ? " for the row with this \"" + schema.getColumnName(match.getColumn()) + "\""
                : "",
            String.join(",", getRow(match).getKeyList()),
            countRows(matches),
            sampledRowCount);
  }
}
