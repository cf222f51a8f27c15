// The selection lives in the URL's fragment, as in `#round=7&site=north&expert=3`, so it can be shared and Back works.

const readParameters = () => new URLSearchParams(location.hash.slice(1));

/** A `null` field follows the cluster. `before` is the round that the page of the history ends before. */
export function readSelection() {
  const parameters = readParameters();
  const readIndex = (name) => (/^\d{1,15}$/.test(parameters.get(name)) ? Number(parameters.get(name)) : null);
  const [round, expert, before] = ["round", "expert", "before"].map(readIndex);
  const [site, metric, compare] = ["site", "metric", "compare"].map((name) => parameters.get(name) || null);
  return { round, expert, before, site, metric, compare };
}

/** Returns the fragment of the current selection with `change` applied. */
export function formatFragment(change) {
  const parameters = readParameters();
  for (const [name, value] of Object.entries(change)) {
    if (value === null) parameters.delete(name);
    else parameters.set(name, value);
  }
  return `#${parameters.toString() || "live"}`;
}
