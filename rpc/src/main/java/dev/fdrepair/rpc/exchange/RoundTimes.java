package dev.fdrepair.rpc.exchange;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import java.util.stream.Collectors;

/** How long one worker's rounds took, including the wait for the others. Not thread-safe. */
final class RoundTimes {
  /** The route of most of the worker's bytes in a round. */
  enum Route {
    HUBS,
    BUNDLES,
    DIRECT
  }

  private final ListMultimap<Route, Double> millisByRoute =
      MultimapBuilder.enumKeys(Route.class).arrayListValues().build();

  void addRound(Route route, long nanos) {
    millisByRoute.put(route, nanos / 1e6);
  }

  int getRoundCount() {
    return millisByRoute.size();
  }

  String formatTimes() {
    return millisByRoute.asMap().entrySet().stream()
        .map(rounds ->
            "%s %d (least %.0f, median %.0f, sum %.0f ms)"
                .formatted(
                    Ascii.toLowerCase(rounds.getKey().name()),
                    rounds.getValue().size(),
                    Quantiles.quartiles().index(0).compute(rounds.getValue()),
                    Quantiles.median().compute(rounds.getValue()),
                    rounds.getValue().stream().mapToDouble(millis -> millis).sum()))
        .collect(Collectors.joining(", "));
  }
}
