package dev.fdrepair.formats.nodes;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.ExportParts;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.parquet.ParquetColumnTypes;
import dev.fdrepair.formats.proto.FileAssignment;
import dev.fdrepair.formats.proto.FileListing;
import dev.fdrepair.formats.proto.ListedFile;
import dev.fdrepair.formats.proto.StoredTypes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Assigns each split of the nodes' files to exactly one node. The nodes of one host that list the
 * same versions of the same files divide them.
 */
final class FileAssigner {

  private FileAssigner() {}

  private record HostFile(String host, ListedFile file) {}

  /** The lists in the arguments and the result have one element per node, in order of id. */
  static List<FileAssignment> assignFiles(
      List<FileListing> listings,
      List<String> hosts,
      int shardCount,
      Consumer<String> noticeListener) {
    checkComplete(listings, shardCount);
    FileListing first =
        listings.stream().filter(listing -> listing.getFilesCount() > 0).findFirst().orElseThrow();
    List<String> columnNames =
        listings.stream()
            .<List<String>>map(FileListing::getColumnNamesList)
            .reduce(first.getColumnNamesList(), ColumnNames::appendMissingNames);
    List<StoredTypes> columnTypes = unifyTypes(columnNames, listings);
    List<Integer> groups = groupNodes(listings, hosts);
    List<FileAssignment> assignments = new ArrayList<>();
    for (int index = 0; index < listings.size(); index++) {
      FileListing listing = listings.get(index);
      long rank = Collections.frequency(groups.subList(0, index), groups.get(index));
      int groupSize = Collections.frequency(groups, groups.get(index));
      if (rank == 0) {
        for (String notice : listing.getNoticesList()) {
          noticeListener.accept(NodeListings.prefixNode(listing.getNodeId(), notice));
        }
      }
      FileListing.Builder assigned =
          listing.getFilesCount() == 0
              ? first.toBuilder().clearFiles()
              : listing.toBuilder()
                  .clearColumnTypes()
                  .addAllColumnTypes(
                      Lists.transform(mapColumns(columnNames, listing), columnTypes::get));
      assignments.add(
          FileAssignment.newBuilder()
              .setListing(assigned.clearNotices())
              .setFirstSplit((int) (rank * listing.getSplitCount() / groupSize))
              .setEndSplit((int) ((rank + 1) * listing.getSplitCount() / groupSize))
              .build());
    }
    return assignments;
  }

  /**
   * A node that led no shard has no part of an export, and a download can have fewer objects than
   * nodes. In any other input, a node without files suggests missing rows.
   */
  private static void checkComplete(List<FileListing> listings, int shardCount) {
    var parts =
        new ExportParts(
            listings.stream()
                .flatMap(listing -> listing.getFilesList().stream())
                .map(file -> Path.of(file.getPath()))
                .toList());
    Optional<String> missingParts = parts.describeMissingParts();
    if (missingParts.isPresent()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          missingParts.get()
              + "; repeat the export or copy them to a node, or to load only these parts, name their files without --on-nodes");
    }
    for (int index = 0; index < listings.size(); index++) {
      if (listings.get(index).getFilesCount() == 0
          && listings.get(index).getDownloadDirectory().isEmpty()
          && !parts.isComplete(shardCount)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            NodeListings.prefixNode(
                listings.get(index).getNodeId(), listings.get(index).getEmptyReason()));
      }
    }
  }

  /** Returns for each node the first node that has the same files. */
  private static List<Integer> groupNodes(List<FileListing> listings, List<String> hosts) {
    Map<HostFile, Integer> firstIndexByFile = new HashMap<>();
    List<Integer> groups = new ArrayList<>();
    for (int index = 0; index < listings.size(); index++) {
      List<ListedFile> files = listings.get(index).getFilesList();
      int firstIndex = index;
      for (ListedFile file : files) {
        firstIndex =
            requireNonNullElse(
                firstIndexByFile.putIfAbsent(new HostFile(hosts.get(index), file), index),
                firstIndex);
      }
      Set<ListedFile> difference =
          Sets.symmetricDifference(
              new LinkedHashSet<>(files),
              new LinkedHashSet<>(listings.get(firstIndex).getFilesList()));
      if (!difference.isEmpty()) {
        throw FileErrors.createError(
            difference.iterator().next().getPath(),
            "the file appeared, changed or disappeared while nodes %d and %d listed its directory; repeat the load"
                .formatted(listings.get(firstIndex).getNodeId(), listings.get(index).getNodeId()));
      }
      groups.add(firstIndex);
    }
    return groups;
  }

  /** Returns the types in all listings of each of {@code columnNames}. */
  private static List<StoredTypes> unifyTypes(
      List<String> columnNames, List<FileListing> listings) {
    List<ParquetColumnTypes> types =
        new ArrayList<>(Collections.nCopies(columnNames.size(), ParquetColumnTypes.of(List.of())));
    for (FileListing listing : listings) {
      if (listing.getFilesCount() > 0) {
        Iterator<StoredTypes> storedTypes = listing.getColumnTypesList().iterator();
        for (int column : mapColumns(columnNames, listing)) {
          types.set(column, types.get(column).withStoredTypes(storedTypes.next()));
        }
      }
    }
    return types.stream().map(ParquetColumnTypes::toMessage).toList();
  }

  private static List<Integer> mapColumns(List<String> columnNames, FileListing listing) {
    return ColumnNames.resolveColumns(
        columnNames,
        listing.getColumnNamesList(),
        NodeListings.prefixNode(listing.getNodeId(), listing.getHeaderLocation()));
  }
}
