//! The budget service of one study, on the site's own state directory.

use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, Transport};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{ErrorCode, TimelineId};
use parking_lot::Mutex;

use super::account::StudyAccount;
use super::charge::Charge;
use super::directory::{BudgetDirectory, FileLock};
use super::service::{BudgetReply, BudgetRequest, BudgetService};
use crate::connection::{Connection, Request};
use crate::privacy::ChargeTerms;
use crate::{ClientError, ClientOptions, Result};

/// Dropping it discards the held charges and ends the study's reservation.
pub struct LocalBudget {
    directory: BudgetDirectory,
    connection: Arc<Connection>,
    account: Arc<Mutex<StudyAccount>>,
    /// Shared with the blocking calls, which outlive a cancelled caller.
    study_lock: Arc<Mutex<Option<FileLock>>>,
    witness_lock: tokio::sync::Mutex<()>,
}

impl LocalBudget {
    /// Opens the budgets for the study of `config`, which one service at a time can. It sends no request.
    pub async fn open(
        config: &SiteConfig,
        options: ClientOptions,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        Self::open_with_connection(config, file_system, Connection::open_for_site(config, options, transport)?).await
    }

    pub(crate) async fn open_with_connection(
        config: &SiteConfig,
        file_system: Arc<dyn FileSystem>,
        connection: Arc<Connection>,
    ) -> Result<Self> {
        let (directory, config) = (BudgetDirectory::new(config, file_system), config.clone());
        let open_account = move |directory: &BudgetDirectory| {
            let create_error = || ClientError::StateLocked(config.get_study_directory());
            let study_lock = directory.try_open_study(config.get_study())?.ok_or_else(create_error)?;
            directory.root.claim_identity(&config)?;
            Ok((study_lock, StudyAccount::new(config.get_study().into(), config.privacy, directory.read_record()?)))
        };
        let (study_lock, account) = directory.run_locked(open_account).await?;
        let (account, study_lock) = (Arc::new(Mutex::new(account)), Arc::new(Mutex::new(Some(study_lock))));
        Ok(Self { directory, connection, account, study_lock, witness_lock: Default::default() })
    }

    /// From the next charge on, no patient's spending in the study, earlier charges included, exceeds `max_epsilon`.
    pub fn set_study_limit(&self, max_epsilon: Option<f64>) -> Result<()> {
        if let Some(epsilon) = max_epsilon.filter(|epsilon| !(epsilon.is_finite() && *epsilon > 0.0)) {
            return Err(ClientError::InvalidInput(format!("max_epsilon is {epsilon}, expected a positive number")));
        }
        self.account.lock().max_study_epsilon = max_epsilon;
        Ok(())
    }

    async fn update_account<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut StudyAccount, &BudgetDirectory) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (account, study_lock) = (self.account.clone(), self.study_lock.clone());
        let operation = move |directory: &BudgetDirectory| {
            let _study_lock = study_lock;
            update(&mut account.lock(), directory)
        };
        self.directory.run_locked(operation).await
    }

    /// Offers heads until the cluster has accepted one that covers the study's charges. Requires `witness_lock`.
    async fn witness_record(&self, renews_reservation: bool) -> Result<MergedNoise> {
        loop {
            let offer = self.update_account(StudyAccount::begin_witness).await?;
            let noise = match self.connection.request_json(Request::put_json("/v1/privacy".into(), &offer)).await {
                Err(error) if error.get_api_code() == Some(ErrorCode::Conflict) => {
                    if self.update_account(move |account, directory| account.is_overtaken(directory, offer)).await? {
                        continue;
                    }
                    return Err(self.directory.create_rollback_error(error));
                }
                result => result?,
            };
            let finish_witness = move |account: &mut StudyAccount, directory: &BudgetDirectory| {
                let is_witnessed = account.finish_witness(directory, offer)?;
                if is_witnessed && renews_reservation {
                    account.renew_reservation(directory)?;
                }
                Ok(is_witnessed)
            };
            if self.update_account(finish_witness).await? {
                return Ok(noise);
            }
        }
    }

    /// Its time may depend on earlier passes, so it takes the lock only to create the site's key.
    async fn plan_charge(
        &self,
        terms: ChargeTerms,
        root_id: Option<TimelineId>,
        identifiers: Vec<Vec<u8>>,
    ) -> Result<Option<Charge>> {
        let (directory, key_hash) = (self.directory.clone(), self.account.lock().get_key_hash());
        let key = match run_blocking(move || directory.read_key(key_hash)).await? {
            Some(key) => key,
            None => self.directory.run_locked(move |directory| directory.load_key(key_hash)).await?,
        };
        let (directory, account) = (self.directory.clone(), self.account.clone());
        run_blocking(move || account.lock().plan_charge(&directory, &key, terms, root_id, &identifiers)).await
    }
}

#[async_trait::async_trait]
impl BudgetService for LocalBudget {
    async fn call(&self, request: BudgetRequest) -> Result<BudgetReply> {
        match request {
            BudgetRequest::GetState => return Ok(BudgetReply::State(self.account.lock().get_state())),
            BudgetRequest::BeginRound => {
                let _witness_guard = self.witness_lock.lock().await;
                return self.witness_record(true).await.map(BudgetReply::Noise);
            }
            BudgetRequest::RequireWitness => {
                let _witness_guard = self.witness_lock.lock().await;
                if !self.account.lock().is_witnessed() {
                    self.witness_record(false).await?;
                }
            }
            BudgetRequest::PlanCharge { terms, root_id, identifiers } => {
                return Ok(BudgetReply::Charge(self.plan_charge(terms, root_id, identifiers).await?.map(Box::new)));
            }
            BudgetRequest::CommitCharge(commit) => {
                {
                    let mut account = self.account.lock();
                    if account.is_holding {
                        return account.hold_charge(*commit).map(|()| BudgetReply::Done);
                    }
                }
                self.update_account(|account, directory| account.commit_charge(directory, *commit)).await?;
            }
            BudgetRequest::HoldCharges => self.account.lock().is_holding = true,
            BudgetRequest::ReleaseCharges => {
                {
                    let mut account = self.account.lock();
                    if !account.has_held_writes() {
                        account.is_holding = false;
                        return Ok(BudgetReply::Done);
                    }
                }
                self.update_account(StudyAccount::release_charges).await?;
            }
            BudgetRequest::LowerBudget { epsilon, delta } => {
                if !(epsilon > 0.0 && delta > 0.0) {
                    let message = format!("epsilon is {epsilon} and delta is {delta:e}, expected positive numbers");
                    return Err(ClientError::InvalidInput(message));
                }
                let config = &mut self.account.lock().config;
                (config.epsilon, config.delta) =
                    (Some(config.get_epsilon().min(epsilon)), Some(config.get_delta().min(delta)));
            }
            BudgetRequest::CountOpenStudies => {
                let study = self.connection.study.clone();
                let other_studies = self.directory.run_locked(move |it| it.list_other_open_studies(&study)).await?;
                return Ok(BudgetReply::Count(other_studies.len() + 1));
            }
            BudgetRequest::AppendToLog(entry) => {
                let unheld_entry = self.account.lock().hold_log_entry(*entry);
                if let Some(entry) = unheld_entry {
                    self.update_account(|account, directory| account.write_log_entry(directory, entry)).await?;
                }
            }
        }
        Ok(BudgetReply::Done)
    }

    fn discard_after_fork(&self) {
        self.study_lock.lock().take();
    }
}
