/** Recognizes default keys, which identify no entity. */
package dev.fdrepair.repair.placeholder;
