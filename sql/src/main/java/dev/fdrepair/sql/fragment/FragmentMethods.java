package dev.fdrepair.sql.fragment;

import com.google.protobuf.Empty;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.sql.fragment.proto.FragmentPage;
import dev.fdrepair.sql.fragment.proto.FragmentRequest;

/** The methods of {@code fragment.proto}. */
final class FragmentMethods {
  static final Method<FragmentRequest, FragmentPage> READ_PAGE =
      Method.of("sql.readFragment", Role.NODE, FragmentRequest.parser(), FragmentPage.parser())
          .withTrafficClass(TrafficClass.BULK);

  static final Method<FragmentRequest, Empty> CLOSE =
      Method.of("sql.closeFragment", Role.NODE, FragmentRequest.parser(), Empty.parser())
          .withTrafficClass(TrafficClass.BULK);

  /** No transfer delays it. A node of release 0.3.0 has no leases, and refuses it. */
  static final Method<FragmentRequest, Empty> RENEW_LEASE =
      Method.of("sql.renewFragment", Role.NODE, FragmentRequest.parser(), Empty.parser());

  private FragmentMethods() {}
}
