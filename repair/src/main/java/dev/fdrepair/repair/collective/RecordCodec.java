package dev.fdrepair.repair.collective;

import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The wire format of one record type. */
public record RecordCodec<T>(
    BiConsumer<T, MessageWriter> encoder, Function<MessageReader, T> decoder) {
  byte[] encodeRecord(T record) {
    var writer = new MessageWriter();
    encoder.accept(record, writer);
    return writer.toByteArray();
  }

  T decodeRecord(byte[] message) {
    return decoder.apply(new MessageReader(message));
  }

  /** Returns the codec of lists of this codec's records. */
  public RecordCodec<List<T>> toListCodec() {
    return new RecordCodec<>(
        (records, writer) -> writer.writeList(records, record -> encoder.accept(record, writer)),
        reader -> reader.readList(() -> decoder.apply(reader)));
  }
}
