// False alarms and detections of the dashboard's test, on synthetic series. Run: node --experimental-default-type=module measure.mjs

Map.groupBy ??= (items, getKey) =>
  [...items].reduce(
    (groups, item) => (groups.get(getKey(item))?.push(item) ?? groups.set(getKey(item), [item]), groups),
    new Map(),
  );
globalThis.localStorage = { getItem: () => null };
const { judgeMetric } = await import("../../crates/server/src/dashboard/assets/trends.js");

let seed = 1;
const drawUniform = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
const drawNormal = () => Math.sqrt(-2 * Math.log(drawUniform())) * Math.cos(2 * Math.PI * drawUniform());

/** Returns the share of studies with a finding at any version, or with `isFinal` at the last one. */
function measure({
  metric = "loss",
  siteCount = 13,
  versionCount = 40,
  recordCount = 100,
  noise,
  kind,
  getValue,
  isFinal,
}) {
  const [studyCount, counts] = [siteCount > 100 ? 10 : 200, { site: 0, everywhere: 0 }];
  const names = Array.from({ length: siteCount }, (_, index) => `site-${index}`);
  for (let study = 0; study < studyCount; study++) {
    const createReport = (version, site) => ({
      [metric]: {
        value: getValue(version, site) + noise * drawNormal(),
        record_count: recordCount,
        ...(kind === "declared" && { deviation: noise }),
      },
    });
    const versions = Array.from({ length: versionCount }, (_, version) => ({
      version,
      sites: Object.fromEntries(names.map((name, site) => [name, createReport(version, site)])),
    }));
    const judgements = versions
      .slice(isFinal ? -1 : 0)
      .map(({ version }) => judgeMetric({ evaluations: { versions } }, metric, version));
    counts.site += judgements.some((judgement) => judgement.worseningSites.size) / studyCount;
    counts.everywhere += judgements.some((judgement) => judgement.isWorseEverywhere) / studyCount;
  }
  return `a site is named in ${(100 * counts.site).toFixed(0)}%, the model in ${(100 * counts.everywhere).toFixed(0)}%`;
}

const falling = (version) => 0.5 + 5.05 * 0.6 ** version;
const rising = (version, site) => (site || version < 12 ? falling(version) : falling(11) + 0.1 * (version - 11));
const collapsing = (version) => (version < 20 ? 0.92 : 0.71);
for (const [name, scenario] of Object.entries({
  "Flat, declared noise of 0.3": { kind: "declared", noise: 0.3, getValue: () => 1 },
  "The same at 400 sites": { kind: "declared", noise: 0.3, getValue: () => 1, siteCount: 400 },
  "Flat, declared noise of 0.1, and twice that undeclared": {
    kind: "declared",
    noise: 0.1,
    getValue: () => 1 + 0.2 * drawNormal(),
  },
  "Flat, undeclared noise of 0.3": { kind: "undeclared", noise: 0.3, getValue: () => 1 },
  "The same at one site": { kind: "undeclared", noise: 0.3, getValue: () => 1, siteCount: 1 },
  "Flat, exact, sampling noise of 0.1": { kind: "exact", noise: 0.1, getValue: () => 1 },
  "Flat, exact, twice that noise": { kind: "exact", noise: 0.2, getValue: () => 1 },
  "Falling, exact, sampling noise of 0.1": { kind: "exact", noise: 0.1, getValue: falling },
  "Falling, exact, 2,000 records, noise of 0.05": { kind: "exact", noise: 0.05, recordCount: 2000, getValue: falling },
  "One site rises, declared noise of 0.1": {
    kind: "declared",
    noise: 0.1,
    getValue: rising,
    versionCount: 23,
    isFinal: true,
  },
  "One site rises, undeclared noise of 0.1": {
    kind: "undeclared",
    noise: 0.1,
    getValue: rising,
    versionCount: 23,
    isFinal: true,
  },
  "One site rises, declared noise of 0.2": {
    kind: "declared",
    noise: 0.2,
    getValue: rising,
    versionCount: 23,
    isFinal: true,
  },
  "All AUROCs fall, one version later": {
    metric: "auroc",
    kind: "exact",
    noise: 0.02,
    getValue: collapsing,
    versionCount: 21,
    isFinal: true,
  },
  "All AUROCs fall, declared noise of 0.1, four later": {
    metric: "auroc",
    kind: "declared",
    noise: 0.1,
    getValue: collapsing,
    versionCount: 24,
    isFinal: true,
  },
}))
  console.log(`${name}: ${measure(scenario)}`);
