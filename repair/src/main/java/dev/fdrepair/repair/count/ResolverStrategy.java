package dev.fdrepair.repair.count;

/** How a key's hash owner chooses the worker that adds up a suspect group's exact counts. */
public enum ResolverStrategy {
  /** The hash owner itself. */
  HASH_OWNER,
  /** The worker at which most of the group's bytes stay local, whatever its load. */
  LARGEST_HOLDER,
  /** The largest holder that is below its load cap, deciding the most valuable groups first. */
  GREEDY
}
