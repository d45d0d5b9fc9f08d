/**
 * A node's HTTP endpoint: {@code /metrics} in Prometheus's text format, and {@code /health}. Labels
 * hold the names of tables, methods and phases, and never a cell value.
 */
package dev.fdrepair.server.metrics;
