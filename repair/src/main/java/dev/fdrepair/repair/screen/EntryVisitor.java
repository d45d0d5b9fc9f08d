package dev.fdrepair.repair.screen;

/** Receives entries at their owner. */
@FunctionalInterface
public interface EntryVisitor {
  void visitEntry(int holder, int ordinal);
}
