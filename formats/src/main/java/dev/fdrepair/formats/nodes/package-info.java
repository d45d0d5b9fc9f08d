/** Lists, assigns and reads the files of a load that runs on the nodes. */
package dev.fdrepair.formats.nodes;
