//! Runs one command under bubblewrap. This is the only place where a package's code or its dependencies start.
//!
//! Invariants:
//! - The command sees only the system's programs and libraries and what the caller mounts, and inherits no variable.
//! - It has no capability, and no network unless the caller shares it.
//! - All of its processes end when its future is dropped, and when the agent ends in any way.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use anyhow::{Context, Result, bail, ensure};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::process::Command;

use crate::output::Output;

const SYSTEM_PATHS: &[&str] = &[
    "/usr",
    "/bin",
    "/sbin",
    "/lib",
    "/lib32",
    "/lib64",
    "/etc/alternatives",
    "/etc/fonts",
    "/etc/ld.so.cache",
    "/etc/localtime",
    "/sys/devices/system/cpu",
    "/sys/devices/system/node",
];
const NETWORK_PATHS: &[&str] =
    &["/etc/ca-certificates", "/etc/hosts", "/etc/nsswitch.conf", "/etc/pki", "/etc/resolv.conf", "/etc/ssl/certs"];
const GPU_DEVICE_PREFIXES: &[&str] = &["nvidia", "kfd", "dri"];
const GPU_SYSTEM_PATHS: &[&str] = &["/sys/bus/pci", "/sys/class", "/sys/dev", "/sys/devices", "/sys/module"];
/// The limit of each of `/tmp` and `/dev/shm`, which are in memory.
const MAX_TEMPORARY_BYTES: u64 = 16 << 30;
/// Written inside the finished sandbox. The write fails if the agent died before `--die-with-parent` took effect.
const START_MARKER: &str = "moefed: the sandbox has started\n";

pub(crate) struct Sandbox {
    command: Command,
    /// No mount may contain one of these.
    private_paths: Vec<PathBuf>,
    mounted_paths: Vec<PathBuf>,
}

impl Sandbox {
    pub fn new(private_paths: &[PathBuf]) -> Result<Self> {
        let program = find_program("bwrap").context("bwrap is not on the PATH; install bubblewrap 0.8 or later")?;
        let mut command = Command::new(program);
        // `--clearenv` would leave the agent's variables in /proc/1/environ.
        command.env_clear().envs([
            ("PATH", "/usr/bin:/bin"),
            ("HOME", "/tmp"),
            ("USER", "moefed"),
            ("LANG", "C.UTF-8"),
        ]);
        command.args(["--unshare-all", "--unshare-user", "--disable-userns", "--cap-drop", "ALL", "--new-session"]);
        command.args(["--die-with-parent", "--hostname", "sandbox", "--proc", "/proc", "--dev", "/dev"]);
        for path in ["/tmp", "/dev/shm"] {
            command.args(["--size", &MAX_TEMPORARY_BYTES.to_string(), "--tmpfs", path]);
        }
        let mut sandbox = Self { command, private_paths: private_paths.into(), mounted_paths: Vec::new() };
        sandbox.mount_existing_paths(SYSTEM_PATHS);
        Ok(sandbox)
    }

    fn mount(&mut self, option: &str, source: &Path, target: &Path) -> &mut Self {
        self.mounted_paths.push(source.into());
        self.command.arg(option).arg(source).arg(target);
        self
    }

    pub fn mount_read_only(&mut self, source: impl AsRef<Path>, target: impl AsRef<Path>) -> &mut Self {
        self.mount("--ro-bind", source.as_ref(), target.as_ref())
    }

    pub fn mount_writable(&mut self, source: impl AsRef<Path>, target: impl AsRef<Path>) -> &mut Self {
        self.mount("--bind", source.as_ref(), target.as_ref())
    }

    /// Each is read-only, and has the same path inside.
    pub fn mount_existing_paths(&mut self, paths: &[impl AsRef<Path>]) -> &mut Self {
        for path in paths.iter().map(AsRef::as_ref).filter(|path| path.exists()) {
            self.mount_read_only(path, path);
        }
        self
    }

    pub fn share_network(&mut self) -> &mut Self {
        self.command.arg("--share-net");
        self.mount_existing_paths(NETWORK_PATHS)
    }

    pub fn share_gpus(&mut self) -> Result<&mut Self> {
        for entry in std::fs::read_dir("/dev").context("cannot list /dev")?.flatten() {
            if GPU_DEVICE_PREFIXES.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix)) {
                self.mount("--dev-bind", &entry.path(), &entry.path());
            }
        }
        Ok(self.mount_existing_paths(GPU_SYSTEM_PATHS))
    }

    pub fn set_variable(&mut self, name: &str, value: impl AsRef<OsStr>) -> &mut Self {
        // bubblewrap passes its environment on. Unlike its arguments, that is hidden from other users.
        self.command.env(name, value);
        self
    }

    pub fn inherit_variables(&mut self, names: &[&str]) -> &mut Self {
        self.command.envs(names.iter().filter_map(|name| Some((name, std::env::var_os(name)?))));
        self
    }

    pub fn set_working_directory(&mut self, path: &str) -> &mut Self {
        self.command.args(["--chdir", path]);
        self
    }

    fn check_mounts(&self) -> Result<()> {
        let private_paths = Vec::from_iter(self.private_paths.iter().map(|path| resolve_links(path)));
        for mounted_path in self.mounted_paths.iter().map(|path| resolve_links(path)) {
            if let Some(path) = private_paths.iter().find(|path| path.starts_with(&mounted_path)) {
                bail!("the sandbox needs {}, which would expose {}; move that", mounted_path.display(), path.display());
            }
        }
        Ok(())
    }

    /// Returns an error if the sandbox cannot start. Every process inherits `input`, and with it any lock on that file.
    pub async fn run(
        mut self,
        arguments: &[impl AsRef<OsStr>],
        input: impl Into<Stdio>,
        output: &mut Output,
    ) -> Result<ExitStatus> {
        self.check_mounts()?;
        let (reader, writer) = std::io::pipe()?;
        // A core dump would store records outside the sandbox.
        let script = format!("ulimit -c 0 && printf '{START_MARKER}' && exec \"$@\"");
        self.command.args(["--remount-ro", "/dev", "--remount-ro", "/", "--", "/bin/sh", "-c", &script, "sh"]);
        self.command.args(arguments).stdin(input).stdout(writer.try_clone()?).stderr(writer).kill_on_drop(true);
        // `--die-with-parent` follows the spawning thread. The runtime's workers last as long as the agent.
        let mut child = self.command.spawn().context("cannot run bwrap")?;
        drop(self);

        let (mut reader, mut buffer) = (pipe::Receiver::from_owned_fd(OwnedFd::from(reader))?, Vec::new());
        while buffer.len() < START_MARKER.len() && reader.read_buf(&mut buffer).await? > 0 {}
        if !buffer.starts_with(START_MARKER.as_bytes()) {
            reader.take(4096).read_to_end(&mut buffer).await?;
            let cause = String::from_utf8_lossy(&buffer);
            bail!("the sandbox cannot start: {}. It needs unprivileged user namespaces", cause.trim());
        }
        output.append(&buffer[START_MARKER.len()..]);
        let mut buffer = vec![0; 64 << 10];
        while let byte_count @ 1.. = reader.read(&mut buffer).await? {
            output.append(&buffer[..byte_count]);
        }
        Ok(child.wait().await?)
    }

    /// Like [`Self::run`]. If the command fails, the error has the end of its output.
    pub async fn run_to_success(self, arguments: &[OsString]) -> Result<()> {
        let mut output = Output::default();
        let status = self.run(arguments, Stdio::null(), &mut output).await?;
        ensure!(status.success(), "{}\n{:?} ended with {status}", output.get_tail().trim_end(), arguments[0]);
        Ok(())
    }
}

/// The last components of `path` need not exist yet.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve = |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

/// Searches the directory of the agent's binary, and then the PATH.
pub(crate) fn find_program(name: &str) -> Option<PathBuf> {
    let own_directory = std::env::current_exe().ok().and_then(|path| Some(path.parent()?.to_owned()));
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let directories = own_directory.into_iter().chain(std::env::split_paths(&search_path));
    directories.map(|directory| directory.join(name)).find(|path| path.is_absolute() && path.is_file())
}
