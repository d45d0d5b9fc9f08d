/**
 * The controller as clients and shards see it: the shard map, table descriptors, version pins and
 * operation decisions. {@code controller.proto} specifies the messages.
 */
package dev.fdrepair.client.controller;
