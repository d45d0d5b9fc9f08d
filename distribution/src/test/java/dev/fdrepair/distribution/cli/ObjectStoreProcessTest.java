package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.objectstore.S3Options;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of {@link ObjectStore}, for a directory and for a real S3-compatible server. */
class ObjectStoreProcessTest {
  @RegisterExtension static final SeaweedServer S3 = new SeaweedServer();

  private static final int PART_BYTES = 8 << 20;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWhatWasWritten(boolean usesS3) throws IOException {
    try (ObjectStore store = openStore(usesS3)) {
      for (int byteCount : List.of(0, 1, PART_BYTES, 2 * PART_BYTES + 5)) {
        byte[] content = new byte[byteCount];
        new Random(byteCount).nextBytes(content);

        store.putObject("a/b c+ü", new ByteArrayInputStream(content));

        assertThat(store.findSize("a/b c+ü")).hasValue(byteCount);
        try (InputStream input = store.openObject("a/b c+ü")) {
          assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsAndDeletesTheObjectsOfOneDirectory(boolean usesS3) throws IOException {
    try (ObjectStore store = openStore(usesS3)) {
      for (String key : List.of("a/2", "a/1", "a/b/3", "ab/4")) {
        store.putObject(key, InputStream.nullInputStream());
      }
      assertThat(store.listNames("a")).containsExactly("1", "2");

      store.deleteObject("a/1");
      store.deleteObject("a/1");

      assertThat(store.listNames("a")).containsExactly("2");
      assertThat(store.listNames("absent")).isEmpty();
      assertThat(store.findSize("a/1")).isEmpty();
      assertThatThrownBy(() -> store.openObject("a/1")).isInstanceOf(NoSuchFileException.class);
      assertThatThrownBy(() -> store.openObject("a/../b")).hasMessageContaining("leading dots");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "true, 10", "true, 9000000"})
  void failedWriteLeavesNoObject(boolean usesS3, int byteCount) throws IOException {
    InputStream closedStream = InputStream.nullInputStream();
    closedStream.close();
    try (ObjectStore store = openStore(usesS3)) {
      var content =
          new SequenceInputStream(new ByteArrayInputStream(new byte[byteCount]), closedStream);

      assertThatThrownBy(() -> store.putObject("a/1", content)).isInstanceOf(IOException.class);

      assertThat(store.listNames("a")).isEmpty();
    }
  }

  @Test
  void namesWrongCredentials() {
    S3Options valid = S3.getOptions();
    var options = new S3Options(valid.endpoint(), valid.region(), valid.accessKeyId(), "wrong", "");

    try (ObjectStore store = ObjectStore.open(SeaweedServer.BUCKET_URI, options)) {
      assertThatThrownBy(() -> store.listNames("a"))
          .hasMessageContaining("s3://test-bucket/a")
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    }
  }

  private ObjectStore openStore(boolean usesS3) {
    return ObjectStore.open(
        usesS3 ? SeaweedServer.BUCKET_URI + "/" + directory.getFileName() : directory.toString(),
        S3.getOptions());
  }
}
