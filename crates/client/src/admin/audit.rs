//! Recomputes a published version from the stored chunks of its round, without the nodes' running sums.
//!
//! Nothing that a node sends is taken on trust: a manifest must hash to its submission id, a chunk to its manifest's
//! entry and a stripe of weights to its version's. Memory is bounded by the stripes in progress, not by the round.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use moefed_merge::{
    AuditSum, BaseGroup, DeltaLimits, SubmissionWeights, group_by_base, list_capped_tokens, validate_chunk,
};
use moefed_platform::process::run_compute;
use moefed_protocol::round::{RoundRecord, compute_version_hash};
use moefed_protocol::{ExpertIndex, Hash, Manifest, ModelLayout, StripeIndex, SubmissionId, Version};
use serde::Serialize;

use super::{Admin, require_token};
use crate::connection::{Connection, Request};
use crate::stripe_io::map_stripes;
use crate::weights::{StripeKey, compute_weights_hash};
use crate::{ClientError, Event, Result};

const MANIFEST_CONCURRENCY: usize = 16;
/// The chunks that each stripe in progress fetches at once.
const CHUNK_CONCURRENCY: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SiteShare {
    pub site: String,
    pub submission_id: SubmissionId,
    /// The count that the merge used, after the round's token cap.
    pub token_count: u32,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ExpertShares {
    pub expert: ExpertIndex,
    /// The largest share comes first.
    pub contributors: Vec<SiteShare>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AuditReport {
    pub version: Version,
    pub matches: bool,
    pub submission_ids: Vec<SubmissionId>,
    /// The round's package.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
    /// The sites whose submissions declared each package.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub packages: BTreeMap<Hash, Vec<String>>,
    /// Set if the round republished the weights of this version.
    pub reverted_to: Option<Version>,
    /// One sentence for each difference between the recomputation and what was published.
    pub mismatches: Vec<String>,
    pub experts: Vec<ExpertShares>,
}

/// Reads the inputs of one published round.
pub(super) struct RoundReader {
    connection: Arc<Connection>,
    pub layout: Arc<ModelLayout>,
    pub record: RoundRecord,
    /// One for each contribution of the record.
    pub manifests: Vec<Manifest>,
    /// One for each manifest.
    submission_weights: Vec<SubmissionWeights>,
    /// The stripe hashes of the round's version and of every version that it depends on.
    hashes: BTreeMap<Version, Vec<Hash>>,
}

impl Admin {
    /// Returns a client that reads with the `auditor_token`, so that it does not depend on the operator's account.
    pub fn create_auditor_client(&self) -> Result<Self> {
        Ok(Self { reader: require_token(self.auditor.as_ref(), "auditor_token")?.clone(), ..self.clone() })
    }

    pub(super) async fn open_round_reader(&self, version: Version) -> Result<RoundReader> {
        let auditor = self.create_auditor_client()?;
        let connection = auditor.reader.clone();
        let create_import_error =
            || ClientError::InvalidInput(format!("version {version} is the imported model, which no round produced"));
        let previous = version.get_previous().ok_or_else(create_import_error)?;
        let (published_hashes, record, _) = tokio::try_join!(
            biased;
            auditor.get_stripe_hashes(version),
            auditor.get_round_record(version),
            connection.fetch_cluster_info()
        )?;
        if record.contributions.is_empty() && auditor.get_round().await?.first_version == version {
            return Err(create_import_error());
        }
        let mut hashes = BTreeMap::from([(version, published_hashes)]);
        let mut manifests = Vec::new();
        if record.reverted_to.is_none() {
            let ids: Vec<_> = record.contributions.iter().map(|contribution| contribution.submission_id).collect();
            let fetch = |id| fetch_submission_manifest(&connection, id);
            manifests = futures::stream::iter(ids).map(fetch).buffered(MANIFEST_CONCURRENCY).try_collect().await?;
            let base_versions: Vec<_> = manifests.iter().map(|manifest: &Manifest| manifest.base_version).collect();
            for base_version in [vec![previous], base_versions].concat() {
                if let std::collections::btree_map::Entry::Vacant(entry) = hashes.entry(base_version) {
                    entry.insert(auditor.get_stripe_hashes(base_version).await?);
                }
            }
        }
        let submission_weights = (list_capped_tokens(&record).into_iter().zip(&manifests))
            .map(|(tokens, manifest)| SubmissionWeights::new(tokens, manifest.unused_tensors.clone()))
            .collect();
        Ok(RoundReader {
            connection,
            layout: auditor.get_layout().await?,
            record,
            manifests,
            submission_weights,
            hashes,
        })
    }

    /// Recomputes `version`, whose chunks must still be retained, and compares it with what was published.
    pub async fn audit(&self, version: Version) -> Result<AuditReport> {
        let reader = self.open_round_reader(version).await?;
        let RoundReader { layout, record, .. } = &reader;
        let mut mismatches = reader.check_record();
        if let Some(reverted_to) = record.reverted_to {
            if record.version_hash != self.create_auditor_client()?.get_round_record(reverted_to).await?.version_hash {
                mismatches.push(format!("the weights differ from those of version {reverted_to}"));
            }
        } else {
            let stripe_count = reader.list_touched_stripes().len();
            reader.connection.emit_event(Event::DownloadStarted { version, stripe_count });
            let recompute = |stripe| reader.recompute_stripe_hash(stripe);
            let recomputed_hashes = map_stripes(layout, layout.iterate_stripes().collect(), recompute).await?;
            for (stripe, recomputed) in layout.iterate_stripes().zip(recomputed_hashes) {
                let (published, group) = (reader.get_hash(version, stripe), layout.get_stripe(stripe).group);
                if published != recomputed {
                    mismatches.push(format!("stripe {stripe} of {group} has hash {published}, expected {recomputed}"));
                }
            }
        }
        let mut packages = BTreeMap::<Hash, Vec<String>>::new();
        for contribution in &record.contributions {
            if let Some(hash) = contribution.package_hash {
                packages.entry(hash).or_default().push(contribution.site.clone());
            }
        }
        Ok(AuditReport {
            version,
            matches: mismatches.is_empty(),
            submission_ids: record.contributions.iter().map(|contribution| contribution.submission_id).collect(),
            package_hash: record.package_hash,
            packages,
            reverted_to: record.reverted_to,
            mismatches,
            experts: compute_shares(record),
        })
    }
}

async fn fetch_submission_manifest(connection: &Arc<Connection>, id: SubmissionId) -> Result<Manifest> {
    let manifest: Manifest = connection.request_json(Request::get(format!("/v1/submissions/{id}/manifest"))).await?;
    if manifest.compute_id() != id {
        return Err(ClientError::InvalidResponse(format!("the manifest of submission {id} has another hash")));
    }
    Ok(manifest)
}

fn compute_shares(record: &RoundRecord) -> Vec<ExpertShares> {
    let mut experts = BTreeMap::<ExpertIndex, Vec<SiteShare>>::new();
    for (contribution, tokens) in record.contributions.iter().zip(list_capped_tokens(record)) {
        for (expert, token_count) in tokens.0 {
            let (site, submission_id) = (contribution.site.clone(), contribution.submission_id);
            experts.entry(expert).or_default().push(SiteShare { site, submission_id, token_count, share: 0.0 });
        }
    }
    let normalize = |(expert, mut contributors): (ExpertIndex, Vec<SiteShare>)| {
        let total: f64 = contributors.iter().map(|contributor| f64::from(contributor.token_count)).sum();
        contributors.iter_mut().for_each(|contributor| contributor.share = f64::from(contributor.token_count) / total);
        contributors.sort_by_key(|contributor| std::cmp::Reverse(contributor.token_count));
        ExpertShares { expert, contributors }
    };
    experts.into_iter().map(normalize).collect()
}

impl RoundReader {
    pub fn get_previous_version(&self) -> Version {
        Version(self.record.round.0 - 1)
    }

    fn get_hash(&self, version: Version, stripe: StripeIndex) -> Hash {
        self.hashes[&version][stripe.to_usize()]
    }

    /// Returns the indexes of the manifests that have a chunk for `stripe`.
    pub fn list_contributors(&self, stripe: StripeIndex) -> Vec<usize> {
        (0..self.manifests.len()).filter(|index| self.manifests[*index].find_chunk(stripe).is_some()).collect()
    }

    pub fn list_touched_stripes(&self) -> Vec<StripeIndex> {
        self.layout.iterate_stripes().filter(|stripe| !self.list_contributors(*stripe).is_empty()).collect()
    }

    /// Compares the permanent record with the manifests and the published hashes.
    fn check_record(&self) -> Vec<String> {
        let mut mismatches = Vec::new();
        if self.record.version_hash != Some(compute_version_hash(&self.hashes[&self.record.round])) {
            mismatches.push("the round's record has another version hash than the published stripes".into());
        }
        for (contribution, manifest) in self.record.contributions.iter().zip(&self.manifests) {
            if (&contribution.site, contribution.base_version, &contribution.tokens, &contribution.unused_tensors)
                != (&manifest.site, manifest.base_version, &manifest.tokens, &manifest.unused_tensors)
                || contribution.package_hash != manifest.package_hash
            {
                mismatches
                    .push(format!("the record and the manifest of submission {} differ", contribution.submission_id));
            }
        }
        mismatches
    }

    pub async fn download_weights(&self, version: Version, stripe: StripeIndex) -> Result<Arc<Vec<f32>>> {
        let key = StripeKey::for_exact_weights(stripe, self.get_hash(version, stripe));
        Ok(Arc::new(key.download_weights(&self.connection, &self.layout, version).await?.0))
    }

    /// Returns `stripe` in `version`. `previous` is the stripe in the previous version, which is usually the same.
    pub async fn load_base(
        &self,
        version: Version,
        stripe: StripeIndex,
        previous: &Arc<Vec<f32>>,
    ) -> Result<Arc<Vec<f32>>> {
        if self.get_hash(version, stripe) == self.get_hash(self.get_previous_version(), stripe) {
            return Ok(previous.clone());
        }
        self.download_weights(version, stripe).await
    }

    /// Returns the decoded deltas of manifest `index` for `stripe`. `previous` is the stripe in the previous version.
    pub async fn download_deltas(
        &self,
        index: usize,
        stripe: StripeIndex,
        previous: &Arc<Vec<f32>>,
    ) -> Result<Vec<f32>> {
        let (id, manifest) = (self.record.contributions[index].submission_id, &self.manifests[index]);
        let request = Request::get(format!("/v1/submissions/{id}/chunks/{stripe}")).with_stripe(stripe);
        let encoded = self.connection.send_request(&request).await?;
        let base = match moefed_codec::requires_base(&encoded) {
            false => None,
            true => Some(self.load_base(manifest.base_version, stripe, previous).await?),
        };
        let (expected_hash, parameter_count) = (manifest.find_chunk(stripe).map(|chunk| chunk.hash), previous.len());
        let layout = self.layout.clone();
        let decode = move || {
            if Some(Hash::compute(&encoded)) != expected_hash {
                return Err("it does not have the manifest's hash".to_string());
            }
            let mut deltas = vec![0.0; parameter_count];
            let base = base.as_deref().map(Vec::as_slice);
            moefed_codec::decode_delta(&encoded, base, &mut deltas).map_err(|error| error.to_string())?;
            validate_chunk(&layout, stripe, &deltas, DeltaLimits::default()).map_err(|error| error.message)?;
            Ok(deltas)
        };
        let build_error = |cause| ClientError::InvalidResponse(format!("chunk {stripe} of submission {id}: {cause}"));
        run_compute(decode).await.map_err(build_error)
    }

    async fn recompute_stripe_hash(&self, stripe: StripeIndex) -> Result<Hash> {
        let contributors = self.list_contributors(stripe);
        if contributors.is_empty() {
            return Ok(self.get_hash(self.get_previous_version(), stripe));
        }
        let previous = self.download_weights(self.get_previous_version(), stripe).await?;
        let mut sum = AuditSum::new(&self.layout, stripe, self.record.policy);
        for batch in contributors.chunks(CHUNK_CONCURRENCY) {
            let downloads: Vec<_> = batch.iter().map(|index| self.download_deltas(*index, stripe, &previous)).collect();
            let deltas = futures::future::try_join_all(downloads).await?;
            let submissions: Vec<_> = batch.iter().map(|index| self.submission_weights[*index].clone()).collect();
            let add_batch = move || {
                submissions.into_iter().zip(&deltas).for_each(|(submission, deltas)| sum.add(submission, deltas));
                sum
            };
            sum = run_compute(add_batch).await;
        }
        let submissions = contributors
            .into_iter()
            .map(|index| (self.manifests[index].base_version, self.submission_weights[index].clone()));
        let groups = group_by_base(self.layout.get_stripe(stripe), self.record.feature_level, submissions);
        let mut bases = Vec::new();
        for (version, submissions) in groups {
            bases.push(BaseGroup { weights: self.load_base(version, stripe, &previous).await?.to_vec(), submissions });
        }
        let compute_hash = move || {
            let mut weights = sum.compute_weights(&previous);
            sum.write_statistics(&mut weights, &bases);
            compute_weights_hash(&weights)
        };
        Ok(run_compute(compute_hash).await)
    }
}
