/**
 * Repairs files through a temporary cluster. The output is the input, read a second time, with the
 * rewrite log applied. It therefore keeps the order of rows and columns without a sort.
 */
package dev.fdrepair.cli.run;
