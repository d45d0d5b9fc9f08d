package dev.fdrepair.formats.nodes;

import static dev.fdrepair.formats.FileRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.proto.FileListing;
import dev.fdrepair.formats.proto.ListFilesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the listing, assignment and reading of {@code load --on-nodes} for the nodes of one host.
 */
class NodeFilesTest {
  private static final int SHARD_COUNT = 2;

  @TempDir Path directory;

  @Test
  void readsEachListedFileOnceAlthoughAnotherArrives() throws IOException {
    writeFiles("feeds", "b", "c", "d");
    NodeSource source = createSource(listFiles("feeds"), listFiles("feeds"));
    assertThat(readPart(source, 0)).containsExactly("b");
    writeFiles("feeds", "a", "e");

    assertThat(readPart(source, 1)).containsExactly("c", "d");
  }

  @Test
  void refusesADirectoryThatChangesBetweenTwoListings() throws IOException {
    writeFiles("feeds", "b");
    FileListing firstListing = listFiles("feeds");
    writeFiles("feeds", "a");

    assertThatThrownBy(() -> createSource(firstListing, listFiles("feeds")))
        .hasMessageContaining("a.csv: the file appeared");
  }

  @Test
  void nodesWithOneHostNameButTheirOwnFilesReadAllOfThem() throws IOException {
    writeFiles("first", "a", "b");
    writeFiles("second", "c", "d");
    NodeSource source = createSource(listFiles("first"), listFiles("second"));

    assertThat(readPart(source, 0)).containsExactly("a", "b");
    assertThat(readPart(source, 1)).containsExactly("c", "d");
  }

  @Test
  void repeatedAttemptRefusesAChangedFile() throws IOException {
    writeFiles("feeds", "a");
    NodeSource source = createSource(listFiles("feeds"), listFiles("feeds"));
    assertThat(readPart(source, 1)).containsExactly("a");
    Files.writeString(directory.resolve("feeds/a.csv"), "id,note\nchanged,x\n");

    assertThatThrownBy(() -> readPart(source, 1)).hasMessageContaining("a.csv: the file changed");
  }

  @Test
  void loadIsRefusedIfANodeIsAddedAfterTheListing() throws IOException {
    writeFiles("feeds", "a");
    NodeSource source = createSource(listFiles("feeds"));

    assertThatThrownBy(() -> readPart(source, 0)).hasMessageContaining("the cluster now has 2");
  }

  @Test
  void pathOfARemovedNodeIsRefused() throws IOException {
    writeFiles("part-1", "a");
    ListFilesRequest request =
        ListFilesRequest.newBuilder()
            .addPaths(directory.resolve("part-{node}").toString())
            .setNodeCount(3)
            .addRemovedNodeIds(1)
            .build();

    assertThatThrownBy(() -> NodeListings.listLocalFiles(request))
        .hasMessageContaining("node 1 has been removed");
  }

  @Test
  void nodeMayLackFilesOnlyIfTheOthersHaveEveryPartOfAnExport() throws IOException {
    writeFiles("export", "part-00000");
    assertThatThrownBy(() -> createSource(listFiles("absent"), listFiles("export")))
        .hasMessageContainingAll("node 0", "no such file");
    writeFiles("export", "part-00001");
    NodeSource source = createSource(listFiles("absent"), listFiles("export"));

    assertThat(readPart(source, 0)).isEmpty();
    assertThat(readPart(source, 1)).hasSize(SHARD_COUNT);
  }

  private void writeFiles(String directoryName, String... ids) throws IOException {
    for (String id : ids) {
      Files.writeString(
          Files.createDirectories(directory.resolve(directoryName)).resolve(id + ".csv"),
          "id,note\n" + id + ",x\n");
    }
  }

  private FileListing listFiles(String directoryName) {
    return NodeListings.listLocalFiles(
        ListFilesRequest.newBuilder()
            .addPaths(directory.resolve(directoryName).toString())
            .build());
  }

  private static NodeSource createSource(FileListing... listings) {
    return NodeFilesProvider.createSource(
        FileAssigner.assignFiles(
            List.of(listings), Collections.nCopies(listings.length, "host"), SHARD_COUNT, _ -> {}),
        CsvOptions.DEFAULT,
        _ -> {});
  }

  private static List<String> readPart(NodeSource source, int nodeId) {
    return readRows(
            new NodeFilesProvider().openPart(source.partArguments().apply(nodeId), nodeId, 2))
        .stream()
        .skip(1)
        .map(List::getFirst)
        .toList();
  }
}
