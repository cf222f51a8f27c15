// Whether a higher or a lower value of a metric is better. The operator's answers stay in this browser.

const STORAGE_PREFIX = "moefed-direction-";
const LOWER_WORDS = "loss error perplexity ppl nll mse mae rmse brier wer".split(" ");
const HIGHER_WORDS = "acc accuracy auc auroc auprc f1 dice iou sensitivity specificity recall precision r2".split(" ");

export const readImprovementSign = (metric) => Number(localStorage.getItem(STORAGE_PREFIX + metric));

/** Returns the sign of an improvement: that of the setting `best_metric`, the operator's, a common name's, or else 0. */
export function findImprovementSign(metric, settings) {
  if (settings?.best_metric === `min:${metric}`) return -1;
  if (settings?.best_metric === `max:${metric}`) return 1;
  const words = metric.toLowerCase().split(/[^a-z0-9]/);
  const hasWord = (knownWords) => words.some((word) => knownWords.includes(word));
  return readImprovementSign(metric) || (hasWord(LOWER_WORDS) ? -1 : Number(hasWord(HIGHER_WORDS)));
}

export const setImprovementSign = (metric, sign) => localStorage.setItem(STORAGE_PREFIX + metric, sign);
