package dev.fdrepair.storage;

import java.util.List;

/** The owner of a store's directory, which replicates and deletes files. Called on any thread. */
public interface FileListener {
  /** Reports that a background task has found the file to be corrupt. */
  void reportCorruptFile(String name);

  /** Permits the deletion of files that the store wrote, as soon as nothing references them. */
  void releaseFiles(List<String> names);
}
