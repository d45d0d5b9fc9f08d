package dev.fdrepair.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FormatVersionTest {
  @ParameterizedTest
  @CsvSource({
    "SHARD_STATE, 1, V1",
    "SHARD_STATE, 2, V4",
    "SHARD_STATE, 3, V7",
    "CATALOG, 3, V5",
    "STORAGE_FILE, 2, V1",
    "STORAGE_FILE, 4, V4",
    "STORAGE_FILE, 8, V8"
  })
  void storedNumberNamesTheLastReleaseThatWroteIt(
      FormatVersion format, int version, ClusterVersion expectedVersion) {
    assertThat(format.findClusterVersion(version)).isEqualTo(expectedVersion);
  }

  @ParameterizedTest
  @EnumSource
  void everyFormatHasTheNumberOfTheLatestClusterVersion(FormatVersion format) {
    assertThat(format.getCurrent()).isEqualTo(ClusterVersion.LATEST.getNumber());
    assertThat(format.isReadable(format.getCurrent() + 1)).isFalse();
  }
}
