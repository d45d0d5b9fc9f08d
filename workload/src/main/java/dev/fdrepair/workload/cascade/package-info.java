/** Tables on which one rewrite or one merge causes many others. */
package dev.fdrepair.workload.cascade;
