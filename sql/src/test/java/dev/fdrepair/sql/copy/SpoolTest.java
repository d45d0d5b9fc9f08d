package dev.fdrepair.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  /** A thread retains native memory of the size of its largest write. */
  @Test
  void largeChunkIsWrittenInSmallSlices(@TempDir Path directory) throws IOException {
    String text = "1234567".repeat(500_000);
    Path eventFile = directory.resolve("events.jfr");

    try (var spool = new Spool(directory);
        var recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.start();
      spool.appendChunk(UTF_8.encode("x" + text).position(1));
      recording.dump(eventFile);

      assertThat(spool.getSize()).isEqualTo(text.length());
      assertThat(CharStreams.toString(spool.openReader())).isEqualTo(text);
    }
    assertThat(RecordingFile.readAllEvents(eventFile))
        .filteredOn(event ->
            event.getEventType().getName().equals("jdk.FileWrite")
                && String.valueOf(event.getString("path"))
                    .startsWith(directory.resolve("copy").toString()))
        .map(event -> event.getLong("bytesWritten"))
        .isNotEmpty()
        .allMatch(byteCount -> byteCount <= 1 << 16);
  }
}
