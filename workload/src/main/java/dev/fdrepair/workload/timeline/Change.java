package dev.fdrepair.workload.timeline;

import java.util.List;

/** A real change that has happened to {@code entity}, and that affects {@code columns}. */
record Change(Entity entity, List<String> columns) {
  Change(Entity entity, String... columns) {
    this(entity, List.of(columns));
  }
}
