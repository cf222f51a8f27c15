//! Follows changes of the cluster's nodes during transfers, which can outlast every node that they began with.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use moefed_protocol::api::{ClusterInfo, RoundInfo};
use tokio::time::{sleep, timeout};

use super::{Connection, Request, parse_json};
use crate::Result;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// Stores the nodes for later processes.
pub(crate) type ClusterInfoWriter = Box<dyn Fn(ClusterInfo) -> BoxFuture<'static, Result<()>> + Send + Sync>;

impl Connection {
    pub(super) async fn refresh_nodes_during<T>(self: &Arc<Self>, transfers: impl Future<Output = T>) -> T {
        let refresh_periodically = async {
            if !self.endpoints.lock().connect_to_nodes {
                return pending().await;
            }
            loop {
                // A node that lags can serve the old placement again.
                sleep(MIN_REFRESH_INTERVAL).await;
                _ = timeout(REFRESH_INTERVAL - MIN_REFRESH_INTERVAL, self.placement_change.notified()).await;
                if let Err(error) = Box::pin(self.refresh_nodes()).await {
                    tracing::debug!(%error, "cannot refresh the nodes");
                }
            }
        };
        tokio::select! {
            biased;
            output = transfers => output,
            never = refresh_periodically => never,
        }
    }

    /// The round is far smaller than the placement, so it is read first. Neither request counts as a stall.
    async fn refresh_nodes(self: &Arc<Self>) -> Result<()> {
        let Some((first_version, placement_epoch)) = self.endpoints.lock().placement_key else { return Ok(()) };
        let request = Request::get("/v1/round".into());
        let round: RoundInfo = parse_json(&request, &self.send_request(&request).await?)?;
        if round.placement_epoch == placement_epoch {
            return Ok(());
        }
        let request = Request::get("/v1/cluster".into());
        let info: ClusterInfo = parse_json(&request, &self.send_request(&request).await?)?;
        if info.cluster_id == self.cluster_id && info.first_version == first_version {
            self.set_cluster_info(&info);
            if let Some(write_info) = self.cluster_info_writer.get() {
                write_info(info).await?;
            }
        }
        Ok(())
    }
}
