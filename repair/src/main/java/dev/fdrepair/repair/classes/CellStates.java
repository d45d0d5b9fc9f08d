package dev.fdrepair.repair.classes;

/** The {@link CellState} of each cell of one worker. */
public interface CellStates {
  /** Permits every rewrite. */
  CellStates UNTRACKED =
      new CellStates() {
        @Override
        public CellState getState(int row, int column) {
          return CellState.FREE;
        }

        @Override
        public boolean tryAdvanceState(int row, int column, CellState state) {
          return true;
        }
      };

  CellState getState(int row, int column);

  /** Records a rewrite that leads to {@code state}, or returns false if it is not permitted. */
  boolean tryAdvanceState(int row, int column, CellState state);
}
