package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
  @ParameterizedTest
  @CsvSource({"0, 8, false", "9, 9, true", "9, 10, true", "10, 11, false", "0, 10, false"})
  void peerIsCompatibleIfItsRangeIncludesThisVersion(
      int minVersion, int maxVersion, boolean isCompatible) {
    assertThat(Authenticator.hasCommonVersion(minVersion, maxVersion)).isEqualTo(isCompatible);
  }
}
