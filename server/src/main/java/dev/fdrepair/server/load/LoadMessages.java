package dev.fdrepair.server.load;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.client.load.proto.DuplicateKey;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.HashedRow;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadFiles;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.load.DuplicateKeyException;
import dev.fdrepair.storage.load.LoadEffect;
import dev.fdrepair.storage.load.NearDuplicateScan;
import dev.fdrepair.storage.load.StagingBase;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Converts between the messages of a load and the types of the storage. */
final class LoadMessages {
  private LoadMessages() {}

  static LoadOptions createOptions(LoadPlan plan, long maxRowBytes) {
    long[] startTags = Longs.toArray(plan.getFileStartTagsList());
    return new LoadOptions(
        plan.getColumnsList(),
        plan.getOnDuplicate() == OnDuplicate.ERROR && plan.getHasPartialFiles()
            ? DuplicatePolicy.DISJOINT
            : DuplicatePolicy.valueOf(plan.getOnDuplicate().name()),
        plan.hasIfNewerColumn() ? OptionalInt.of(plan.getIfNewerColumn()) : OptionalInt.empty(),
        plan.getSettings().getUpdateOnly(),
        sourceTag -> {
          int index = Arrays.binarySearch(startTags, sourceTag);
          int range = index >= 0 ? index : -index - 2;
          return range < 0 ? 0 : plan.getFiles(range);
        },
        maxRowBytes,
        decodeFiles(plan));
  }

  private static LoadFiles decodeFiles(LoadPlan plan) {
    Map<Integer, BitSet> missingColumnsByFile = new TreeMap<>();
    for (LoadPlan.MissingColumns group : plan.getMissingColumnsList()) {
      var columns = new BitSet();
      group.getColumnsList().forEach(columns::set);
      group.getFilesList().forEach(file -> missingColumnsByFile.put(file, columns));
    }
    return new LoadFiles(
        plan.getPossibleOrdersList().stream().map(LoadPlan.FileRanks::getRanksList).toList(),
        missingColumnsByFile,
        plan.getMaxKeyChangeCellCount());
  }

  private static HashedRow encodeHashedRow(LoadEffect.HashedRow row) {
    return HashedRow.newBuilder()
        .setSourceTag(row.sourceTag())
        .addAllCellHashes(row.cellHashes())
        .build();
  }

  static DuplicateKey encodeDuplicate(DuplicateKeyException duplicate) {
    return DuplicateKey.newBuilder()
        .addAllKey(encodeKey(duplicate.getKey()))
        .setFirstSourceTag(duplicate.getFirstSourceTag())
        .setSecondSourceTag(duplicate.getSecondSourceTag())
        .setIsUnordered(duplicate.isUnordered())
        .build();
  }

  /** {@code rowCount} includes the duplicates. */
  static LoadCounts encodeCounts(LoadEffect effect, long rowCount) {
    long keyCount =
        effect.insertedCount()
            + effect.updatedCount()
            + effect.deletedCount()
            + effect.skippedCount();
    return LoadCounts.newBuilder()
        .setRows(rowCount)
        .setInserted(effect.insertedCount())
        .setUpdated(effect.updatedCount())
        .setDeleted(effect.deletedCount())
        .setSkipped(effect.skippedCount())
        .setDuplicates(rowCount - keyCount)
        .setEditsOverwritten(effect.overwrittenEditCount())
        .build();
  }

  static FinishShardResponse.Builder encodeEffect(LoadEffect effect, long rowCount) {
    FinishShardResponse.Builder response =
        FinishShardResponse.newBuilder()
            .setRowCount(rowCount)
            .setCounts(encodeCounts(effect, rowCount))
            .setIncompleteInsertCount(effect.incompleteInsertCount())
            .addAllDeletedRows(Lists.transform(effect.deletedRows(), LoadMessages::encodeHashedRow))
            .addAllIncompleteInserts(
                Lists.transform(effect.incompleteInserts(), LoadMessages::encodeHashedRow))
            .addAllKeyFormats(effect.keyFormats());
    for (LoadEffect.CellCount count : effect.cellCounts()) {
      response
          .addCellCountsBuilder()
          .setFile(count.file())
          .setColumn(count.column())
          .setWrittenCount(count.writtenCount())
          .setChangedCount(count.changedCount());
    }
    for (LoadEffect.InsertedRow row : effect.sample()) {
      response
          .addSampleBuilder()
          .setSourceTag(row.sourceTag())
          .addAllKey(encodeKey(row.key()))
          .addAllCellHashes(row.cellHashes());
    }
    return response;
  }

  /** Scans {@code store}, so it belongs in a task. */
  static NearDuplicateResponse findNearDuplicates(NearDuplicateRequest request, StagingBase base) {
    var scan =
        new NearDuplicateScan(
            Lists.partition(
                request.getKeyCellsList(), base.store().getFiles().getSchema().keyColumns().size()),
            indexHashes(request.getColumnsList()),
            indexHashes(request.getRepeatingColumnsList()),
            request.getComparesAffixes());
    NearDuplicateResponse.Builder response = NearDuplicateResponse.newBuilder().setDone(true);
    long operationId = request.getId().getOperationId();
    for (NearDuplicateScan.Match match :
        request.getMaxStride() == 0
            ? scan.findMatches(base, operationId)
            : scan.screenRows(base, operationId, request.getMaxStride())) {
      NearDuplicateResponse.Match.Builder message =
          response
              .addMatchesBuilder()
              .setSample(match.sample())
              .setStoredRowCount(match.storedRowCount())
              .addAllStoredKey(encodeKey(match.storedKey()))
              .setIsPadding(match.isPadding())
              .addAllEqualColumns(match.equalColumns())
              .setIsAffix(match.column() == NearDuplicateScan.AFFIX_COLUMN);
      if (match.column() >= 0) {
        message.setColumn(match.column());
      }
    }
    return response.build();
  }

  private static Map<Integer, List<Long>> indexHashes(
      List<NearDuplicateRequest.ComparedColumn> columns) {
    Map<Integer, List<Long>> hashesByColumn = new TreeMap<>();
    columns.forEach(column -> hashesByColumn.put(column.getColumn(), column.getCellHashesList()));
    return hashesByColumn;
  }

  private static List<String> encodeKey(List<Value> key) {
    return key.stream().map(Value::toString).toList();
  }
}
