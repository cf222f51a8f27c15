//! Limits that keep a node's memory flat in the number of sites, and keep one site from starving the others.
//!
//! Uploads and downloads each have a budget, and both also stop when the shard's buffer memory is in use. Nothing waits
//! here for longer than [`RESERVE_TIMEOUT`], so a full budget cannot cause a deadlock.
//!
//! The studies share each budget. Half of it is divided equally among them, and no study can take another's part of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_blobs::Cache;
use moefed_platform::process::generate_random_u64;
use moefed_protocol::config::NodeResources;
use moefed_protocol::limits::MAX_STRIPE_BYTES;
use moefed_protocol::{ApiError, ErrorCode, StudyIndex};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::connection_limit::ConnectionLimit;

/// An account may hold this fraction of a budget's free bytes, so its share shrinks as the budget fills.
const SHARE_DIVISOR: u64 = 8;
/// Covers a request's own memory, which bounds the number of requests with small bodies.
const MIN_RESERVATION_BYTES: u64 = 16 << 10;
/// A budget may use this much even if the buffer memory is full, so that uploads and downloads cannot starve each other.
const GUARANTEED_BYTES: u64 = 16 << 20;
/// Further requests are refused at once, because each one that waits takes about 10 KB.
const MAX_WAITER_COUNT: usize = 1024;
const MIN_BUDGET_BYTES: u64 = 2 * MAX_STRIPE_BYTES as u64;
/// 2,048 requests.
const LEDGER_WAIT_BYTES: u64 = 32 << 20;
const JSON_RESPONSE_BYTES: u64 = 64 << 20;
const UPLOAD_SETTING: &str = "upload_memory_bytes";
const DOWNLOAD_SETTING: &str = "download_memory_bytes";
const MIN_RETRY_AFTER_MS: u64 = 50;
/// 20 Mbps. A site sends up to 0.5 MB of a body before its refusal arrives, so it should not retry a large one sooner
/// than its link could have carried it, or twice those 0.5 MB. A longer wait can outlast the close of the round.
const RETRY_BYTES_PER_MS: u64 = 2500;
const MAX_RETRY_BYTES: usize = 1_000_000;
const RESERVE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESERVE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Admission {
    pub uploads: Arc<ByteBudget>,
    pub downloads: Arc<ByteBudget>,
    /// Requests without a body that wait until this node's ledger is as recent as their client's.
    pub ledger_waits: Arc<ByteBudget>,
    /// Sites' unread pages of receipts and metrics, and descriptions of the round.
    pub json_responses: Arc<ByteBudget>,
    /// Begins, commits and lookups, which reach the ledger or the replicas.
    pub submission_requests: RateLimiter,
    /// Reads of the round, versions, placement and layout.
    pub metadata_requests: RateLimiter,
    pub connection_limit: Arc<ConnectionLimit>,
    /// Pages of receipts, each of which reads hundreds of archive records.
    pub receipt_requests: RateLimiter,
    /// When this node last refused a begin for lack of disk space.
    pub disk_refused_at: Mutex<Option<Instant>>,
    /// When part of a slowly arriving request body was last received from each account.
    pub body_received_at: Mutex<BTreeMap<Arc<str>, Instant>>,
}

pub(crate) fn validate_budgets(resources: &NodeResources) -> Result<(), String> {
    let budgets =
        [(UPLOAD_SETTING, resources.upload_memory_bytes), (DOWNLOAD_SETTING, resources.download_memory_bytes)];
    match budgets.into_iter().find(|(_, size_bytes)| *size_bytes < MIN_BUDGET_BYTES) {
        Some((name, size_bytes)) => {
            Err(format!("resources.{name} is {size_bytes}, expected at least {MIN_BUDGET_BYTES}"))
        }
        None => Ok(()),
    }
}

impl Admission {
    pub fn new(resources: &NodeResources, cache: &Cache) -> Self {
        let create_budget = |name, capacity_bytes| {
            let cache = cache.clone();
            ByteBudget::new(name, capacity_bytes, move || cache.get_admissible_bytes() as u64)
        };
        let budgets = [
            create_budget(UPLOAD_SETTING, resources.upload_memory_bytes),
            create_budget(DOWNLOAD_SETTING, resources.download_memory_bytes),
            ByteBudget::new("memory for waiting requests", LEDGER_WAIT_BYTES, || u64::MAX),
            ByteBudget::new("memory for unread responses", JSON_RESPONSE_BYTES, || u64::MAX),
        ];
        Self::from_budgets(budgets, Arc::default())
    }

    /// A site has separate rate limits in each study.
    pub fn create_study_admission(&self, study: StudyIndex) -> Self {
        let budgets = [&self.uploads, &self.downloads, &self.ledger_waits, &self.json_responses];
        Self::from_budgets(
            budgets.map(|budget| ByteBudget::join_pool(budget.pool.clone(), study)),
            self.connection_limit.clone(),
        )
    }

    fn from_budgets(budgets: [Arc<ByteBudget>; 4], connection_limit: Arc<ConnectionLimit>) -> Self {
        let [uploads, downloads, ledger_waits, json_responses] = budgets;
        Self {
            uploads,
            downloads,
            ledger_waits,
            json_responses,
            connection_limit,
            submission_requests: RateLimiter::new("submission", 20, 60),
            metadata_requests: RateLimiter::new("metadata", 100, 300),
            receipt_requests: RateLimiter::new("receipt", 2, 10),
            disk_refused_at: Mutex::default(),
            body_received_at: Mutex::default(),
        }
    }
}

/// One study's use of a pool.
pub(crate) struct ByteBudget {
    pool: Arc<BytePool>,
    study: StudyIndex,
    waiter_permits: Semaphore,
}

type PoolUsage = BTreeMap<StudyIndex, BudgetUsage>;

struct BytePool {
    name: &'static str,
    capacity_bytes: u64,
    /// Returns the free part of the buffer memory, which all budgets share.
    get_admissible_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Has an entry for each budget.
    usage: Mutex<PoolUsage>,
}

#[derive(Default)]
struct BudgetUsage {
    total_bytes: u64,
    /// Accounts without a reservation have no entry.
    account_bytes: BTreeMap<Arc<str>, u64>,
}

/// Returns its bytes to the budget when dropped.
pub(crate) struct Reservation {
    budget: Arc<ByteBudget>,
    account: Arc<str>,
    size_bytes: u64,
}

/// The retry hint grows with `body_bytes`, the size of the refused request's body.
fn create_refusal(account: &str, limit_name: &str, body_bytes: usize) -> ApiError {
    let message = format!("account {account} has exhausted its share of this node's {limit_name}");
    let min_hint_ms = MIN_RETRY_AFTER_MS.max(body_bytes.min(MAX_RETRY_BYTES) as u64 / RETRY_BYTES_PER_MS);
    let hint_ms = min_hint_ms + generate_random_u64() % (2 * min_hint_ms);
    ApiError::new(ErrorCode::Overloaded, message).with_retry_after_ms(hint_ms)
}

impl ByteBudget {
    fn new(
        name: &'static str,
        capacity_bytes: u64,
        get_admissible_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Arc<Self> {
        let get_admissible_bytes = Box::new(get_admissible_bytes);
        let pool = BytePool { name, capacity_bytes, get_admissible_bytes, usage: Mutex::default() };
        Self::join_pool(pool.into(), StudyIndex::DEFAULT)
    }

    fn join_pool(pool: Arc<BytePool>, study: StudyIndex) -> Arc<Self> {
        pool.usage.lock().insert(study, BudgetUsage::default());
        Arc::new(Self { pool, study, waiter_permits: Semaphore::new(MAX_WAITER_COUNT) })
    }

    /// Counts all studies.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.pool.usage.lock().values().map(|usage| usage.total_bytes).sum()
    }

    pub fn is_half_free(&self) -> bool {
        let usages = self.pool.usage.lock();
        usages[&self.study].total_bytes <= self.get_free_bytes(&usages).0
    }

    /// Returns the bytes that may still be reserved, and the name of the limit that determines them.
    fn get_free_bytes(&self, usages: &PoolUsage) -> (u64, &'static str) {
        let BytePool { name, capacity_bytes, get_admissible_bytes, .. } = &*self.pool;
        let (own_bytes, part_bytes) = (usages[&self.study].total_bytes, capacity_bytes / 2 / usages.len() as u64);
        let count_bytes = |min_bytes: u64| {
            let other_usages = usages.iter().filter(|(study, _)| **study != self.study);
            own_bytes + other_usages.map(|(_, usage)| usage.total_bytes.max(min_bytes)).sum::<u64>()
        };
        // A study that was created during an overload gets its part as soon as any request ends.
        let unused_part_bytes = part_bytes.saturating_sub(own_bytes).min(capacity_bytes - count_bytes(0));
        let free_bytes = capacity_bytes.saturating_sub(count_bytes(part_bytes)).max(unused_part_bytes);
        let shared_bytes = get_admissible_bytes().max(GUARANTEED_BYTES.saturating_sub(own_bytes));
        (free_bytes, *name).min((shared_bytes, "buffer_memory_bytes"))
    }

    /// Returns the name of the exhausted limit as its error. An account's first reservation may exceed its share, so that
    /// every site progresses while any memory is free.
    fn try_create_reservation(
        self: &Arc<Self>,
        account: &Arc<str>,
        size_bytes: usize,
    ) -> Result<Reservation, &'static str> {
        let size_bytes = (size_bytes as u64).clamp(MIN_RESERVATION_BYTES, self.pool.capacity_bytes);
        let mut usages = self.pool.usage.lock();
        let (free_bytes, limit_name) = self.get_free_bytes(&usages);
        let is_unused = usages.values().all(|usage| usage.total_bytes == 0);
        let usage = usages.get_mut(&self.study).expect("a budget has an entry");
        let limit_bytes = match usage.account_bytes.get(account) {
            Some(held_bytes) => (free_bytes / SHARE_DIVISOR).saturating_sub(*held_bytes),
            // A body of 64 MiB may exceed all of a small buffer memory, and would otherwise be refused forever.
            None if is_unused => self.pool.capacity_bytes,
            None => free_bytes,
        };
        if size_bytes > limit_bytes {
            return Err(limit_name);
        }
        usage.total_bytes += size_bytes;
        *usage.account_bytes.entry(account.clone()).or_default() += size_bytes;
        Ok(Reservation { budget: self.clone(), account: account.clone(), size_bytes })
    }

    pub fn try_reserve_bytes(self: &Arc<Self>, account: &Arc<str>, body_bytes: usize) -> Result<Reservation, ApiError> {
        self.try_create_reservation(account, body_bytes)
            .map_err(|limit_name| create_refusal(account, limit_name, body_bytes))
    }

    /// Waits briefly for capacity. Only for requests without a body: the connection would buffer a body meanwhile.
    pub async fn reserve_bytes(
        self: &Arc<Self>,
        account: &Arc<str>,
        size_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        let deadline = Instant::now() + RESERVE_TIMEOUT;
        let waiter_permit = self.waiter_permits.try_acquire();
        loop {
            match self.try_create_reservation(account, size_bytes) {
                Err(_) if waiter_permit.is_ok() && Instant::now() < deadline => sleep(RESERVE_POLL_INTERVAL).await,
                result => return result.map_err(|limit_name| create_refusal(account, limit_name, 0)),
            }
        }
    }
}

impl Drop for ByteBudget {
    fn drop(&mut self) {
        self.pool.usage.lock().remove(&self.study);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usages = self.budget.pool.usage.lock();
        let usage = usages.get_mut(&self.budget.study).expect("a budget has an entry");
        usage.total_bytes -= self.size_bytes;
        let held_bytes = usage.account_bytes.get_mut(&self.account).expect("a reservation has an entry");
        *held_bytes -= self.size_bytes;
        if *held_bytes == 0 {
            usage.account_bytes.remove(&self.account);
        }
    }
}

/// A token bucket for each account, stored as the time at which the bucket is full again.
pub(crate) struct RateLimiter {
    kind: &'static str,
    requests_per_second: u32,
    burst_count: u32,
    full_at: Mutex<BTreeMap<Arc<str>, Instant>>,
}

impl RateLimiter {
    fn new(kind: &'static str, requests_per_second: u32, burst_count: u32) -> Self {
        Self { kind, requests_per_second, burst_count, full_at: Mutex::default() }
    }

    pub fn admit_request(&self, account: &Arc<str>) -> Result<(), ApiError> {
        let (now, interval) = (Instant::now(), Duration::from_secs(1) / self.requests_per_second);
        let mut full_at = self.full_at.lock();
        let full_at = full_at.entry(account.clone()).or_insert(now);
        let next_full_at = now.max(*full_at) + interval;
        let excess = (next_full_at - now).saturating_sub(interval * self.burst_count);
        if excess.is_zero() {
            *full_at = next_full_at;
            return Ok(());
        }
        let message = format!("account {account} exceeds {} {} requests a second", self.requests_per_second, self.kind);
        Err(ApiError::new(ErrorCode::Overloaded, message).with_retry_after_ms(excess.as_millis() as u64 + 1))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use moefed_protocol::limits::MAX_GENESIS_BYTES;

    use super::*;

    const CHUNK_BYTES: usize = 1 << 20;

    #[test]
    fn one_account_cannot_exhaust_a_budget_and_all_accounts_cannot_exceed_it() {
        let budget = ByteBudget::new("upload_memory_bytes", 64 << 20, || u64::MAX);
        let reserve_all = |account: &str| {
            let account = account.into();
            std::iter::from_fn(|| budget.try_reserve_bytes(&account, CHUNK_BYTES).ok()).collect::<Vec<_>>()
        };
        let flood = reserve_all("flooding");
        assert_eq!(flood.len(), 7);
        let others: Vec<_> = (0..1000).map(|index| reserve_all(&format!("site-{index}"))).collect();
        // With `free` chunks left, an account gets max(1, (free + 1) / 9) of them, starting from 57.
        let mut expected_counts = vec![6, 5, 5, 4, 4, 3, 3, 3, 2, 2, 2, 2];
        expected_counts.extend([1; 16]);
        expected_counts.resize(others.len(), 0);
        assert_eq!(others.iter().map(Vec::len).collect::<Vec<_>>(), expected_counts);
        assert_eq!(budget.get_reserved_bytes(), 64 << 20);
        drop((flood, others));
        assert_eq!(budget.get_reserved_bytes(), 0);
        assert!(budget.pool.usage.lock()[&StudyIndex::DEFAULT].account_bytes.is_empty());
    }

    #[test]
    fn overloaded_study_leaves_another_its_part_until_that_is_deleted() {
        let overloaded = ByteBudget::new("upload_memory_bytes", 64 << 20, || u64::MAX);
        let other = ByteBudget::join_pool(overloaded.pool.clone(), StudyIndex(1));
        let reserve_all = |budget: &Arc<ByteBudget>| {
            let reserve = |index| budget.try_reserve_bytes(&format!("site-{index}").into(), CHUNK_BYTES).ok();
            Vec::from_iter((0..100).filter_map(reserve))
        };
        let flood = reserve_all(&overloaded);
        assert_eq!((flood.len(), reserve_all(&other).len()), (48, 16));
        drop((flood, other));
        assert_eq!(reserve_all(&overloaded).len(), 64);
    }

    #[test]
    fn budget_stops_at_its_guaranteed_bytes_when_the_buffer_memory_is_full() {
        let budget = ByteBudget::new("upload_memory_bytes", 64 << 20, || 0);
        let reserve = |index| budget.try_reserve_bytes(&format!("site-{index}").into(), CHUNK_BYTES);
        let results: Vec<_> = (0..100).map(reserve).collect();
        assert_eq!(budget.get_reserved_bytes(), GUARANTEED_BYTES);
        assert!(!budget.is_half_free());
        assert!(results[99].as_ref().is_err_and(|error| error.message.contains("buffer_memory_bytes")));
    }

    #[test]
    fn body_that_exceeds_the_buffer_memory_is_admitted_when_no_other_is_held() {
        let budget = ByteBudget::new("upload_memory_bytes", 192 << 20, || 0);
        let reserve_genesis = || budget.try_reserve_bytes(&"operator".into(), MAX_GENESIS_BYTES);
        let reservation = budget.try_reserve_bytes(&"site".into(), CHUNK_BYTES).unwrap();
        assert!(reserve_genesis().is_err());
        drop(reservation);
        assert!(reserve_genesis().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn retry_hint_grows_with_a_refused_body_but_not_with_a_refused_response() {
        let budget = ByteBudget::new("memory", MIN_BUDGET_BYTES, || u64::MAX);
        let _reservation = budget.try_reserve_bytes(&"stalled".into(), MIN_BUDGET_BYTES as usize).unwrap();
        let get_hint_ms = |result: Result<_, ApiError>| result.err().unwrap().retry_after_ms.unwrap();
        assert!((400..1200).contains(&get_hint_ms(budget.try_reserve_bytes(&"other".into(), 1_000_000))));
        assert!((50..150).contains(&get_hint_ms(budget.reserve_bytes(&"other".into(), 1_000_000).await)));
    }

    #[tokio::test(start_paused = true)]
    async fn request_beyond_the_maximum_waiter_count_is_refused_without_waiting() {
        let budget = ByteBudget::new("download_memory_bytes", MIN_BUDGET_BYTES, || u64::MAX);
        let _reservation = budget.try_reserve_bytes(&"stalled".into(), MIN_BUDGET_BYTES as usize).unwrap();
        let account = "other".into();
        let mut requests: Vec<_> =
            (0..MAX_WAITER_COUNT + 3).map(|_| Box::pin(budget.reserve_bytes(&account, CHUNK_BYTES))).collect();
        assert_eq!(requests.iter_mut().filter_map(|request| request.now_or_never()).filter(Result::is_err).count(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn rate_limit_is_per_account_and_its_retry_hint_suffices() {
        let (limiter, account) = (RateLimiter::new("submission", 10, 3), "flooding".into());
        assert_eq!((0..10).filter(|_| limiter.admit_request(&account).is_ok()).count(), 3);
        assert!(limiter.admit_request(&"other".into()).is_ok());
        let error = limiter.admit_request(&account).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        sleep(Duration::from_millis(error.retry_after_ms.unwrap())).await;
        assert!(limiter.admit_request(&account).is_ok());
        assert!(limiter.admit_request(&account).is_err());
    }

    #[test]
    fn retry_hint_of_the_largest_chunk_is_shorter_than_the_idle_timeout_of_a_close() {
        let refusal = create_refusal("site", UPLOAD_SETTING, MAX_STRIPE_BYTES as usize);
        assert!((400..1200).contains(&refusal.retry_after_ms.unwrap()), "{refusal:?}");
    }
}
