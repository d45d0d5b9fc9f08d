package dev.fdrepair.objectstore;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.StorageClass;

/** The objects below one prefix of a bucket. An upload buffers one part on the heap. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  /** With S3's limit of 10,000 parts, an object can have 78 GiB. */
  static final int PART_BYTES = 8 << 20;

  /** The HTTP client has no timeout for writes. This one lets a part have 70 kB/s. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  /** S3 may take several minutes to assemble the parts. */
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(15);

  private static final int MAX_COMPLETION_ATTEMPTS = 3;
  private static final String TOKEN_NAME = "upload-token";

  private final String bucket;

  /** Empty, or ends with a slash. */
  private final String prefix;

  private final S3Client client;

  /** Allocating one per object would cause a garbage collection every few files. */
  private final Queue<byte[]> idleBuffers = new ConcurrentLinkedQueue<>();

  S3Store(String uri, S3Options options) {
    this(uri, options, ATTEMPT_TIMEOUT);
  }

  S3Store(String uri, S3Options options, Duration attemptTimeout) {
    String path = CharMatcher.is('/').trimTrailingFrom(uri.substring(SCHEME.length())) + "/";
    bucket = path.substring(0, path.indexOf('/'));
    prefix = path.substring(bucket.length() + 1);
    if (bucket.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected s3://BUCKET/PREFIX, but got '" + uri + "'");
    }
    client = createClient(options, attemptTimeout);
  }

  @Override
  public String describeKey(String key) {
    return SCHEME + bucket + "/" + prefix + key;
  }

  @Override
  public void putObject(String key, InputStream content) throws IOException {
    byte[] buffer = Objects.requireNonNullElseGet(idleBuffers.poll(), () -> new byte[PART_BYTES]);
    try {
      uploadObject(key, buffer, new YieldingStream(content));
    } finally {
      idleBuffers.add(buffer);
    }
  }

  private void uploadObject(String key, byte[] part, InputStream content) throws IOException {
    String name = resolveKey(key);
    int length = content.readNBytes(part, 0, PART_BYTES);
    if (length < PART_BYTES) {
      var _ =
          callStore(
              key,
              () ->
                  client.putObject(
                      request ->
                          request.bucket(bucket).key(name).contentMD5(computeMd5(part, length)),
                      createBody(part, length)));
      return;
    }
    Map<String, String> token = Map.of(TOKEN_NAME, UUID.randomUUID().toString());
    String uploadId =
        callStore(
                key,
                () ->
                    client.createMultipartUpload(
                        request -> request.bucket(bucket).key(name).metadata(token)))
            .uploadId();
    try {
      confirmUpload(key, uploadId, uploadParts(key, uploadId, part, content), token);
    } catch (IOException | RuntimeException failure) {
      try {
        client.abortMultipartUpload(request -> request.bucket(bucket).key(name).uploadId(uploadId));
      } catch (SdkException abortFailure) {
        failure.addSuppressed(abortFailure);
      }
      throw failure;
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return openObject(key, null);
  }

  /** Throws INVALID_INPUT if {@code entityTag} is neither null nor the object's. */
  InputStream openObject(String key, @Nullable String entityTag) throws IOException {
    String name = resolveKey(key);
    var response =
        callStore(
            key,
            () -> client.getObject(request -> request.bucket(bucket).key(name).ifMatch(entityTag)));
    // A chunked response has no length, and the HTTP client detects its early end.
    long byteCount = Objects.requireNonNullElse(response.response().contentLength(), 0L);
    return new CompleteStream(response, byteCount, describeKey(key));
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    return findMetadata(key).stream().mapToLong(HeadObjectResponse::contentLength).findAny();
  }

  @Override
  public OptionalLong findReadableSize(String key) throws IOException {
    return findMetadata(key).stream()
        .filter(object ->
            object.storageClass() != StorageClass.GLACIER
                && object.storageClass() != StorageClass.DEEP_ARCHIVE
                && object.archiveStatus() == null)
        .mapToLong(HeadObjectResponse::contentLength)
        .findAny();
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    int prefixLength = resolveKey(directory).length() + 1;
    return listObjectKeys(directory, "/").stream()
        .map(key -> key.substring(prefixLength))
        .filter(name -> !name.isEmpty() && !ObjectKeys.isHidden(name))
        .sorted()
        .toList();
  }

  @Override
  public List<String> listKeys(String directory) throws IOException {
    return listObjectKeys(directory, null).stream()
        .map(key -> key.substring(prefix.length()))
        .filter(key -> !key.endsWith("/"))
        .sorted()
        .toList();
  }

  @Override
  public void deleteObject(String key) throws IOException {
    String name = resolveKey(key);
    var _ = callStore(key, () -> client.deleteObject(request -> request.bucket(bucket).key(name)));
  }

  @Override
  public void close() {
    client.close();
  }

  /** {@code buffer} has the first part, and is reused for the others. */
  private List<CompletedPart> uploadParts(
      String key, String uploadId, byte[] buffer, InputStream content) throws IOException {
    String name = resolveKey(key);
    List<CompletedPart> parts = new ArrayList<>();
    for (int length = buffer.length;
        length > 0;
        length = content.readNBytes(buffer, 0, PART_BYTES)) {
      int partNumber = parts.size() + 1;
      RequestBody body = createBody(buffer, length);
      String md5 = computeMd5(buffer, length);

      String tag =
          callStore(
                  key,
                  () ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(name)
                                  .uploadId(uploadId)
                                  .contentMD5(md5)
                                  .partNumber(partNumber),
                          body))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
    }
    return parts;
  }

  /**
   * An attempt whose response was lost may have ended the upload, which the object's token shows.
   */
  private void confirmUpload(
      String key, String uploadId, List<CompletedPart> parts, Map<String, String> token)
      throws IOException {
    try {
      completeUpload(key, uploadId, parts);
    } catch (NoSuchFileException unknownUpload) {
      if (findMetadata(key)
          .filter(object -> object.metadata().entrySet().containsAll(token.entrySet()))
          .isEmpty()) {
        throw new IOException(
            describeKey(key)
                + ": the store has ended the upload without confirming it, so the object may be missing or an earlier one",
            unknownUpload);
      }
    }
  }

  /** S3 sends the status 200 before it assembles the parts, so only an ETag shows the success. */
  private void completeUpload(String key, String uploadId, List<CompletedPart> parts)
      throws IOException {
    CompleteMultipartUploadRequest request =
        CompleteMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(resolveKey(key))
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts))
            .overrideConfiguration(
                configuration -> configuration.apiCallAttemptTimeout(COMPLETION_TIMEOUT))
            .build();
    for (int attempt = 0; attempt < MAX_COMPLETION_ATTEMPTS; attempt++) {
      if (callStore(key, () -> client.completeMultipartUpload(request)).eTag() != null) {
        return;
      }
    }
    throw new IOException(describeKey(key) + ": the store did not confirm the end of the upload");
  }

  Optional<HeadObjectResponse> findMetadata(String key) throws IOException {
    String name = resolveKey(key);
    try {
      return Optional.of(
          callStore(key, () -> client.headObject(request -> request.bucket(bucket).key(name))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private List<String> listObjectKeys(String directory, @Nullable String delimiter)
      throws IOException {
    return listObjects(ObjectKeys.checkKey(directory) + "/", delimiter).stream()
        .map(S3Object::key)
        .toList();
  }

  /**
   * The SDK takes an empty response for the last page, so each page must say whether it is that.
   */
  List<S3Object> listObjects(String keyPrefix, @Nullable String delimiter) throws IOException {
    List<ListObjectsV2Response> pages =
        callStore(
            keyPrefix,
            () ->
                client
                    .listObjectsV2Paginator(request ->
                        request.bucket(bucket).prefix(prefix + keyPrefix).delimiter(delimiter))
                    .stream()
                    .toList());
    if (!Boolean.FALSE.equals(pages.getLast().isTruncated())) {
      throw new IOException(describeKey(keyPrefix) + ": the store's listing is incomplete");
    }
    return pages.stream().flatMap(page -> page.contents().stream()).toList();
  }

  private String resolveKey(String key) {
    return prefix + ObjectKeys.checkKey(key);
  }

  /** Runs a request, which the SDK repeats after a transient failure. */
  private <T> T callStore(String key, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (NoSuchBucketException failure) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, "the bucket " + SCHEME + bucket + " does not exist", failure);
    } catch (NoSuchKeyException _) {
      // Any other status 404 may come from a gateway, and says nothing about the object.
      throw new NoSuchFileException(describeKey(key));
    } catch (InvalidObjectStateException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          describeKey(key) + " is in an archive storage class; restore it in the store first",
          failure);
    } catch (SdkException failure) {
      int status = failure instanceof S3Exception response ? response.statusCode() : 0;
      if (failure instanceof S3Exception response
          && "NoSuchUpload".equals(response.awsErrorDetails().errorCode())) {
        throw new NoSuchFileException(describeKey(key));
      }
      if (status == HttpURLConnection.HTTP_PRECON_FAILED) {
        throw S3Reader.createChangeError(describeKey(key));
      }
      String message = describeKey(key) + ": " + failure.getMessage();
      if (status == HttpURLConnection.HTTP_FORBIDDEN) {
        throw new FdRepairException(ErrorCode.PERMISSION_DENIED, message, failure);
      }
      throw new IOException(message, failure);
    }
  }

  /** A bucket with Object Lock requires a checksum, and every store accepts this one. */
  @SuppressWarnings("deprecation") // The protocol prescribes MD5.
  private static String computeMd5(byte[] buffer, int length) {
    return Base64.getEncoder().encodeToString(Hashing.md5().hashBytes(buffer, 0, length).asBytes());
  }

  private static RequestBody createBody(byte[] buffer, int length) {
    return RequestBody.fromContentProvider(
        () -> new YieldingStream(new ByteArrayInputStream(buffer, 0, length)),
        length,
        "application/octet-stream");
  }

  private static S3Client createClient(S3Options options, Duration attemptTimeout) {
    // Many S3-compatible stores refuse the SDK's optional checksum trailers.
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .overrideConfiguration(configuration ->
                configuration
                    .apiCallAttemptTimeout(attemptTimeout)
                    .addExecutionInterceptor(new HeaderCheck()))
            // The chunked encoding copies every byte into new arrays.
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .region(options.region().isEmpty() ? Region.US_EAST_1 : Region.of(options.region()));
    if (options.endpoint().isEmpty()) {
      builder.crossRegionAccessEnabled(options.region().isEmpty());
    } else {
      builder.endpointOverride(URI.create(options.endpoint())).forcePathStyle(true);
    }
    if (!options.accessKeyId().isEmpty()) {
      if (options.secretAccessKey().isBlank()) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "AWS_ACCESS_KEY_ID is set, but AWS_SECRET_ACCESS_KEY is not");
      }
      builder.credentialsProvider(
          StaticCredentialsProvider.create(
              options.sessionToken().isEmpty()
                  ? AwsBasicCredentials.create(options.accessKeyId(), options.secretAccessKey())
                  : AwsSessionCredentials.create(
                      options.accessKeyId(), options.secretAccessKey(), options.sessionToken())));
    }
    return builder.build();
  }

  /** Checks the credentials of the SDK's provider chain, which {@link S3Options} never sees. */
  private static final class HeaderCheck implements ExecutionInterceptor {
    @Override
    public void beforeTransmission(
        Context.BeforeTransmission context, ExecutionAttributes attributes) {
      context
          .httpRequest()
          .forEachHeader((name, values) ->
              values.forEach(value -> S3Options.checkHeaderValue("the S3 header " + name, value)));
    }
  }

  /** The connection failed within an object's content. */
  static final class IncompleteContentException extends IOException {
    private static final long serialVersionUID = 1;

    IncompleteContentException(String location, @Nullable IOException cause) {
      super(
          location
              + ": the connection closed before the object's end"
              + (cause == null ? "" : " (" + cause.getMessage() + ")"),
          cause);
    }
  }

  /** The JDK's HTTP client reports a connection that closes early as the end of the content. */
  private static final class CompleteStream extends FilterInputStream {
    private final String location;
    private long remainingBytes;

    CompleteStream(InputStream content, long byteCount, String location) {
      super(content);
      this.remainingBytes = byteCount;
      this.location = location;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int readCount;
      try {
        readCount = in.read(buffer, offset, length);
      } catch (IOException failure) {
        throw new IncompleteContentException(location, failure);
      }
      if (readCount < 0 && remainingBytes > 0) {
        throw new IncompleteContentException(location, null);
      }
      remainingBytes -= Math.max(0, readCount);
      return readCount;
    }

    @Override
    public long skip(long byteCount) throws IOException {
      long skippedCount = in.skip(byteCount);
      remainingBytes -= skippedCount;
      return skippedCount;
    }
  }
}
