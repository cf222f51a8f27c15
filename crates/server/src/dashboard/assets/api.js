// Requests to the node that served the page. The token lives in this tab's session storage only.

export const TOKEN_KEY = "moefed-token";
const FEATURE_LEVEL = 5;
/** The study that the page shows, as in `dashboard?study=sepsis`. */
export const STUDY = new URLSearchParams(location.search).get("study") || "default";
const REQUEST_TIMEOUT_MS = 10000;
/** A value is stale once its replacement is this late. A status takes 1.2 s while another node hangs. */
const STALE_DELAY_MS = 2500;
/** A large value is polled less often, so that neither the node nor the page spends its time on it. */
const MAX_POLLED_BYTES_PER_MS = 300;

/** The encoded length of each parsed response. */
const responseBytes = new WeakMap();

/** Returns the encoded length of `response`, or 0 if `fetchJson` did not return it. */
export const getResponseBytes = (response) => responseBytes.get(response) ?? 0;

export async function fetchJson(path, { study = STUDY, token = sessionStorage.getItem(TOKEN_KEY) } = {}) {
  const prefix = study === "default" ? "" : `studies/${encodeURIComponent(study)}/`;
  const headers = { Authorization: `Bearer ${token}`, "moefed-feature-level": FEATURE_LEVEL };
  const response = await fetch(`v1/${prefix}${path}`, {
    headers,
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error(`${location.host} does not answer`)));
  if (response.ok) {
    const text = await response.text();
    const value = JSON.parse(text);
    responseBytes.set(value, text.length);
    return value;
  }
  const { message } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(message ?? `HTTP status ${response.status}`), { status: response.status });
}

/** A value that is loaded again after `minIntervalMs` or, if `countBytes` of it is large, later. It knows when it is stale. */
export class Source {
  #minIntervalMs;
  #load;
  #countBytes;
  #key;
  #entry;

  constructor(minIntervalMs, load, countBytes = getResponseBytes) {
    [this.#minIntervalMs, this.#load, this.#countBytes] = [minIntervalMs, load, countBytes];
    this.discardValue();
  }

  get #intervalMs() {
    return Math.max(this.#minIntervalMs, this.#countBytes(this.value) / MAX_POLLED_BYTES_PER_MS);
  }

  /** `null` until the first response. */
  get value() {
    return this.#entry.value;
  }

  get error() {
    return this.#entry.error;
  }

  /** On the clock of `performance.now()`. */
  get updatedAtMs() {
    return this.#entry.updatedAtMs;
  }

  /** Returns why the value is stale or missing, or `null`. */
  describeFailure() {
    if (this.#key === undefined) return null;
    const isOverdue = performance.now() - this.updatedAtMs > this.#intervalMs + STALE_DELAY_MS;
    return this.error?.message ?? (isOverdue ? `${location.host} does not answer` : null);
  }

  /** The response to a request in flight is discarded too. */
  discardValue() {
    this.#key = undefined;
    this.#entry = { value: null, error: null, updatedAtMs: performance.now(), dueAtMs: 0 };
  }

  /** Makes the value due at once, unless its request is in flight or has failed. */
  expireValue() {
    if (this.#entry.dueAtMs !== Infinity && !this.error) this.#entry.dueAtMs = 0;
  }

  /** Loads the value if it is due, and returns whether it did. The value for other `parameters` is discarded at once. */
  async refreshValue(...parameters) {
    const key = JSON.stringify(parameters);
    if (key !== this.#key) this.discardValue();
    this.#key = key;
    const [entry, startedAtMs] = [this.#entry, performance.now()];
    if (startedAtMs < entry.dueAtMs) return false;
    entry.dueAtMs = Infinity;
    try {
      Object.assign(entry, { value: await this.#load(...parameters), error: null, updatedAtMs: performance.now() });
    } catch (error) {
      entry.error = error;
    }
    entry.dueAtMs = startedAtMs + this.#intervalMs;
    return true;
  }
}
