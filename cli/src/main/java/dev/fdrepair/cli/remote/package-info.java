/** The input of {@code load}, and the output of {@code export} and {@code changes}, in S3. */
package dev.fdrepair.cli.remote;
