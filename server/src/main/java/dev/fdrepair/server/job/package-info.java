/**
 * Distributed jobs: one function that runs on many nodes at once, each over some shards, connected
 * by an exchange. Repair, verify and check are jobs.
 *
 * <p>The coordinator sends each worker a start request, keeps one long poll open to it, and
 * finishes it. The poll delivers the result without delay, detects a lost worker and renews the
 * worker's lease. A new coordinator can adopt running workers. A job has no durable state: after a
 * failure its caller runs it again under a new id. {@code job.proto} specifies the messages.
 */
package dev.fdrepair.server.job;
