package dev.fdrepair.repair.decision.model;

import java.util.Arrays;

/**
 * The constants of the decision engine. Immutable, and equal on all workers. A <em>cost</em> is the
 * negative natural logarithm of a probability or of a ratio of probabilities.
 */
public final class InferenceParameters {
  public static final InferenceParameters DEFAULT =
      new InferenceParameters(
          Arrays.stream(Parameter.values()).mapToDouble(Parameter::getDefaultValue).toArray());

  private final double[] values;

  private InferenceParameters(double[] values) {
    this.values = values;
  }

  @SuppressWarnings("EnumOrdinal")
  public double get(Parameter parameter) {
    return values[parameter.ordinal()];
  }

  /** Returns a copy in which {@code parameter} has {@code value}. */
  @SuppressWarnings("EnumOrdinal")
  public InferenceParameters withValue(Parameter parameter, double value) {
    double[] copy = values.clone();
    copy[parameter.ordinal()] = value;
    return new InferenceParameters(copy);
  }
}
