package dev.fdrepair.sql.statement;

import dev.fdrepair.sql.relation.RelationName;

/** The table of an INSERT, an UPDATE or a DELETE. */
public record WriteTarget(RelationName name, String alias) {}
