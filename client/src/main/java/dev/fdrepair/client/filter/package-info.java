/** Evaluates row filters, on shards and in SQL sessions. */
package dev.fdrepair.client.filter;
