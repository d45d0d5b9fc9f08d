package dev.fdrepair.server.backup;

import com.google.common.collect.Lists;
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
import java.nio.file.NoSuchFileException;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The backups at one location. Methods block, and are thread-safe. They throw INVALID_INPUT for a
 * damaged or missing object, and IO_ERROR if the store fails.
 */
public final class BackupRepository implements AutoCloseable {
  private static final String MANIFEST_DIRECTORY = "backups";
  private static final String MANIFEST_SUFFIX = ".backup";
  private static final Pattern BACKUP_ID = Pattern.compile("\\d{8}-\\d{6}-\\d{3}(-[0-9a-f]+)?");

  /** Release 0.3.0 takes this for the id of a backup, and later releases ignore it. */
  private static final String GUARD_ID = "19700101-000000-000";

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
    return ObjectStore.open(location.getUri(), createS3Options(location));
  }

  /** Throws INVALID_INPUT if storing or using {@code location} could disclose credentials. */
  static void checkLocation(BackupLocation location) {
    ObjectStore.checkUri(location.getUri());
    var _ = createS3Options(location);
  }

  private static S3Options createS3Options(BackupLocation location) {
    S3Credentials credentials = location.getS3Credentials();
    return new S3Options(
        location.getS3Endpoint(),
        location.getS3Region(),
        credentials.getAccessKeyId(),
        credentials.getSecretAccessKey(),
        credentials.getSessionToken());
  }

  /** Returns all backups, the oldest first. An unreadable one has only its id and its problem. */
  public List<BackupSummary> listBackups() {
    return describeBackups(_ -> {});
  }

  /** Like {@link #listBackups}, but reads every object, once, and reports any damage. */
  public List<BackupSummary> verifyBackups(LongConsumer byteCountListener) {
    Set<String> verifiedKeys = new HashSet<>();
    List<BackupSummary> verified =
        describeBackups(id -> verifyFiles(readManifest(id), verifiedKeys, byteCountListener));
    // A backup that has expired during its verification is not damaged.
    Set<String> remainingIds = Set.copyOf(Lists.transform(listBackups(), BackupSummary::getId));
    return verified.stream()
        .filter(backup -> backup.getProblem().isEmpty() || remainingIds.contains(backup.getId()))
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
        .filter(id -> BACKUP_ID.matcher(id).matches() && !id.equals(GUARD_ID))
        .toList();
  }

  /**
   * Reads all manifests, also those of later releases. A manifest is absent only if the listing and
   * a read agree on that.
   */
  BackupListing readListing() {
    return readListing(_ -> false);
  }

  /**
   * Like {@link #readListing()}, but omits the manifests before the latest that is {@code isLast}.
   */
  BackupListing readListing(Predicate<BackupManifest> isLast) {
    SortedMap<String, BackupManifest> manifestsById = new TreeMap<>();
    SortedMap<String, FdRepairException> failuresById = new TreeMap<>();
    NavigableSet<String> unreadIds = new TreeSet<>(listIds());
    Set<String> clusterIdsWithExpiry = new HashSet<>();
    Set<String> missingIds = new HashSet<>();
    while (!unreadIds.isEmpty()) {
      String id = unreadIds.removeLast();
      try {
        BackupManifest manifest = readMessage(getManifestKey(id), BackupManifest.parser());
        BackupManifest.Builder header = manifest.toBuilder().clearTables();
        header.getSummaryBuilder().setId(id);
        manifestsById.put(id, header.build());
        if (isLast.test(manifest)) {
          break;
        }
        if (manifest.hasKeptBackups()
            && clusterIdsWithExpiry.add(manifest.getSummary().getClusterId())) {
          unreadIds.addAll(manifest.getKeptBackups().getIdsList());
        }
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.INVALID_INPUT) {
          throw failure;
        }
        failuresById.put(id, failure);
        if (failure.getCause() instanceof NoSuchFileException) {
          missingIds.add(id);
        }
      }
    }
    if (!missingIds.isEmpty()) {
      listIds().forEach(missingIds::remove);
      failuresById.keySet().removeAll(missingIds);
    }
    return BackupListing.of(List.copyOf(manifestsById.values()), failuresById);
  }

  /**
   * Returns {@code id}, or if that is empty the default for the cluster {@code clusterId}. Throws
   * NOT_FOUND if there is none.
   */
  String resolveId(String id, String clusterId) {
    List<String> ids = listIds();
    if (ids.isEmpty()) {
      throw new FdRepairException(ErrorCode.NOT_FOUND, uri + " has no complete backup");
    }
    if (!id.isEmpty() && !ids.contains(id)) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "%s has no backup %s; the latest is %s".formatted(uri, id, ids.getLast()));
    }
    return id.isEmpty() ? readListing().selectLatestId(clusterId) : id;
  }

  /**
   * Returns the start of an id for {@code timeMillis} that follows all others, whatever the clocks
   * have done.
   */
  String createId(long timeMillis) {
    List<String> ids = listIds();
    long minMillis =
        ids.isEmpty()
            ? 0
            : Instant.from(ID_FORMAT.parse(ids.getLast(), new ParsePosition(0))).toEpochMilli() + 1;
    return ID_FORMAT.format(Instant.ofEpochMilli(Math.max(timeMillis, minMillis)));
  }

  /** Throws UNSUPPORTED for a backup of a later release. */
  BackupManifest readManifest(String id) {
    BackupManifest manifest = readMessage(getManifestKey(id), BackupManifest.parser());
    checkFormatVersion(id, manifest);
    return manifest;
  }

  /** Throws UNSUPPORTED for a backup of a later release. */
  private void checkFormatVersion(String id, BackupManifest manifest) {
    if (manifest.getFormatVersion() > ClusterVersion.LATEST.getNumber()) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "%s has format version %d, but this release reads up to %d; use a later release"
              .formatted(
                  store.describeKey(getManifestKey(id)),
                  manifest.getFormatVersion(),
                  ClusterVersion.LATEST.getNumber()));
    }
  }

  void writeManifest(BackupManifest manifest) {
    writeMessage(getManifestKey(manifest.getSummary().getId()), manifest);
  }

  /**
   * Stops the expiry of release 0.3.0, which does not list the later ids, and would delete their
   * objects as unused. It fails at a manifest that it lists and cannot read.
   */
  void writeExpiryGuard() {
    String key = getManifestKey(GUARD_ID);
    if (callStore(() -> store.findSize(key)).isEmpty()) {
      writeMessage(
          key, BackupManifest.newBuilder().setFormatVersion(ClusterVersion.V9.getNumber()).build());
    }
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

  /** Returns the name of the object that has {@code file}. */
  static String getObjectName(BackupFile file) {
    return file.getKeyPrefix() + file.getName();
  }

  private List<BackupSummary> describeBackups(Consumer<String> check) {
    BackupListing listing = readListing();
    return Stream.concat(
            listing.current().stream().map(manifest -> describeBackup(manifest, check)),
            listing.failuresById().entrySet().stream()
                .map(entry ->
                    BackupSummary.newBuilder()
                        .setId(entry.getKey())
                        .setProblem(entry.getValue().getMessage())
                        .build()))
        .sorted(Comparator.comparing(BackupSummary::getId))
        .toList();
  }

  private BackupSummary describeBackup(BackupManifest manifest, Consumer<String> check) {
    BackupSummary summary = manifest.getSummary();
    try {
      checkFormatVersion(summary.getId(), manifest);
      check.accept(summary.getId());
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
          if (!verifiedKeys.contains(directory.getKey(getObjectName(file)))) {
            directory.readFile(file, chunk -> byteCountListener.accept(chunk.remaining()));
            verifiedKeys.add(directory.getKey(getObjectName(file)));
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
      return callStore(() -> objects.hasObject(getKey(getObjectName(file)), file.getByteCount()));
    }

    /** See {@link ChecksummedObjects#writeObject}. */
    void writeFile(BackupFile file, InputStream content, Runnable finalCheck) {
      runInStore(() -> objects.writeObject(getKey(getObjectName(file)), content, finalCheck));
    }

    /** See {@link ChecksummedObjects#readObject}. */
    void readFile(BackupFile file, Consumer<ByteBuffer> consumer) {
      runInStore(() -> objects.readObject(getKey(getObjectName(file)), consumer));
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
