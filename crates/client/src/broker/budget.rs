//! Passes each call of the budget service to the agent.

use std::io;
use std::net::Shutdown;
use std::path::{Path, PathBuf};
use std::time::Duration;

use moefed_protocol::ApiError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

use super::{MAX_FRAME_BYTES, Opening, read_message, write_message};
use crate::{BudgetReply, BudgetRequest, BudgetService, ClientError, Result};

/// The [`ClientError`]s that a caller of the budget service distinguishes.
#[derive(Serialize, Deserialize)]
pub enum BudgetError {
    InvalidInput(String),
    Api(ApiError),
    Unavailable { request: String, timeout: Duration, cause: String },
    StateLocked(PathBuf),
    Storage { path: PathBuf, cause: String },
    Other(String),
}

impl From<ClientError> for BudgetError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::InvalidInput(message) => Self::InvalidInput(message),
            ClientError::Api(error) => Self::Api(error),
            ClientError::Unavailable { request, timeout, cause } => Self::Unavailable { request, timeout, cause },
            ClientError::StateLocked(path) => Self::StateLocked(path),
            ClientError::Storage { path, cause } => Self::Storage { path, cause: cause.to_string() },
            error => Self::Other(error.to_string()),
        }
    }
}

impl From<BudgetError> for ClientError {
    fn from(error: BudgetError) -> Self {
        match error {
            BudgetError::InvalidInput(message) => Self::InvalidInput(message),
            BudgetError::Api(error) => Self::Api(error),
            BudgetError::Unavailable { request, timeout, cause } => Self::Unavailable { request, timeout, cause },
            BudgetError::StateLocked(path) => Self::StateLocked(path),
            BudgetError::Storage { path, cause } => Self::Storage { path, cause: io::Error::other(cause) },
            BudgetError::Other(message) => Self::InvalidResponse(message),
        }
    }
}

pub(crate) struct BrokeredBudget {
    socket_path: PathBuf,
    session: Mutex<Option<std::os::unix::net::UnixStream>>,
}

async fn exchange(socket_path: &Path, opening: Opening) -> Result<(UnixStream, BudgetReply)> {
    let send = async {
        let mut stream = UnixStream::connect(socket_path).await?;
        write_message(&mut stream, &opening).await?;
        let reply: Result<BudgetReply, BudgetError> = read_message(&mut stream, MAX_FRAME_BYTES).await?;
        Ok((stream, reply))
    };
    let (stream, reply) = send.await.map_err(ClientError::wrap_io(socket_path))?;
    Ok((stream, reply?))
}

impl BrokeredBudget {
    pub async fn open(socket_path: PathBuf) -> Result<Self> {
        let session = exchange(&socket_path, Opening::BudgetSession).await?.0.into_std();
        let session = Mutex::new(Some(session.map_err(ClientError::wrap_io(&socket_path))?));
        Ok(Self { socket_path, session })
    }
}

#[async_trait::async_trait]
impl BudgetService for BrokeredBudget {
    async fn call(&self, request: BudgetRequest) -> Result<BudgetReply> {
        Ok(exchange(&self.socket_path, Opening::BudgetCall(request)).await?.1)
    }

    fn discard_after_fork(&self) {
        self.session.lock().take();
    }
}

impl Drop for BrokeredBudget {
    /// A forked process may still have the descriptor.
    fn drop(&mut self) {
        self.session.lock().iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    }
}
