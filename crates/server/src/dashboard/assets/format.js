// Quantities as text.

export const ABSENT = "–";

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (count) => compactFormat.format(count);

export const formatPlural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const formatMagnitude = (magnitude) => (magnitude === null ? ABSENT : magnitude.toExponential(1));

export const formatSeconds = (durationMs) => `${(durationMs / 1000).toFixed(1)} s`;

/** The Swedish locale gives ISO 8601's order, in the browser's time zone. */
const dateFormat = new Intl.DateTimeFormat("sv", { dateStyle: "short", timeStyle: "medium" });

export const formatDate = (timeMs) => dateFormat.format(timeMs);

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatClock(durationMs, roundSeconds = Math.round) {
  const seconds = roundSeconds(durationMs / 1000);
  const fields = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  return fields
    .slice(fields[0] ? 0 : 1)
    .map((field) => String(field).padStart(2, "0"))
    .join(":");
}

export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

export const findMaximum = (values) => values.reduce((maximum, value) => Math.max(maximum, value), 0);

/** At most `digitCount` significant digits, with an exponent if the plain form would be long. */
export function formatValue(value, digitCount = 4) {
  const rounded = Number(value.toPrecision(digitCount));
  return rounded && !(Math.abs(rounded) >= 1e-4 && Math.abs(rounded) < 1e6) ? rounded.toExponential() : String(rounded);
}

const MAX_NAME_LENGTH = 24;

/** Keeps both ends, because long names often differ only in their suffix. */
export const shortenName = (name) =>
  name.length > MAX_NAME_LENGTH
    ? `${name.slice(0, MAX_NAME_LENGTH / 2 - 1)}…${name.slice(-MAX_NAME_LENGTH / 2)}`
    : name;
