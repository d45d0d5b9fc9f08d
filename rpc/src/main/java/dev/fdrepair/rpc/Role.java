package dev.fdrepair.rpc;

import java.util.Locale;

/** An authenticated identity. Each role may do everything that the roles before it may. */
public enum Role {
  READER,
  WRITER,
  ADMIN,
  /** Another node of the cluster. */
  NODE;

  public boolean includes(Role requiredRole) {
    return compareTo(requiredRole) >= 0;
  }

  /** Returns the role's name in credential files and in SQL. */
  public String getUserName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
