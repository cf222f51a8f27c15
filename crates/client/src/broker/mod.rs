//! The connection of a sandboxed site to its agent, which holds the token and the patients' budgets.
//!
//! Each connection to the agent's Unix socket begins with an [`Opening`]. It carries one request or call, which
//! closing it cancels. A frame is a little-endian u32 length and that many bytes.

mod budget;
mod receipts;
mod transport;

use std::io;
use std::sync::Arc;

use moefed_platform::{Lane, OsFileSystem, TransportError};
use moefed_protocol::agent_config::BrokerConfig;
use moefed_protocol::config::SiteConfig;
use moefed_record::{decode_message, encode_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use self::budget::BrokeredBudget;
pub use self::budget::BudgetError;
pub use self::receipts::AgentReceipts;
use self::transport::BrokeredTransport;
use crate::{BudgetRequest, ClientError, ClientOptions, Result, Site};

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// That of the largest HTTPS response.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
pub enum Opening {
    /// A frame with the body follows. Each later byte from the site reports a stall.
    Request(RequestHead),
    /// Opens the study's budgets until the connection ends. Like a call, it is answered with a result.
    BudgetSession,
    BudgetCall(BudgetRequest),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RequestHead {
    pub method: String,
    pub uri: String,
    pub headers: Vec<(String, String)>,
    pub lane: Lane,
    pub max_connection_count: usize,
}

#[derive(Serialize, Deserialize)]
pub enum RequestEvent {
    Progress {
        sent_bytes: u64,
        received_bytes: u64,
    },
    /// A frame with the body follows.
    Response {
        status: u16,
        headers: Vec<(String, String)>,
    },
    Failure(TransportError),
}

/// Omits the values that are not text.
pub fn list_headers(headers: &http::HeaderMap) -> Vec<(String, String)> {
    headers.iter().filter_map(|(name, value)| Some((name.to_string(), value.to_str().ok()?.into()))).collect()
}

pub async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), contents: &[u8]) -> io::Result<()> {
    let length = u32::try_from(contents.len()).map_err(io::Error::other)?.to_le_bytes();
    writer.write_all_buf(&mut bytes::Buf::chain(&length[..], contents)).await
}

pub async fn read_frame(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Vec<u8>> {
    let length = reader.read_u32_le().await? as usize;
    if length > max_bytes {
        return Err(io::Error::other(format!("a frame has {length} bytes, expected at most {max_bytes}")));
    }
    let (mut contents, mut reader) = (Vec::with_capacity(length), reader.take(length as u64));
    while contents.len() < length {
        if reader.read_buf(&mut contents).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(contents)
}

pub async fn write_message(writer: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    write_frame(writer, &encode_message(message)).await
}

pub async fn read_message<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    decode_message(&read_frame(reader, max_bytes).await?).map_err(io::Error::other)
}

pub(crate) async fn open_site(config: SiteConfig, options: ClientOptions, broker: BrokerConfig) -> Result<Site> {
    let BrokerConfig { release, socket, package_hash } = broker;
    if release != RELEASE {
        return Err(ClientError::InvalidInput(format!(
            "the moefed Python package is of release {RELEASE}, but the site's agent is of release {release}; install \
             the same one"
        )));
    }
    let budget = Arc::new(BrokeredBudget::open(socket.clone()).await?);
    let transport = Arc::new(BrokeredTransport { socket_path: socket });
    let site = Site::open_with_budget(config, options, Arc::new(OsFileSystem), transport, budget).await?;
    // This may open the site again, without its declaration.
    let site = site.join_current_study().await?;
    site.declare_package(Some(package_hash));
    Ok(site)
}
