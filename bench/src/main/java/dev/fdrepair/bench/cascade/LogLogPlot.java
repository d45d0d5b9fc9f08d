package dev.fdrepair.bench.cascade;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * An SVG line chart whose axes span whole powers of ten. The y axis starts at 1.
 *
 * @param firstExponent the power of ten at which each series has its first value
 */
record LogLogPlot(String title, String xLabel, int firstExponent, List<Series> series) {
  private static final int DECADE_WIDTH = 120;
  private static final int DECADE_HEIGHT = 40;
  private static final int DECADE_COUNT = 7;
  private static final int MARGIN = 80;
  private static final int LEGEND_WIDTH = 150;
  private static final int LABEL_OFFSET = 10;
  private static final String TEXT_COLOR = "#333";

  /** One line, with a value for each successive power of ten. */
  record Series(String name, String color, List<Long> values) {}

  String renderSvg() {
    int pointCount = series.getFirst().values().size();
    int right = getX(pointCount - 1);
    var svg =
        new StringBuilder(
            """
            <svg xmlns="http://www.w3.org/2000/svg" width="%s" height="%s" font-family="sans-serif" font-size="12">
            <rect width="100%%" height="100%%" fill="white"/>
            """
                .formatted(right + LEGEND_WIDTH, getY(1) + MARGIN));
    for (int exponent = 0; exponent <= DECADE_COUNT; exponent++) {
      long value = Math.powExact(10L, exponent);
      svg.append("<path d=\"M%s %sH%s\" stroke=\"#ddd\"/>\n".formatted(MARGIN, getY(value), right));
      svg.append(
          renderText(MARGIN - LABEL_OFFSET, getY(value), "end", TEXT_COLOR, formatNumber(value)));
    }
    for (int i = 0; i < pointCount; i++) {
      svg.append(
          renderText(
              getX(i),
              getY(1) + 2 * LABEL_OFFSET,
              "middle",
              TEXT_COLOR,
              formatNumber(Math.powExact(10L, firstExponent + i))));
    }
    svg.append(renderText((MARGIN + right) / 2, MARGIN / 2, "middle", TEXT_COLOR, title));
    svg.append(
        renderText((MARGIN + right) / 2, getY(1) + MARGIN / 2, "middle", TEXT_COLOR, xLabel));
    series.forEach(line -> appendSeries(line, svg));
    return svg.append("</svg>\n").toString();
  }

  private static void appendSeries(Series line, StringBuilder svg) {
    List<Long> values = line.values();
    var points = new StringJoiner(" ");
    for (int i = 0; i < values.size(); i++) {
      points.add(getX(i) + "," + getY(values.get(i)));
      svg.append(
          renderText(
              getX(i),
              getY(values.get(i)) - LABEL_OFFSET,
              i == 0 ? "start" : "end",
              line.color(),
              formatNumber(values.get(i))));
    }
    svg.append(
        "<polyline points=\"%s\" fill=\"none\" stroke=\"%s\" stroke-width=\"2\"/>\n"
            .formatted(points, line.color()));
    svg.append(
        renderText(
            getX(values.size() - 1) + LABEL_OFFSET,
            getY(values.getLast()),
            "start",
            line.color(),
            line.name()));
  }

  private static String renderText(int x, int y, String anchor, String color, String text) {
    return "<text x=\"%s\" y=\"%s\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n"
        .formatted(x, y, anchor, color, text);
  }

  private static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  private static int getX(int pointIndex) {
    return MARGIN + pointIndex * DECADE_WIDTH;
  }

  private static int getY(long value) {
    return MARGIN + (int) Math.round((DECADE_COUNT - Math.log10((double) value)) * DECADE_HEIGHT);
  }
}
