package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
  @ParameterizedTest
  @CsvSource({"0, 9, false", "10, 10, true", "10, 11, true", "11, 12, false", "0, 11, false"})
  void peerIsCompatibleIfItsRangeIncludesThisVersion(
      int minVersion, int maxVersion, boolean isCompatible) {
    assertThat(Authenticator.hasCommonVersion(minVersion, maxVersion)).isEqualTo(isCompatible);
  }
}
