package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import dev.fdrepair.rpc.proto.ExchangeBundle;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts between a bundle and its payloads, which are null if they take another route. */
final class Bundles {
  private Bundles() {}

  static ExchangeBundle createBundle(int payloadCount, IntFunction<@Nullable ByteString> payloads) {
    ExchangeBundle.Builder bundle = ExchangeBundle.newBuilder();
    for (int index = 0; index < payloadCount; index++) {
      ByteString payload = payloads.apply(index);
      bundle.addIsAbsent(payload == null).addPayloads(payload == null ? ByteString.EMPTY : payload);
    }
    return bundle.build();
  }

  static @Nullable ByteString getPayload(ExchangeBundle bundle, int index) {
    return bundle.getIsAbsent(index) ? null : bundle.getPayloads(index);
  }
}
