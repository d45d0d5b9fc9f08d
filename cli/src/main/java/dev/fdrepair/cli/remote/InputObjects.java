package dev.fdrepair.cli.remote;

import com.google.common.collect.Sets;
import dev.fdrepair.cli.remote.proto.ObjectList;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.load.FileOrder;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TableLayouts;
import dev.fdrepair.objectstore.S3Reader;
import dev.fdrepair.objectstore.S3Reader.ObjectVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The objects that one location had when a load listed it.
 *
 * @param versions those of the input, in the order in which they apply
 * @param otherKeys see {@link ObjectList#getOtherKeysList}
 */
record InputObjects(
    BackupLocation bucket, String key, List<ObjectVersion> versions, List<String> otherKeys) {
  /** Spark and Hadoop write this object after the last part of an output. */
  private static final String SUCCESS_MARKER = "_SUCCESS";

  /** Lists all locations before any object is read. */
  static List<InputObjects> listLocations(List<S3Location> locations) {
    // As for local files, one file of a Delta table is an input like any other.
    Set<Path> checkedDirectories = new HashSet<>();
    return locations.stream()
        .map(location ->
            listLocation(
                location.getBucketMessage(),
                location,
                locations.size() > 1
                    && checkedDirectories.add(location.getRelativePath().getParent())))
        .toList();
  }

  static InputObjects listLocation(
      BackupLocation bucket, S3Location location, boolean checksDirectoryOfObject) {
    String key = location.key();
    try (S3Reader reader = S3Location.openReader(bucket)) {
      Optional<ObjectVersion> object =
          reader.findObject(key).filter(found -> found.byteCount() > 0);
      if (object.isPresent()) {
        return new InputObjects(
            bucket,
            key,
            List.of(object.get()),
            checksDirectoryOfObject ? listParentMetadata(reader, Path.of(key), true) : List.of());
      }
      List<ObjectVersion> versions = new ArrayList<>();
      List<String> otherKeys = new ArrayList<>();
      for (ObjectVersion version : removeMarkers(reader, reader.listObjects(key + "/"))) {
        var _ = version.key().contains("/.") ? otherKeys.add(version.key()) : versions.add(version);
      }
      if (versions.isEmpty()) {
        throw FileErrors.createError(location, "no object has this key or prefix");
      }
      otherKeys.addAll(listParentMetadata(reader, Path.of(key), false));
      return new InputObjects(
          bucket, key, FileOrder.sortFiles(versions, ObjectVersion::key), otherKeys);
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  /** Returns the request for {@code part} of the versions. The first one brings the other keys. */
  ObjectList toMessage(List<ObjectVersion> part) {
    ObjectList.Builder message = ObjectList.newBuilder().setBucket(bucket);
    for (ObjectVersion version : part) {
      message.addInputKeys(version.key()).putEntityTagsByKey(version.key(), version.entityTag());
    }
    if (part.contains(versions.getFirst())) {
      message.addAllOtherKeys(otherKeys);
    }
    return message.build();
  }

  /**
   * Throws INVALID_INPUT if a listed object has been replaced or deleted. Call it after the last
   * download, because the listing may have seen a part of a replacement that went on afterwards.
   */
  void checkUnmodified() {
    try (S3Reader reader = S3Location.openReader(bucket)) {
      Set<ObjectVersion> current =
          Set.copyOf(
              versions.getFirst().key().equals(key)
                  ? reader.findObject(key).stream().toList()
                  : reader.listObjects(key + "/"));
      for (ObjectVersion version : versions) {
        if (!current.contains(version)) {
          throw S3Reader.createChangeError(reader.describeKey(version.key()));
        }
      }
      for (ObjectVersion added : Sets.difference(current, Set.copyOf(versions))) {
        if (added.key().equals(key + "/" + SUCCESS_MARKER)) {
          throw FileErrors.createError(
              reader.describeKey(added.key()),
              "this marker appeared during the download, so the listing preceded the end of its job; repeat the load");
        }
      }
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  /** Some tools create an empty object with the key of each directory. */
  private static List<ObjectVersion> removeMarkers(S3Reader reader, List<ObjectVersion> objects) {
    NavigableSet<String> keys =
        objects.stream().map(ObjectVersion::key).collect(Collectors.toCollection(TreeSet::new));
    List<ObjectVersion> files = new ArrayList<>();
    for (ObjectVersion object : objects) {
      String directory = object.key() + "/";
      if (!Objects.toString(keys.ceiling(directory), "").startsWith(directory)) {
        files.add(object);
      } else if (object.byteCount() > 0) {
        throw FileErrors.createError(
            reader.describeKey(object.key()),
            "this key is both an object with content and a directory of others; rename or delete the object");
      }
    }
    return files;
  }

  /**
   * Returns the keys that would show a directory above {@code path} to be a Delta, Hudi or Iceberg
   * table.
   */
  private static List<String> listParentMetadata(S3Reader reader, Path path, boolean isObject)
      throws IOException {
    List<String> keys = new ArrayList<>();
    for (Path child = path;
        child != null && ((isObject && child.equals(path)) || TableLayouts.canBeWithinTable(child));
        child = child.getParent()) {
      String directory = child.getParent() == null ? "" : child.getParent() + "/";
      try {
        for (String prefix : TableLayouts.listMetadataPrefixes()) {
          removeMarkers(
                  reader,
                  reader.listObjects(directory + prefix).stream()
                      .map(object -> new ObjectVersion(object.key(), 0, ""))
                      .toList())
              .stream()
              .map(ObjectVersion::key)
              .filter(key -> !(key + "/").startsWith(path + "/"))
              .forEach(keys::add);
        }
      } catch (FdRepairException failure) {
        // A policy may allow only the object or the prefix that the user names.
        if (failure.getCode() != ErrorCode.PERMISSION_DENIED
            || !(isObject || directory.isEmpty())) {
          throw failure;
        }
      }
    }
    return keys;
  }
}
