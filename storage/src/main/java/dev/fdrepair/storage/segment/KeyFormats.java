package dev.fdrepair.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.proto.StoredKeyFormats;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The formats that all of some cells of one key column have. A format fixes everything but the
 * digits, so that two different cells of one format never mean the same value. Confined to one
 * thread while cells are added.
 */
public final class KeyFormats {
  /** A spreadsheet rounds a longer number. */
  private static final int MAX_DIGIT_COUNT = 15;

  /** An identifier with one group of digits, or an ISO date or time without an offset. */
  private static final Pattern FIXED_MASK =
      Pattern.compile(
          "\\D*0{1," + MAX_DIGIT_COUNT + "}\\D*|0000-00(-00([T ]00:00(:00(\\.0+)?)?Z?)?)?");

  private static final int MAX_CELL_BYTES = 64;

  /** The first cell with a zero for each digit, or null if a cell has another mask. */
  private byte @Nullable [] mask;

  /** The text before a number without leading zeros, or null if a cell has another form. */
  private byte @Nullable [] prefix;

  private boolean isEmpty = true;
  private boolean requiresEqualLengths;

  /** Returns the formats of all cells of {@code column}. */
  public static KeyFormats readColumn(ColumnVector column) {
    var formats = new KeyFormats();
    column.visitDictionary((_, bytes, offset, length) -> formats.addCell(bytes, offset, length));
    return formats;
  }

  public static KeyFormats fromMessage(StoredKeyFormats stored) {
    var formats = new KeyFormats();
    formats.isEmpty = false;
    formats.mask = stored.hasMask() ? stored.getMask().toByteArray() : null;
    formats.prefix = stored.hasPrefix() ? stored.getPrefix().toByteArray() : null;
    return formats;
  }

  StoredKeyFormats toMessage() {
    StoredKeyFormats.Builder stored = StoredKeyFormats.newBuilder();
    if (mask != null) {
      stored.setMask(ByteString.copyFrom(mask));
    }
    if (prefix != null) {
      stored.setPrefix(ByteString.copyFrom(prefix));
    }
    return stored.build();
  }

  public void addCell(Value cell) {
    addCell(cell.getBytes(), 0, cell.getLength());
  }

  void addCell(byte[] bytes, int offset, int length) {
    if (isEmpty && length <= MAX_CELL_BYTES) {
      mask = new byte[length];
      int prefixLength = length;
      for (int index = length - 1; index >= 0; index--) {
        mask[index] = maskDigit(bytes[offset + index]);
        prefixLength = mask[index] == '0' ? index : prefixLength;
      }
      prefix = Arrays.copyOf(mask, prefixLength);
    }
    isEmpty = false;
    if (mask != null && !matchesMask(mask, bytes, offset, length)) {
      mask = null;
    }
    if (prefix != null && !isCounter(prefix, bytes, offset, length)) {
      prefix = null;
    }
  }

  /** Adds the cells of {@code other}. */
  public void addCells(KeyFormats other) {
    if (!other.isEmpty) {
      mask = isEmpty || Arrays.equals(mask, other.mask) ? other.mask : null;
      prefix = isEmpty || Arrays.equals(prefix, other.prefix) ? other.prefix : null;
      isEmpty = false;
    }
  }

  /** Excludes the format of a counter from {@link #listCombinations}. */
  public void requireEqualLengths() {
    requiresEqualLengths = true;
  }

  /** Whether a cell has been added, and no format is left. */
  public boolean isMixed() {
    return !isEmpty && mask == null && prefix == null;
  }

  /** Returns a name for each combination of one format per column. */
  public static List<String> listCombinations(List<KeyFormats> columns) {
    return Sets.cartesianProduct(columns.stream().map(KeyFormats::getNames).toList()).stream()
        .map(names -> String.join("0,", names))
        .toList();
  }

  private Set<String> getNames() {
    Set<String> names = new HashSet<>();
    if (mask != null && FIXED_MASK.matcher(new String(mask, ISO_8859_1)).matches()) {
      names.add(new String(mask, ISO_8859_1));
    }
    if (prefix != null && !requiresEqualLengths) {
      names.add(new String(prefix, ISO_8859_1) + "1");
    }
    return names;
  }

  private static boolean matchesMask(byte[] mask, byte[] bytes, int offset, int length) {
    return length == mask.length && matchesStart(mask, bytes, offset);
  }

  private static boolean isCounter(byte[] prefix, byte[] bytes, int offset, int length) {
    int digitCount = length - prefix.length;
    if (digitCount <= 0 || digitCount > MAX_DIGIT_COUNT) {
      return false;
    }
    int start = offset + prefix.length;
    int margins = 0;
    for (int index = 0; index < digitCount; index++) {
      margins |= 9 - ((bytes[start + index] ^ '0') & 0xFF);
    }
    return margins >= 0
        && (digitCount == 1 || bytes[start] != '0')
        && matchesStart(prefix, bytes, offset);
  }

  /** It has no branch per byte, because it runs for every key of a table. */
  private static boolean matchesStart(byte[] mask, byte[] bytes, int offset) {
    int margins = 0;
    for (int index = 0; index < mask.length; index++) {
      margins |= (mask[index] == '0' ? 9 : 0) - ((bytes[offset + index] ^ mask[index]) & 0xFF);
    }
    return margins >= 0;
  }

  private static byte maskDigit(byte character) {
    return character >= '0' && character <= '9' ? (byte) '0' : character;
  }
}
