/**
 * The first stage of policy {@code guarded}: placeholders, and the most probable explanation of
 * each row that disagrees with one of its groups. {@code docs/quality.md} describes the model.
 *
 * <ul>
 *   <li>A <em>conflict</em> is a cell of the row together with a different value, the
 *       <em>competing</em> value, that other rows of one of its groups hold.
 *   <li>A <em>hypothesis</em> is a set of edits to the row. It claims that the edited row is
 *       correct, and that the rows that still contradict it are wrong.
 *   <li>The <em>cohort</em> is the row and the other rows that share its conflicting values. They
 *       are right or wrong together, so they do not confirm each other.
 * </ul>
 *
 * <p>A row's result is a pure function of its cells, the table's statistics and the summaries of
 * the groups that the row itself has requested. The stage may leave violations.
 */
package dev.fdrepair.repair.inference;
