// The axes of the plots. Each has `ticks`, and `project`, which maps a value to `start..end`.

import { findMaximum } from "./format.js";

const MAX_TICK_COUNT = 6;

export const findRange = (values) =>
  values.reduce(([low, high], value) => [Math.min(low, value), Math.max(high, value)], [Infinity, -Infinity]);

/** Its ticks are at least `minStep` apart. */
export function createLinearAxis(values, start, end, minStep = 0) {
  const [minimum, maximum] = findRange(values);
  const margin = minimum === maximum ? minStep / 2 || Math.abs(minimum) / 10 || 1 : 0;
  const [low, high] = [minimum - margin, maximum + margin];
  const roughStep = Math.max(minStep, (high - low) / MAX_TICK_COUNT);
  const step = [1, 2, 5, 10]
    .map((factor) => factor * 10 ** Math.floor(Math.log10(roughStep)))
    .find((size) => size >= roughStep);
  const firstIndex = Math.ceil(low / step);
  return {
    ticks: Array.from({ length: Math.floor(high / step) - firstIndex + 1 }, (_, index) => (firstIndex + index) * step),
    project: (value) => Number((start + ((end - start) * (value - low)) / (high - low)).toFixed(1)),
  };
}

/** For positive `values`. A value of zero is drawn at `start`. */
export function createLogAxis(values, start, end) {
  const exponents = values.filter((value) => value > 0).map(Math.log10);
  const low = exponents.length ? Math.floor(findRange(exponents)[0]) : 0;
  const decadeCount = Math.max(1, Math.ceil(findMaximum(exponents.map((exponent) => exponent - low))));
  const step = Math.ceil(decadeCount / MAX_TICK_COUNT);
  return {
    ticks: Array.from({ length: Math.floor(decadeCount / step) + 1 }, (_, index) => 10 ** (low + index * step)),
    project: (value) => start + ((end - start) * Math.max(0, Math.log10(value) - low)) / decadeCount,
  };
}
