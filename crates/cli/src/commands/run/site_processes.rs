//! The user's command, once for each site.
//!
//! Each command leads a process group, so that its workers end with it. Those that leave the group, as under torchrun,
//! are found by a variable of their environment.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, PipeReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use moefed_client::load_site_config;
use moefed_platform::process::{generate_random_u64, get_core_count};
use moefed_protocol::config::SiteConfig;
use moefed_provision::ChildGuard;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitIdStatus, kill_process_group, waitid};

use crate::exit::{ExitStatus, create_error};

/// The time between SIGTERM and SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
const RUN_ID_VARIABLE: &str = "MOEFED_RUN_ID";
const MAX_LINE_BYTES: u64 = 64 << 10;

struct SiteProcess {
    config: SiteConfig,
    child: Child,
    _guard: ChildGuard,
    output_thread: JoinHandle<()>,
}

impl SiteProcess {
    /// The process is not reaped, so no other process group can receive its id.
    fn peek_exit_status(&self) -> rustix::io::Result<Option<WaitIdStatus>> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.child)), options)
    }

    fn send_signal(&self, signal: Signal) {
        if let Err(error) = kill_process_group(Pid::from_child(&self.child), signal) {
            tracing::warn!(site = self.config.site, %error, "cannot signal a site's process group");
        }
    }
}

/// Dropping it ends every process group, and every other process that has inherited `run_entry`.
pub struct SiteProcesses {
    sites: Vec<SiteProcess>,
    /// [`RUN_ID_VARIABLE`] with its value.
    run_entry: String,
    _guard: ChildGuard,
}

impl SiteProcesses {
    pub fn start(arguments: &[OsString], config_paths: &[PathBuf], environment: &[(&str, String)]) -> Result<Self> {
        let thread_count = (get_core_count() / config_paths.len().max(1)).max(1).to_string();
        let run_id = format!("{:016x}", generate_random_u64());
        let run_entry = format!("{RUN_ID_VARIABLE}={run_id}");
        let _guard = ChildGuard::guard_environment(&run_entry, TERMINATION_TIMEOUT)?;
        let mut processes = Self { sites: Vec::new(), run_entry, _guard };
        for (index, config_path) in config_paths.iter().enumerate() {
            let (config, (reader, writer)) = (load_site_config(config_path)?, std::io::pipe()?);
            let child = Command::new(&arguments[0])
                .args(&arguments[1..])
                .env("OMP_NUM_THREADS", std::env::var("OMP_NUM_THREADS").as_ref().unwrap_or(&thread_count))
                .env("PYTHONUNBUFFERED", "1")
                .env("MOEFED_SITE_CONFIG", config_path)
                .env("MOEFED_SITE_INDEX", index.to_string())
                .env("MOEFED_SITE_COUNT", config_paths.len().to_string())
                .envs(moefed_platform::https::build_no_proxy_variable())
                .env(RUN_ID_VARIABLE, &run_id)
                .envs(environment.iter().cloned())
                .stdin(Stdio::null())
                .stdout(writer.try_clone()?)
                .stderr(writer)
                .process_group(0)
                .spawn()
                .map_err(|error| {
                    create_error(ExitStatus::BadInput, format!("cannot run {:?}: {error}", arguments[0]))
                })?;
            let prefix = format!("[{}] ", config.site);
            let output_thread = std::thread::spawn(move || forward_output(reader, &prefix));
            let _guard = ChildGuard::guard_process_group(&child, TERMINATION_TIMEOUT)?;
            processes.sites.push(SiteProcess { config, child, _guard, output_thread });
        }
        Ok(processes)
    }

    /// Returns the configurations of the sites that have not exited, or an error that names a site that failed.
    pub fn list_running_sites(&self) -> Result<Vec<&SiteConfig>> {
        let mut configs = Vec::new();
        for process in &self.sites {
            let name = &process.config.site;
            match process.peek_exit_status()?.map(|status| (status.exit_status(), status.terminating_signal())) {
                None => configs.push(&process.config),
                Some((Some(status @ 1..), _)) => bail!("{name} exited with status {status}, so the run is stopped"),
                Some((_, Some(signal))) => bail!("{name} was killed by signal {signal}, so the run is stopped"),
                Some(_) => {}
            }
        }
        Ok(configs)
    }
}

impl Drop for SiteProcesses {
    fn drop(&mut self) {
        self.sites.iter().for_each(|process| process.send_signal(Signal::TERM));
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        for process in &mut self.sites {
            while (matches!(process.peek_exit_status(), Ok(None)) || !process.output_thread.is_finished())
                && Instant::now() < deadline
            {
                std::thread::sleep(Duration::from_millis(10));
            }
            process.send_signal(Signal::KILL);
            // The status has been reported already, or results from these signals.
            let _ = process.child.wait();
        }
        if let Err(error) = ChildGuard::kill_by_environment(&self.run_entry) {
            tracing::warn!(%error, "cannot stop the workers that have left a site's process group");
        }
    }
}

/// Copies each line to standard error, after `prefix`.
fn forward_output(reader: PipeReader, prefix: &str) {
    let (mut reader, mut line) = (BufReader::new(reader), Vec::from(prefix));
    while let Ok(1..) = reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line) {
        if !line.ends_with(b"\n") {
            line.push(b'\n');
        }
        // A closed standard error must not block the site.
        let _ = std::io::stderr().write_all(&line);
        line.truncate(prefix.len());
    }
}
