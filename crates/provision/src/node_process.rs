//! One node as a child process.

use std::fs::{self, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::ChildGuard;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Runs the node whose `node.toml` is in `directory`, and writes `pid` and `node.log` there. Dropping it kills the node.
pub struct NodeProcess {
    binary: PathBuf,
    directory: PathBuf,
    child: Mutex<Option<(Child, ChildGuard)>>,
    /// [`Self::shut_down`] waits for the exit, so [`Self::reap`] does not report it.
    is_shutting_down: AtomicBool,
}

impl NodeProcess {
    pub fn new(binary: PathBuf, directory: PathBuf) -> Self {
        Self { binary, directory, child: Mutex::new(None), is_shutting_down: AtomicBool::new(false) }
    }

    pub fn get_pid_path(directory: &Path) -> PathBuf {
        directory.join("pid")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub fn start(&self) -> Result<()> {
        self.reap();
        let mut child = self.child.lock();
        ensure!(child.is_none(), "the node in {:?} is already running", self.directory);
        let log_file = OpenOptions::new().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(&self.binary);
        command.args(["node", "--config"]).arg(self.directory.join("node.toml"));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log_file);
        let process = command.spawn().with_context(|| format!("cannot run {:?}", self.binary))?;
        let (process_id, guard) = (process.id(), ChildGuard::guard_process(&process)?);
        *child = Some((process, guard));
        Ok(fs::write(Self::get_pid_path(&self.directory), format!("{process_id}\n"))?)
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.lock().as_ref().map(|(process, _)| process.id())
    }

    /// Returns the exit status, once, if the process has ended other than by [`Self::kill`] or [`Self::shut_down`].
    pub fn reap(&self) -> Option<ExitStatus> {
        let mut child = self.child.lock();
        let status = child.as_mut()?.0.try_wait().ok()??;
        *child = None;
        (!self.is_shutting_down.swap(false, Ordering::Relaxed)).then_some(status)
    }

    /// Sends SIGKILL and waits until the process has released its ports and files.
    pub fn kill(&self) -> Result<()> {
        if let Some((mut child, _guard)) = self.child.lock().take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and returns at once.
    pub fn terminate(&self) -> Result<()> {
        self.send_signal(Signal::TERM)
    }

    /// Sends SIGTERM and waits until the process has ended.
    pub async fn shut_down(&self) -> Result<()> {
        self.is_shutting_down.store(true, Ordering::Relaxed);
        self.terminate()?;
        while self.get_pid().is_some() {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            self.reap();
        }
        Ok(())
    }

    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.lock();
        let (child, _) = child.as_ref().with_context(|| format!("the node in {:?} is not running", self.directory))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Err(error) = self.kill() {
            tracing::warn!(directory = ?self.directory, %error, "cannot kill a node");
        }
    }
}
