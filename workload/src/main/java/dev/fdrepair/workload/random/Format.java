package dev.fdrepair.workload.random;

/** The text format of a column. Every format is injective on the value codes that it receives. */
enum Format {
  SERIAL,
  IDENTIFIER,
  NAME,
  EMAIL,
  STREET,
  NUMBER,
  AMOUNT,
  DATE
}
