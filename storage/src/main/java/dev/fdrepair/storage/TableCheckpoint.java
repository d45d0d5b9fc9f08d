package dev.fdrepair.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A store's complete state at one moment, from which any replica can {@link TableStore#restore} it.
 *
 * @param files the names of the files that the manifest needs; the caller keeps them from deletion
 * @param durable completes once all of the files are fsynced
 */
public record TableCheckpoint(
    ByteString manifest, List<String> files, CompletableFuture<Void> durable) {}
