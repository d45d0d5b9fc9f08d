package dev.fdrepair.client.admin;

import com.google.common.hash.Hashing;

/**
 * The shards know only the token of the first load of a group. A member stages with a token that is
 * derived from that one, and does not reveal it.
 */
public final class MemberTokens {
  private MemberTokens() {}

  public static long deriveToken(long firstToken, long operationId, long previousOperationId) {
    return Hashing.sipHash24(firstToken, 0)
        .newHasher()
        .putLong(operationId)
        .putLong(previousOperationId)
        .hash()
        .asLong();
  }
}
