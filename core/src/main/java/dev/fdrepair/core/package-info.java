/** The values, schemas, hash functions and error codes that every module shares. */
package dev.fdrepair.core;
