/** A worker's view of the table during a pass: the immutable snapshot and the patch over it. */
package dev.fdrepair.repair.table;
