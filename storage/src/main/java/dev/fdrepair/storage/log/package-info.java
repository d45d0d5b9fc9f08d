/** The rewrite logs of committed operations, and their archives. */
package dev.fdrepair.storage.log;
