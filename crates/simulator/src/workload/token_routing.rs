//! The sites of `token-routing`. They train most experts in every round, and the experts take turns on the link, with
//! the budgets of the PyTorch loop (journal/link-budget.md).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, ExpertIndex, TokenCounts};

use super::{ModelShape, SiteLink};
use crate::random::RandomStream;

const DOWNLOAD_ROUND_FRACTION: f64 = 0.15;
const UPLOAD_ROUND_FRACTION: f64 = 0.34;
/// Replaces `UPLOAD_ROUND_FRACTION` if every trained expert then fits.
const COMPLETE_UPLOAD_ROUND_FRACTION: f64 = 0.6;

/// Spreads `token_count` over 200 to 256 of every 256 `experts`, which come most popular first. The top 25 get 40%.
pub(super) fn route_tokens(
    random: &mut RandomStream,
    experts: impl Iterator<Item = ExpertIndex>,
    token_count: f64,
) -> TokenCounts {
    let mut ranking: Vec<_> =
        (1..).zip(experts).map(|(rank, expert)| (f64::from(rank) * random.draw_fraction(), expert)).collect();
    ranking.sort_by(|left, right| left.0.total_cmp(&right.0));
    let used_count = random.draw_integer(ranking.len() * 200 / 256..=ranking.len());
    let rank_offset = ranking.len() as f64 * 10.0 / 256.0;
    let weights = (0..used_count).map(|rank| 1.0 / (rank as f64 + rank_offset));
    let scale = token_count / weights.clone().sum::<f64>();
    let counts = weights.map(|weight| ((scale * weight).round() as u32).max(1));
    TokenCounts(ranking.into_iter().map(|(_, expert)| expert).zip(counts).collect())
}

pub(super) struct RoutedSite {
    /// The link time of one expert: its deltas, its weights if the site holds an earlier version, and otherwise.
    upload_seconds: f64,
    held_download_seconds: f64,
    whole_download_seconds: f64,
    /// The gate's size divided by an expert's.
    gate_fraction: f64,
    held_experts: BTreeSet<ExpertIndex>,
    /// Each expert's tokens since its last upload.
    pending_tokens: BTreeMap<ExpertIndex, u64>,
}

impl RoutedSite {
    pub fn new(model: ModelShape, link: SiteLink, encoding: Encoding, weights_format: WeightsFormat) -> Self {
        // Bits per synthetic parameter, from docs/encodings.md.
        let upload_bits = match encoding {
            Encoding::Raw => 32.0,
            Encoding::Lossless => 21.0,
            Encoding::Bf16 => 10.7,
            Encoding::Int8 => 8.1,
            Encoding::Quantized => 3.5,
        };
        let (held_bits, whole_bits) = match weights_format {
            WeightsFormat::F32 => (21.1, 26.7),
            WeightsFormat::Bf16 => (5.0, 10.8),
            WeightsFormat::Quantized => (2.7, 11.5),
        };
        let get_encoded_bytes = |bits: f64| (model.expert_bytes as f64 * bits / 32.0) as u64;
        Self {
            upload_seconds: link.get_transfer_seconds(get_encoded_bytes(upload_bits), 0),
            held_download_seconds: link.get_transfer_seconds(0, get_encoded_bytes(held_bits)),
            whole_download_seconds: link.get_transfer_seconds(0, get_encoded_bytes(whole_bits)),
            gate_fraction: model.gate_bytes as f64 / model.expert_bytes as f64,
            held_experts: BTreeSet::new(),
            pending_tokens: BTreeMap::new(),
        }
    }

    /// Returns the part of `trained_tokens` that the site syncs and submits, which is never empty, and its link time.
    pub fn select_experts(&mut self, trained_tokens: TokenCounts, round_seconds: f64) -> (TokenCounts, f64) {
        let mut candidates: Vec<_> = trained_tokens.0.into_iter().collect();
        for (expert, count) in &candidates {
            *self.pending_tokens.entry(*expert).or_default() += u64::from(*count);
        }
        candidates.sort_by_cached_key(|(expert, _)| Reverse(self.pending_tokens[expert]));
        let complete_upload_seconds = (self.gate_fraction + candidates.len() as f64) * self.upload_seconds;
        let is_upload_limited = complete_upload_seconds > COMPLETE_UPLOAD_ROUND_FRACTION * round_seconds;
        let mut upload_seconds = self.gate_fraction * self.upload_seconds;
        let mut download_seconds = self.gate_fraction * self.whole_download_seconds;
        let mut tokens = BTreeMap::new();
        for (expert, count) in candidates {
            let is_held = self.held_experts.contains(&expert);
            let expert_download_seconds =
                if is_held { self.held_download_seconds } else { self.whole_download_seconds };
            let exceeds_budget = download_seconds + expert_download_seconds > DOWNLOAD_ROUND_FRACTION * round_seconds
                || (is_upload_limited && upload_seconds + self.upload_seconds > UPLOAD_ROUND_FRACTION * round_seconds);
            if tokens.is_empty() || !exceeds_budget {
                upload_seconds += self.upload_seconds;
                download_seconds += expert_download_seconds;
                self.held_experts.insert(expert);
                self.pending_tokens.remove(&expert);
                tokens.insert(expert, count);
            }
        }
        (TokenCounts(tokens), upload_seconds + download_seconds)
    }
}
