package dev.fdrepair.sql.relation;

import com.google.common.base.Ascii;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Optional;
import java.util.stream.Stream;

/** The read-only views. The node of the session evaluates their filters. */
public enum View {
  PASSES,
  REWRITES,
  DECISIONS;

  public static Optional<View> findView(RelationName name) {
    return name.schema().equals(RelationName.VIEW_SCHEMA)
        ? Stream.of(values()).filter(view -> view.getName().equals(name)).findFirst()
        : Optional.empty();
  }

  public RelationName getName() {
    return new RelationName(RelationName.VIEW_SCHEMA, Ascii.toLowerCase(name()));
  }

  /** Returns the view, which reserves the pages that it reads from {@code memory}. */
  public Relation openRelation(FdRepairClient client, MemoryAccount memory) {
    return switch (this) {
      case PASSES -> new PassesView(client);
      case REWRITES -> new RewritesView(client, memory);
      case DECISIONS -> new DecisionsView(client, memory);
    };
  }
}
