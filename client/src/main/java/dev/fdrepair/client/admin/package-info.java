/**
 * Administration of tables, rules, loads and passes. {@code admin.proto} specifies the messages,
 * which are also this package's result types.
 */
package dev.fdrepair.client.admin;
