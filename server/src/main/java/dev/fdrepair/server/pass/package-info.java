/**
 * Connects the repair module to the cluster: the worker functions of repair, verify and check, the
 * requests that start and observe them, and scheduled passes. {@code pass.proto} specifies the
 * jobs' parameters.
 */
package dev.fdrepair.server.pass;
