package dev.fdrepair.formats.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
  @TempDir Path directory;

  @Test
  void refusesOnlyThePrivateTemporaryDirectoryOfAService() throws IOException {
    Path privateDirectory = Files.createDirectory(directory.toRealPath().resolve("var tmp"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), privateDirectory);
    var mounts =
        new MountTable(
            List.of(
                "20 1 8:1 / / rw - ext4 /dev/sda1 rw",
                "21 20 8:1 /tmp/systemd-private-1f-fdrepair@0.service-x/tmp "
                    + privateDirectory.toString().replace(" ", "\\040")
                    + " rw - ext4 /dev/sda1 rw"));

    assertThatThrownBy(() -> mounts.checkNotPrivate(link.resolve("backup/0")))
        .hasMessageContaining("PrivateTmp");
    mounts.checkNotPrivate(directory.resolve("var tmp2"));
    assertThat(mounts.isMountPoint(privateDirectory)).isTrue();
    assertThat(mounts.isMountPoint(directory)).isFalse();
  }

  @Test
  void readsTheMountsOfThisProcess() {
    assertThat(MountTable.readTable().isMountPoint(Path.of("/proc"))).isTrue();
  }
}
