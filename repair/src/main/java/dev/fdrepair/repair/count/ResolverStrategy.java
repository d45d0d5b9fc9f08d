package dev.fdrepair.repair.count;

/** How a key's hash owner chooses the worker that adds up a suspect group's exact counts. */
public enum ResolverStrategy {
  /**
   * The hash owner itself. It forwards no request, but ships more bytes, so it is only the baseline
   * of journal/resolver-assignment.md.
   */
  HASH_OWNER,
  /**
   * The worker at which most of the group's bytes stay local, whatever its load. It ships the
   * fewest bytes, but is not the default because it can overload one worker; see
   * journal/resolver-assignment.md.
   */
  LARGEST_HOLDER,
  /** The largest holder that is below its load cap, deciding the most valuable groups first. */
  GREEDY
}
