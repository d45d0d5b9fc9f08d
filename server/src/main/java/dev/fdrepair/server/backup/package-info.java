/**
 * Online backups and restores. The controller's leader runs one job at a time, and the shards'
 * leaders transfer the files. A repository has these objects:
 *
 * <pre>
 * backups/ID.backup                   a BackupManifest, which is written last
 * data/CLUSTER/GROUP/RANDOM.group     a GroupBackup: one table on one shard or on the controller
 * data/CLUSTER/GROUP/FILE             an immutable file of that group, which backups share
 * data/CLUSTER/GROUP/ID-FILE          such a file, if ID was the latest backup at its upload
 * </pre>
 *
 * <p>Each object is its content, followed by the SHA-256 of its key in UTF-8 and that content.
 */
package dev.fdrepair.server.backup;
