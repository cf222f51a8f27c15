//! Follows one study's packages and the hospital's approvals, and reports the site's state.
//!
//! Invariant: a [`Supervisor`] exists only while its package is approved with its `max_epsilon`. That is checked on the
//! site's disk, so a withdrawal also applies while the cluster is unreachable.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use moefed_client::PackageClient;
use moefed_package::{Approvals, Package};
use moefed_platform::OsFileSystem;
use moefed_platform::process::run_blocking;
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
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
    /// Whether the cluster lists the study for this site.
    pub is_listed: Arc<AtomicBool>,
    has_supervisor: AtomicBool,
    offer: watch::Sender<Option<PackageOffer>>,
    /// `None` while the study has no package.
    state: watch::Sender<Option<(Hash, AgentState)>>,
}

pub(crate) enum StudyEnd {
    /// With the study's name.
    Unlisted(String),
    /// Only in a local run.
    ProgramExited,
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
        let config = Arc::new(SiteConfig { study: Some(name.into()), ..kit.config.clone() });
        let (client, approvals) = (kit.create_client(&config)?, Approvals::new(&config, Arc::new(OsFileSystem)));
        let (has_supervisor, offer, state) = Default::default();
        Ok(Self { kit, config, client, approvals, is_listed: Arc::new(true.into()), has_supervisor, offer, state })
    }

    pub fn set_state(&self, package_hash: Hash, state: AgentState) {
        let state = Some((package_hash, state));
        self.state.send_if_modified(|current| std::mem::replace(current, state.clone()) != state);
    }

    /// Returns an error only in a local run.
    pub async fn follow_packages(self) -> Result<StudyEnd> {
        let follow = async {
            self.refresh_offer().await;
            tokio::select! {
                result = self.run_packages() => result.map(|()| StudyEnd::ProgramExited),
                never = self.report_states() => match never {},
                never = self.follow_nodes() => match never {},
                never = self.install_next_packages() => match never {},
            }
        };
        let name = self.config.get_study();
        let follow_while_listed = async {
            tokio::select! {
                result = follow => result,
                () = self.wait_until_unlisted() => Ok(StudyEnd::Unlisted(name.into())),
            }
        };
        follow_while_listed.instrument(tracing::info_span!("study", name)).await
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
                    self.has_supervisor.store(true, Ordering::Relaxed);
                    let end = tokio::select! {
                        end = supervisor.supervise_package() => end?,
                        () = self.wait_until_outdated(&approved, &supervisor) => SupervisorEnd::Replaced,
                    };
                    if matches!(end, SupervisorEnd::Exited) {
                        return Ok(());
                    }
                    self.has_supervisor.store(false, Ordering::Relaxed);
                    self.refresh_offer().await;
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

    /// Only the hospital stops a program at once. Whatever the cluster changes takes effect between its rounds, because an
    /// operator who could discard held charges could watch for the time of their release without paying for it.
    async fn wait_until_outdated(&self, approved: &ApprovedPackage, supervisor: &Supervisor<'_>) {
        let (hash, mut signatures, mut outdated_at) = (approved.package.get_hash(), approved.signatures.clone(), None);
        loop {
            sleep(LOCAL_CHECK_INTERVAL).await;
            if !self.has_same_approval(approved, &signatures).await {
                return tracing::info!("the approval of package {hash} has changed; stopping its program");
            }
            let offer = self.get_offer();
            let is_same_study = offer.study == approved.study_identity && self.is_listed.load(Ordering::Relaxed);
            match offer.current.filter(|current| current.hash == hash && is_same_study && outdated_at.is_none()) {
                Some(current) if current.signatures == signatures => {}
                Some(current) if self.has_same_approval(approved, &current.signatures).await => {
                    signatures = current.signatures;
                }
                _ => _ = outdated_at.get_or_insert_with(Instant::now),
            }
            if outdated_at.is_some_and(|time| supervisor.drain_program(time.elapsed())) {
                return tracing::info!("package {hash} is no longer offered with its approval");
            }
        }
    }

    async fn has_same_approval(&self, approved: &ApprovedPackage, signatures: &[PackageSignature]) -> bool {
        let max_epsilon = self.find_max_epsilon(&approved.study_identity, &approved.package, signatures).await;
        max_epsilon.ok().flatten() == Some(approved.max_epsilon)
    }

    async fn wait_until_unlisted(&self) {
        while self.is_listed.load(Ordering::Relaxed) || self.has_supervisor.load(Ordering::Relaxed) {
            sleep(LOCAL_CHECK_INTERVAL).await;
        }
        tracing::info!("the site is no longer in the study");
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
