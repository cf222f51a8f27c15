//! The request by which an invited site registers the hash of its own token.

use moefed_protocol::Hash;
use moefed_protocol::config::{ConnectionConfig, Token};
use moefed_protocol::invitation::EnrolmentRequest;

use crate::connection::{Connection, Request, create_transport};
use crate::{ClientOptions, Result};

/// Exchanges the invitation of `secret` for the token of `token_hash`. Repeating it has no effect.
pub async fn register_token(
    cluster_id: &str,
    config: &ConnectionConfig,
    secret: &Token,
    token_hash: Hash,
    options: ClientOptions,
) -> Result<()> {
    // The secret does not permit the request for the nodes' addresses.
    let config = ConnectionConfig { connect_to_nodes: false, ..config.clone() };
    let connection = Connection::new(
        cluster_id,
        moefed_protocol::study::DEFAULT_STUDY_NAME,
        &config,
        secret,
        options,
        create_transport(&config, None)?,
    )?;
    let request = Request::post_json("/v1/enrolment".into(), &EnrolmentRequest { token_hash });
    connection.send_request(&request).await.map(drop)
}
