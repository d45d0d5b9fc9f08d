package dev.fdrepair.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.S3Credentials;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.objectstore.S3Options;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.backup.proto.BackupFile;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TableObjects;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/**
 * The backups at one location. Methods block, and are thread-safe. They throw INVALID_INPUT for a
 * damaged or missing object, and IO_ERROR if the store fails.
 */
public final class BackupRepository implements AutoCloseable {
  private static final String MANIFEST_DIRECTORY = "backups";
  private static final String MANIFEST_SUFFIX = ".backup";
  private static final Pattern BACKUP_ID = Pattern.compile("\\d{8}-\\d{6}-\\d{3}");
  private static final DateTimeFormatter ID_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final String uri;
  private final ObjectStore store;
  private final ChecksummedObjects objects;

  public BackupRepository(BackupLocation location) {
    uri = location.getUri();
    store = openStore(location);
    objects = new ChecksummedObjects(store);
  }

  public static ObjectStore openStore(BackupLocation location) {
    S3Credentials credentials = location.getS3Credentials();
    return ObjectStore.open(
        location.getUri(),
        new S3Options(
            location.getS3Endpoint(),
            location.getS3Region(),
            credentials.getAccessKeyId(),
            credentials.getSecretAccessKey(),
            credentials.getSessionToken()));
  }

  /** Returns all backups, the oldest first. An unreadable one has only its id and its problem. */
  public List<BackupSummary> listBackups() {
    return listIds().stream().map(id -> describeBackup(id, _ -> {})).toList();
  }

  /** Like {@link #listBackups}, but reads every object, once, and reports any damage. */
  public List<BackupSummary> verifyBackups(LongConsumer byteCountListener) {
    Set<String> verifiedKeys = new HashSet<>();
    return listIds().stream()
        .map(id ->
            describeBackup(id, manifest -> verifyFiles(manifest, verifiedKeys, byteCountListener)))
        .toList();
  }

  @Override
  public void close() {
    store.close();
  }

  List<String> listIds() {
    return callStore(() -> store.listNames(MANIFEST_DIRECTORY)).stream()
        .filter(name -> name.endsWith(MANIFEST_SUFFIX))
        .map(name -> name.substring(0, name.length() - MANIFEST_SUFFIX.length()))
        .filter(BACKUP_ID.asMatchPredicate())
        .toList();
  }

  /** Returns {@code id}, or the latest if it is empty. Throws NOT_FOUND if there is none. */
  String resolveId(String id) {
    List<String> ids = listIds();
    if (ids.isEmpty()) {
      throw new FdRepairException(ErrorCode.NOT_FOUND, uri + " has no complete backup");
    }
    if (!id.isEmpty() && !ids.contains(id)) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "%s has no backup %s; the latest is %s".formatted(uri, id, ids.getLast()));
    }
    return id.isEmpty() ? ids.getLast() : id;
  }

  /**
   * Returns an id for {@code timeMillis} that follows all others, whatever the clocks have done.
   */
  String createId(long timeMillis) {
    List<String> ids = listIds();
    long minMillis =
        ids.isEmpty() ? 0 : ID_FORMAT.parse(ids.getLast(), Instant::from).toEpochMilli() + 1;
    return ID_FORMAT.format(Instant.ofEpochMilli(Math.max(timeMillis, minMillis)));
  }

  /** Throws UNSUPPORTED for a backup of a later release. */
  BackupManifest readManifest(String id) {
    BackupManifest manifest = readMessage(getManifestKey(id), BackupManifest.parser());
    if (manifest.getFormatVersion() > ClusterVersion.LATEST.getNumber()) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "%s has format version %d, but this release reads up to %d; use a later release"
              .formatted(
                  store.describeKey(getManifestKey(id)),
                  manifest.getFormatVersion(),
                  ClusterVersion.LATEST.getNumber()));
    }
    return manifest;
  }

  void writeManifest(BackupManifest manifest) {
    writeMessage(getManifestKey(manifest.getSummary().getId()), manifest);
  }

  void deleteManifest(String id) {
    runInStore(() -> store.deleteObject(getManifestKey(id)));
  }

  GroupObjects getGroup(String clusterId, int group) {
    return new GroupObjects(
        "data/%s/%s"
            .formatted(
                clusterId, group == ShardMap.CONTROLLER_GROUP ? "controller" : "shard-" + group));
  }

  /** Returns the name of the {@link GroupBackup} of {@code table} in {@code group}. */
  static String getObjectName(TableObjects table, int group) {
    return group == ShardMap.CONTROLLER_GROUP
        ? table.getControllerObject()
        : table.getShardObjects(group);
  }

  private BackupSummary describeBackup(String id, Consumer<BackupManifest> check) {
    BackupSummary summary = BackupSummary.newBuilder().setId(id).build();
    try {
      BackupManifest manifest = readManifest(id);
      summary = manifest.getSummary();
      check.accept(manifest);
      return summary;
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.INVALID_INPUT
          && failure.getCode() != ErrorCode.UNSUPPORTED) {
        throw failure;
      }
      return summary.toBuilder().setProblem(failure.getMessage()).build();
    }
  }

  private void verifyFiles(
      BackupManifest manifest, Set<String> verifiedKeys, LongConsumer byteCountListener) {
    BackupSummary summary = manifest.getSummary();
    for (TableObjects table : manifest.getTablesList()) {
      for (int group = ShardMap.CONTROLLER_GROUP; group < table.getShardObjectsCount(); group++) {
        GroupObjects directory = getGroup(summary.getClusterId(), group);
        for (BackupFile file : directory.readBackup(getObjectName(table, group)).getFilesList()) {
          if (!verifiedKeys.contains(directory.getKey(file.getName()))) {
            directory.readFile(file, chunk -> byteCountListener.accept(chunk.remaining()));
            verifiedKeys.add(directory.getKey(file.getName()));
          }
        }
      }
    }
  }

  private <T extends MessageLite> T readMessage(String key, Parser<T> parser) {
    List<ByteString> chunks = new ArrayList<>();
    runInStore(() -> objects.readObject(key, chunk -> chunks.add(ByteString.copyFrom(chunk))));
    return Messages.parseMessage(parser, ByteString.copyFrom(chunks));
  }

  private void writeMessage(String key, MessageLite message) {
    runInStore(() -> objects.writeObject(key, message.toByteString().newInput(), () -> {}));
  }

  private static String getManifestKey(String id) {
    return MANIFEST_DIRECTORY + "/" + id + MANIFEST_SUFFIX;
  }

  private <T> T callStore(StoreCall<T> call) {
    try {
      return call.callStore();
    } catch (AccessDeniedException failure) {
      throw new FdRepairException(
          ErrorCode.PERMISSION_DENIED, failure.getFile() + ": permission denied", failure);
    } catch (IOException failure) {
      throw new FdRepairException(
          ErrorCode.IO_ERROR, "cannot access " + uri + ": " + failure.getMessage(), failure);
    }
  }

  private void runInStore(StoreAction action) {
    var _ =
        callStore(() -> {
          action.runInStore();
          return true;
        });
  }

  private interface StoreCall<T> {
    T callStore() throws IOException;
  }

  private interface StoreAction {
    void runInStore() throws IOException;
  }

  /** The objects of one Raft group of one cluster. */
  final class GroupObjects {
    private final String directory;

    private GroupObjects(String directory) {
      this.directory = directory;
    }

    boolean hasFile(BackupFile file) {
      return callStore(() -> objects.hasObject(getKey(file.getName()), file.getByteCount()));
    }

    /** See {@link ChecksummedObjects#writeObject}. */
    void writeFile(BackupFile file, InputStream content, Runnable finalCheck) {
      runInStore(() -> objects.writeObject(getKey(file.getName()), content, finalCheck));
    }

    /** See {@link ChecksummedObjects#readObject}. */
    void readFile(BackupFile file, Consumer<ByteBuffer> consumer) {
      runInStore(() -> objects.readObject(getKey(file.getName()), consumer));
    }

    GroupBackup readBackup(String name) {
      return readMessage(getKey(name), GroupBackup.parser());
    }

    void writeBackup(String name, GroupBackup backup) {
      writeMessage(getKey(name), backup);
    }

    boolean hasObject(String name) {
      return callStore(() -> store.findSize(getKey(name))).isPresent();
    }

    List<String> listNames() {
      return callStore(() -> store.listNames(directory));
    }

    void deleteObject(String name) {
      runInStore(() -> store.deleteObject(getKey(name)));
    }

    private String getKey(String name) {
      return directory + "/" + name;
    }
  }
}
