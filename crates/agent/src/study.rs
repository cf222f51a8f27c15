//! Follows one study's packages and the hospital's approvals, and reports the site's state.
//!
//! Invariant: a [`Supervisor`] exists only while its package is approved with its `max_epsilon`. That is checked on the
//! site's disk, so a withdrawal also applies while the cluster is unreachable.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use moefed_client::PackageClient;
use moefed_package::{Approvals, Package};
use moefed_platform::OsFileSystem;
use moefed_platform::process::run_blocking;
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::limits::validate_name;
use moefed_protocol::package::{PackageOffer, PackageSignature, PublishedPackage};
use moefed_protocol::site_state::{AgentState, LogText};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::Instrument;

use crate::environment::Environment;
use crate::supervisor::{Supervisor, SupervisorEnd};
use crate::{Kit, LOCAL_CHECK_INTERVAL, REQUEST_RETRY_DELAY, retry_until_success};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);
const NODE_LIST_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) struct Study {
    pub kit: Arc<Kit>,
    /// The kit's, with this study selected.
    pub config: Arc<SiteConfig>,
    pub client: PackageClient,
    pub approvals: Approvals,
    offer: watch::Sender<Option<PackageOffer>>,
    /// `None` while the study has no package.
    state: watch::Sender<Option<(Hash, AgentState)>>,
}

pub(crate) struct ApprovedPackage {
    /// The name to which the approval is bound.
    pub study_identity: String,
    pub package: Arc<Package>,
    pub max_epsilon: f64,
    signatures: Vec<PackageSignature>,
}

pub(crate) fn describe_error(error: &anyhow::Error) -> LogText {
    format!("{error:#}").into()
}

impl Study {
    pub fn new(kit: Arc<Kit>, name: &str) -> Result<Self> {
        // The name comes from the cluster, and becomes a path.
        validate_name("study", name)?;
        let config = Arc::new(SiteConfig { study: Some(name.into()), ..kit.config.clone() });
        let (client, approvals) = (kit.create_client(&config)?, Approvals::new(&config, Arc::new(OsFileSystem)));
        let (offer, state) = Default::default();
        Ok(Self { kit, config, client, approvals, offer, state })
    }

    pub fn set_state(&self, package_hash: Hash, state: AgentState) {
        let state = Some((package_hash, state));
        self.state.send_if_modified(|current| std::mem::replace(current, state.clone()) != state);
    }

    /// Returns only in a local run.
    pub async fn follow_packages(self) -> Result<()> {
        let follow = async {
            self.refresh_offer().await;
            tokio::select! {
                result = self.run_packages() => result,
                never = self.report_states() => match never {},
                never = self.follow_nodes() => match never {},
                never = self.install_next_packages() => match never {},
            }
        };
        follow.instrument(tracing::info_span!("study", name = self.config.get_study())).await
    }

    fn get_offer(&self) -> PackageOffer {
        self.offer.borrow().clone().expect("follow_packages fetches an offer first")
    }

    fn set_offer(&self, offer: PackageOffer) {
        self.offer.send_if_modified(|current| current.replace(offer.clone()) != Some(offer));
    }

    async fn refresh_offer(&self) {
        self.set_offer(retry_until_success("fetch the study's package", || self.client.get_offer()).await);
    }

    async fn follow_nodes(&self) -> Infallible {
        loop {
            retry_until_success("list the nodes", || self.kit.nodes.refresh_nodes(&self.client, || true)).await;
            sleep(NODE_LIST_INTERVAL).await;
        }
    }

    async fn report_states(&self) -> Infallible {
        let mut states = self.state.subscribe();
        loop {
            states.mark_unchanged();
            let report = || async {
                let state = self.state.borrow().clone();
                match state {
                    Some((hash, state)) => self.client.report_state(Some(hash), &state).await,
                    None => self.client.get_offer().await,
                }
            };
            self.set_offer(retry_until_success("report the site's state", report).await);
            let interval = self.get_offer().get_report_interval().max(MIN_REPORT_INTERVAL);
            _ = tokio::time::timeout(interval, states.changed()).await;
        }
    }

    async fn find_max_epsilon(
        &self,
        study_identity: &str,
        package: &Arc<Package>,
        signatures: &[PackageSignature],
    ) -> Result<Option<f64>> {
        let (approvals, package) = (self.approvals.clone(), package.clone());
        let (study_identity, signatures) = (study_identity.to_owned(), signatures.to_vec());
        let approval = run_blocking(move || approvals.find_approval(&study_identity, &package, &signatures)).await?;
        Ok(approval.map(|approval| approval.max_epsilon))
    }

    async fn wait_for_approval(
        &self,
        offer: &PackageOffer,
        published: &PublishedPackage,
        report_waiting: impl Fn(),
    ) -> Result<ApprovedPackage> {
        let package = Arc::new(self.client.download_package(published).await?);
        let (study_identity, signatures) = (offer.study.clone(), published.signatures.clone());
        loop {
            if let Some(max_epsilon) = self.find_max_epsilon(&study_identity, &package, &signatures).await? {
                return Ok(ApprovedPackage { study_identity, package, max_epsilon, signatures });
            }
            report_waiting();
            sleep(LOCAL_CHECK_INTERVAL).await;
        }
    }

    async fn run_packages(&self) -> Result<()> {
        let mut offers = self.offer.subscribe();
        loop {
            offers.mark_unchanged();
            let offer = self.get_offer();
            let Some(published) = &offer.current else {
                self.state.send_replace(None);
                offers.changed().await?;
                continue;
            };
            let hash = published.hash;
            let report_waiting = || {
                if *self.state.borrow() != Some((hash, AgentState::AwaitingApproval)) {
                    let (path, study) = (self.kit.path.display(), self.config.get_study());
                    tracing::info!(
                        "to review the package, run: moefed site approve {hash} --study {study} --config {path}"
                    );
                    self.set_state(hash, AgentState::AwaitingApproval);
                }
            };
            let approved = tokio::select! {
                result = self.wait_for_approval(&offer, published, report_waiting) => result,
                _ = offers.changed() => continue,
            };
            match approved {
                Ok(approved) => {
                    let supervisor = Supervisor::new(self, &approved);
                    tokio::select! {
                        end = supervisor.supervise_package() => match end? {
                            SupervisorEnd::Replaced => self.refresh_offer().await,
                            SupervisorEnd::Exited => return Ok(()),
                        },
                        () = self.wait_until_outdated(&approved, &supervisor) => {}
                    }
                }
                Err(error) => {
                    let state = AgentState::InstallationFailed(describe_error(&error));
                    if *self.state.borrow() != Some((hash, state.clone())) {
                        tracing::warn!("cannot load package {hash} and its approval: {error:#}");
                        self.set_state(hash, state);
                    }
                    sleep(REQUEST_RETRY_DELAY).await;
                }
            }
        }
    }

    /// A replaced package's program may finish its round. Its supervisor usually ends before that time has passed.
    async fn wait_until_outdated(&self, approved: &ApprovedPackage, supervisor: &Supervisor<'_>) {
        let (hash, mut replaced_at) = (approved.package.get_hash(), None);
        loop {
            sleep(LOCAL_CHECK_INTERVAL).await;
            let offer = self.get_offer();
            if offer.study != approved.study_identity {
                return tracing::info!("study {} has replaced the approved one", offer.study);
            }
            let current = offer.current.as_ref().filter(|current| current.hash == hash);
            let signatures = current.map_or(&approved.signatures, |current| &current.signatures);
            let max_epsilon = self.find_max_epsilon(&approved.study_identity, &approved.package, signatures).await;
            if max_epsilon.ok().flatten() != Some(approved.max_epsilon) {
                return tracing::info!("the approval of package {hash} has changed; stopping its program");
            }
            replaced_at = current.is_none().then(|| replaced_at.unwrap_or_else(Instant::now));
            if replaced_at.is_some_and(|time| time.elapsed() >= supervisor.get_drain_timeout()) {
                return tracing::info!("package {hash} is replaced");
            }
        }
    }

    /// Builds the next round's environment during the open round. A failure recurs, and is reported, in that round.
    async fn install_next_packages(&self) -> Infallible {
        let mut offers = self.offer.subscribe();
        loop {
            offers.mark_unchanged();
            let offer = self.get_offer();
            if let Some(next) = &offer.next {
                let approved = tokio::select! {
                    result = self.wait_for_approval(&offer, next, || ()) => result,
                    _ = offers.changed() => continue,
                };
                if let Ok(approved) = approved {
                    _ = Environment::prepare(&self.kit, &approved.package).await;
                }
            }
            _ = offers.changed().await;
        }
    }
}
