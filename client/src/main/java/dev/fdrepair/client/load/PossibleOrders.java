package dev.fdrepair.client.load;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.load.proto.LoadPlan.FileRanks;
import dev.fdrepair.client.load.proto.SourceFile;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lists the orders that the names of a load's files can mean. The shards refuse a key whose result
 * depends on the choice among them.
 */
final class PossibleOrders {
  /** After a year, such digits are a month, a day and a time instead. */
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile(
          "(?<!\\d|(?:19|20)\\d\\d[-._])(\\d\\d?)([-._])(\\d\\d?)\\2((?:19|20)\\d\\d)(?!\\d)");

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher PUNCTUATION =
      CharMatcher.forPredicate(Character::isLetterOrDigit).negate();
  private static final int MONTH_ABBREVIATION_LENGTH = 3;
  private static final int MONTHS_PER_QUARTER = 3;

  /** An English month, after an optional day and before an optional day and year. */
  private static final Pattern DATE_WITH_MONTH_NAME =
      Pattern.compile(
          "(?i)(?:(?<!\\d)(\\d\\d?)[-._ ]?)?(?<![a-z])("
              + Arrays.stream(Month.values())
                  .map(month -> month.name() + "|" + abbreviateMonth(month.name()))
                  .collect(Collectors.joining("|"))
              + ")(?![a-z])(?:[-._ ]?(\\d\\d?)(?!\\d))?(?:[-._ ]?((?:19|20)\\d\\d)(?!\\d))?");

  /** Sorts the indexes of some names. */
  private interface Sorter extends Function<List<String>, List<Integer>> {}

  /** A month without a year, after a number that can be its day or a counter. */
  private record NumberedMonth(int number, int month) {
    int countMonthsSince(NumberedMonth previous) {
      return Math.floorMod(month - previous.month, Month.values().length);
    }
  }

  private PossibleOrders() {}

  /** Returns nothing if the names of {@code files}, which are in order, have only one order. */
  static List<FileRanks> listOrders(List<SourceFile> files) {
    Map<String, List<Integer>> filesByArgument = new LinkedHashMap<>();
    for (int file = 0; file < files.size(); file++) {
      String name = files.get(file).getName();
      String argument = name.substring(0, name.length() - files.get(file).getRelativeNameLength());
      filesByArgument.computeIfAbsent(argument, _ -> new ArrayList<>()).add(file);
    }
    List<String> arguments = List.copyOf(filesByArgument.keySet());
    List<FileRanks> orders = new ArrayList<>();
    for (Sorter sorter : listSorters()) {
      List<Integer> argumentOrder =
          orders.isEmpty() ? listIndexes(arguments) : sortExpansions(arguments, sorter);
      int[] ranks = new int[files.size()];
      int rank = 0;
      for (int argument : argumentOrder) {
        List<Integer> group = filesByArgument.getOrDefault(arguments.get(argument), List.of());
        List<String> names = group.stream().map(file -> files.get(file).getName()).toList();
        for (int index : sorter.apply(names)) {
          ranks[group.get(index)] = rank++;
        }
      }
      orders.add(FileRanks.newBuilder().addAllRanks(Ints.asList(ranks)).build());
    }
    List<FileRanks> distinctOrders = orders.stream().distinct().toList();
    return distinctOrders.size() > 1 ? distinctOrders : List.of();
  }

  /**
   * Sorts each run of arguments that a shell can have made. Any other order is the user's choice.
   */
  private static List<Integer> sortExpansions(List<String> arguments, Sorter sorter) {
    List<Integer> order = new ArrayList<>();
    for (int end = 1; end <= arguments.size(); end++) {
      if (end == arguments.size() || !canBeExpanded(arguments.get(end - 1), arguments.get(end))) {
        int start = order.size();
        sorter.apply(arguments.subList(start, end)).forEach(index -> order.add(start + index));
      }
    }
    return order;
  }

  /**
   * A shell expands a pattern in the order of text, which most locales compare without punctuation.
   */
  private static boolean canBeExpanded(String previous, String next) {
    return previous.compareTo(next) < 0
        || (DIGITS.removeFrom(previous).equals(DIGITS.removeFrom(next))
            && PUNCTUATION.removeFrom(previous).compareTo(PUNCTUATION.removeFrom(next)) <= 0);
  }

  /** The first one is that of the load. */
  private static List<Sorter> listSorters() {
    return List.of(
        names -> FileOrder.sortFiles(listIndexes(names), names::get),
        names -> FileOrder.sortFilesAlternatively(listIndexes(names), names::get),
        names -> sortByDate(names, /* dayGroup= */ 1, /* monthGroup= */ 3),
        names -> sortByDate(names, /* dayGroup= */ 3, /* monthGroup= */ 1),
        PossibleOrders::sortByMonth);
  }

  /** If the field order is impossible for some name, the other one applies. */
  private static List<Integer> sortByDate(List<String> names, int dayGroup, int monthGroup) {
    boolean isPossible =
        names.stream()
            .flatMap(name -> YEAR_LAST_DATE.matcher(name).results())
            .allMatch(date -> Integer.parseInt(date.group(monthGroup)) <= Month.values().length);
    String replacement =
        isPossible ? "$4-$" + monthGroup + "-$" + dayGroup : "$4-$" + dayGroup + "-$" + monthGroup;
    return sortRewritten(names, name -> YEAR_LAST_DATE.matcher(name).replaceAll(replacement));
  }

  /** A word such as "mar" or "dec" can be chance, so the names without one keep their ranks. */
  private static List<Integer> sortByMonth(List<String> names) {
    List<Integer> nameOrder = sortRewritten(names, UnaryOperator.identity());
    if (hasCountedMonths(nameOrder.stream().map(names::get).toList())) {
      return nameOrder;
    }
    Predicate<Integer> hasMonth = index -> DATE_WITH_MONTH_NAME.matcher(names.get(index)).find();
    Iterator<Integer> datedIndexes =
        sortRewritten(
                names,
                name ->
                    DATE_WITH_MONTH_NAME.matcher(name).replaceAll(PossibleOrders::formatYearFirst))
            .stream()
            .filter(hasMonth)
            .iterator();
    return nameOrder.stream()
        .map(index -> hasMonth.test(index) ? datedIndexes.next() : index)
        .toList();
  }

  /** Months without a year are cyclic, so those that advance with their numbers are in order. */
  private static boolean hasCountedMonths(List<String> sortedNames) {
    Map<String, List<NumberedMonth>> monthsByPrefix = new LinkedHashMap<>();
    for (String name : sortedNames) {
      for (MatchResult date : DATE_WITH_MONTH_NAME.matcher(name).results().toList()) {
        if (date.group(1) == null || date.group(3) != null || date.group(4) != null) {
          return false;
        }
        monthsByPrefix
            .computeIfAbsent(name.substring(0, date.start()), _ -> new ArrayList<>())
            .add(new NumberedMonth(Integer.parseInt(date.group(1)), parseMonth(date)));
      }
    }
    return monthsByPrefix.values().stream().allMatch(PossibleOrders::advancesWithNumbers);
  }

  /** Each step takes at most a quarter, or the numbers are the periods of a fiscal year. */
  private static boolean advancesWithNumbers(List<NumberedMonth> months) {
    boolean hasShortSteps = true;
    // One long step equals the difference of two days too often.
    boolean hasPeriods = months.size() > 2 && months.getFirst().number() == 1;
    for (int index = 1; index < months.size(); index++) {
      int numberStep = months.get(index).number() - months.get(index - 1).number();
      int monthStep = months.get(index).countMonthsSince(months.get(index - 1));
      hasShortSteps &= monthStep == 0 || (numberStep > 0 && monthStep <= MONTHS_PER_QUARTER);
      hasPeriods &= monthStep == numberStep;
    }
    return hasShortSteps || hasPeriods;
  }

  private static String formatYearFirst(MatchResult date) {
    // A group that has not matched is empty in a replacement.
    return "$4-" + parseMonth(date) + "-$1-$3";
  }

  private static int parseMonth(MatchResult date) {
    String abbreviation = abbreviateMonth(date.group(2).toUpperCase(Locale.ROOT));
    return Arrays.stream(Month.values())
        .filter(candidate -> candidate.name().startsWith(abbreviation))
        .findFirst()
        .orElseThrow()
        .getValue();
  }

  private static String abbreviateMonth(String name) {
    return name.substring(0, MONTH_ABBREVIATION_LENGTH);
  }

  private static List<Integer> sortRewritten(List<String> names, UnaryOperator<String> rewriter) {
    return FileOrder.sortFiles(listIndexes(names), index -> rewriter.apply(names.get(index)));
  }

  private static List<Integer> listIndexes(List<String> names) {
    return IntStream.range(0, names.size()).boxed().toList();
  }
}
