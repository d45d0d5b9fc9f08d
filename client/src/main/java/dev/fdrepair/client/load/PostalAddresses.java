package dev.fdrepair.client.load;

import java.util.regex.Pattern;

/** Tells a postal address of several lines from the rows between two literal quotes. */
final class PostalAddresses {
  private static final Pattern STREET =
      Pattern.compile(
          "(?iu)(\\b(st|street|ave|avenue|rd|road|ln|lane|dr|blvd|boulevard|way|ct|court|pl|place|sq|square|hwy|highway"
              + "|pkwy|parkway|broadway|drive|circle|plaza|trail|terrace|crescent|apt|suite|po box|rue|via|calle|avenida|rua)|stra\u00dfe|strasse|str\\.|weg|platz|gasse"
              + "|straat|gatan)(?!\\p{L})");

  /** A state or province of the USA, Canada or Australia, as the last word or before a code. */
  private static final Pattern REGION =
      Pattern.compile(
          ", ?(A[BKLRZ]|BC|C[AOT]|D[CE]|FL|GA|HI|I[ADLN]|K[SY]|LA|M[ABDEINOST]|N[BCDEHJLMSVY]|O[HKNR]|P[AR]|QC|RI|S[CDK]|T[NX]"
              + "|UT|V[AT]|W[AIVY]|NSW|QLD|VIC)(\"|\\R|,? +\\w?\\d)");

  private static final Pattern HOUSE_NUMBER = Pattern.compile("\"\\d|\\d\\R");
  private static final Pattern POSTAL_CODE = Pattern.compile("\\R.*\\d{4}");

  /** A whole postal code of the USA, Canada or the UK that follows a word and ends the cell. */
  private static final Pattern FINAL_POSTAL_CODE =
      Pattern.compile(
          "\\R.*\\p{L},? +(\\d{5}(-\\d{4})?|[A-Z]\\d[A-Z] ?\\d[A-Z]\\d|[A-Z]{1,2}\\d[A-Z\\d]? \\d[A-Z]{2})\"");

  private PostalAddresses() {}

  /**
   * Many other cells have numbers, so an address needs a street, a region or a whole postal code,
   * and a second sign.
   */
  static boolean hasAddress(String quotedText) {
    if (FINAL_POSTAL_CODE.matcher(quotedText).find() && HOUSE_NUMBER.matcher(quotedText).find()) {
      return true;
    }
    boolean hasStreet = STREET.matcher(quotedText).find();
    boolean hasRegion = REGION.matcher(quotedText).find();
    return hasStreet == hasRegion
        ? hasStreet
        : HOUSE_NUMBER.matcher(quotedText).find() || POSTAL_CODE.matcher(quotedText).find();
  }
}
