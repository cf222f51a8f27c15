//! Builds and caches the virtual environment of a package, as a layer over the hospital's [`Interpreter`].
//!
//! Invariants:
//! - uv installs only wheels with the package's hashes, so nothing of a dependency runs while the network is shared.
//! - An environment is built under an exclusive lock, used read-only under a shared one, and removed under neither's.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use moefed_package::Package;
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OsFileSystem};
use moefed_protocol::Hash;
use moefed_protocol::agent_config::AgentConfig;
use tokio::time::sleep;

use crate::Kit;
use crate::files::{LOCK_INTERVAL, is_acquired, open_lock_file, remove_directory};
use crate::interpreter::Interpreter;
use crate::sandbox::{Sandbox, find_program};

const MOUNT_PATH: &str = "/environment";
/// Its modification time is that of the last use.
const COMPLETE_FILE: &str = "complete";
const RETAINED_UNUSED_COUNT: usize = 2;
const NETWORK_VARIABLES: &[&str] =
    &["ALL_PROXY", "HTTPS_PROXY", "HTTP_PROXY", "NO_PROXY", "all_proxy", "https_proxy", "http_proxy", "no_proxy"];

pub(crate) struct Environment {
    /// Identifies the interpreter and the installed wheels.
    pub key: Hash,
    interpreter: Interpreter,
    directory: PathBuf,
    lock: File,
}

impl Environment {
    /// `package` must be approved.
    pub async fn prepare(kit: &Kit, package: &Package) -> Result<Self> {
        let interpreter = Interpreter::inspect(&kit.config.agent).await?;
        if let Some(expected) = &package.get_spec().python {
            let is_match = format!("{}.", interpreter.version).starts_with(&format!("{expected}."));
            ensure!(is_match, "the package needs Python {expected}, but agent.python is {}", interpreter.version);
        }
        let requirements = package.get_requirements().iter();
        let missing = requirements.filter(|it| !interpreter.satisfies_requirement(&it.name, &it.version));
        let requirements = String::from_iter(missing.map(|requirement| format!("{}\n", requirement.line)));
        let identity = (&interpreter.executable, &interpreter.version, &interpreter.import_paths, &requirements);
        let key = Hash::compute(&serde_json::to_vec(&identity)?);

        let parent = kit.config.agent.environment_directory.clone();
        let parent = parent.unwrap_or_else(|| kit.config.get_agent_directory().join("environments"));
        OsFileSystem.create_directory(&parent).with_context(|| format!("cannot create {}", parent.display()))?;
        let directory = parent.join(format!("{key:.32}"));
        let environment =
            Self { key, interpreter, lock: open_lock_file(&directory.with_extension("lock"))?, directory };
        while !environment.try_use()? {
            if is_acquired(environment.lock.try_lock())? && !environment.directory.join(COMPLETE_FILE).exists() {
                remove_unused_environments(parent.clone()).await?;
                environment.build(kit, &requirements).await?;
            }
            environment.lock.unlock()?;
            sleep(LOCK_INTERVAL).await;
        }
        Ok(environment)
    }

    fn try_use(&self) -> Result<bool> {
        if !is_acquired(self.lock.try_lock_shared())? {
            return Ok(false);
        }
        let Ok(file) = File::open(self.directory.join(COMPLETE_FILE)) else {
            return Ok(self.lock.unlock().map(|()| false)?);
        };
        Ok(file.set_modified(SystemTime::now()).map(|()| true)?)
    }

    pub fn create_sandbox(&self, private_paths: &[PathBuf]) -> Result<Sandbox> {
        let mut sandbox = self.interpreter.create_sandbox(private_paths)?;
        sandbox.mount_read_only(self.directory.join("files"), MOUNT_PATH);
        sandbox.set_variable("PATH", format!("{MOUNT_PATH}/bin:/usr/bin:/bin")).set_variable("VIRTUAL_ENV", MOUNT_PATH);
        Ok(sandbox)
    }

    fn create_build_sandbox(&self, kit: &Kit) -> Result<Sandbox> {
        let mut sandbox = self.interpreter.create_sandbox(&kit.list_private_paths(None))?;
        sandbox.mount_writable(self.directory.join("files"), MOUNT_PATH);
        Ok(sandbox)
    }

    /// Runs the interpreter without the environment's `.pth` files.
    async fn run_python(&self, kit: &Kit, arguments: &[&str]) -> Result<()> {
        let arguments = ["-I", "-S"].iter().chain(arguments).map(OsString::from);
        let command = Vec::from_iter([self.interpreter.executable.clone().into()].into_iter().chain(arguments));
        self.create_build_sandbox(kit)?.run_to_success(&command).await
    }

    async fn build(&self, kit: &Kit, requirements: &str) -> Result<()> {
        tracing::info!(directory = %self.directory.display(), "building an environment");
        remove_directory(&self.directory).await?;
        let files = self.directory.join("files");
        OsFileSystem.create_directory(&files)?;
        self.run_python(kit, &["-m", "venv", "--without-pip", MOUNT_PATH]).await?;
        let minor_version = self.interpreter.version.split('.').take(2).collect::<Vec<_>>().join(".");
        let site_packages = format!("lib/python{minor_version}/site-packages");
        let import_paths =
            String::from_iter(self.interpreter.import_paths.iter().map(|it| format!("{}\n", it.display())));
        fs::write(files.join(&site_packages).join("moefed-agent.pth"), import_paths)?;
        if !requirements.is_empty() {
            self.install_wheels(kit, requirements).await?;
            // The environment is read-only later. Many wheels have a file that does not compile, which is no failure.
            let script = "import compileall, sys; compileall.compile_dir(sys.argv[1], quiet=2, workers=0)";
            self.run_python(kit, &["-c", script, &format!("{MOUNT_PATH}/{site_packages}")]).await?;
        }
        let directory = self.directory.clone();
        Ok(run_blocking(move || {
            rustix::fs::syncfs(File::open(&directory)?)?;
            OsFileSystem.write_file_atomically(&directory.join(COMPLETE_FILE), &[])
        })
        .await?)
    }

    async fn install_wheels(&self, kit: &Kit, requirements: &str) -> Result<()> {
        let program = kit.config.agent.python.as_ref().map(|python| python.with_file_name("uv"));
        let program = program.filter(|path| path.is_file()).or_else(|| find_program("uv"));
        let program = program.context("the package's dependencies need uv, which is not on the PATH")?;
        let downloads = self.directory.join("downloads");
        OsFileSystem.create_directory(&downloads)?;
        fs::write(downloads.join("requirements.txt"), requirements)?;

        let mut sandbox = self.create_build_sandbox(kit)?;
        sandbox.mount_read_only(program, "/run/uv").mount_writable(&downloads, "/downloads");
        let command = "/run/uv pip install --no-config --cache-dir /downloads/cache --link-mode copy \
             --python /environment/bin/python --no-deps --require-hashes --only-binary :all: \
             --requirement /downloads/requirements.txt";
        let source_arguments = select_sources(&kit.config.agent, &mut sandbox);
        let arguments = command.split_whitespace().chain(source_arguments).map(OsString::from);
        let result = sandbox.run_to_success(&Vec::from_iter(arguments)).await;
        remove_directory(&downloads).await.and(result)
    }
}

/// Returns the arguments for uv.
fn select_sources(config: &AgentConfig, sandbox: &mut Sandbox) -> Vec<&'static str> {
    let mut arguments = Vec::new();
    if let Some(directory) = &config.wheel_directory {
        sandbox.mount_read_only(directory, "/wheels");
        arguments.extend(["--find-links", "/wheels"]);
    }
    match &config.index_url {
        None if config.wheel_directory.is_some() => return [arguments, vec!["--no-index"]].concat(),
        None => {}
        // It may have a password.
        Some(url) => _ = sandbox.set_variable("UV_DEFAULT_INDEX", url),
    }
    sandbox.share_network().inherit_variables(NETWORK_VARIABLES).set_variable("UV_SYSTEM_CERTS", "true");
    if let Some(path) = std::env::var_os("SSL_CERT_FILE") {
        sandbox.mount_read_only(path, "/run/ca.pem").set_variable("SSL_CERT_FILE", "/run/ca.pem");
    }
    arguments
}

/// Removes the incomplete ones too.
async fn remove_unused_environments(parent: PathBuf) -> Result<()> {
    let get_use_time = |directory: &Path| directory.join(COMPLETE_FILE).metadata().and_then(|it| it.modified()).ok();
    let mut unused = Vec::new();
    for directory in parent.read_dir()?.flatten().map(|entry| entry.path()) {
        // A directory without a lock file is not an environment.
        if directory.is_dir()
            && let Ok(lock) = File::options().write(true).open(directory.with_extension("lock"))
            && is_acquired(lock.try_lock())?
        {
            unused.push((get_use_time(&directory), directory, lock));
        }
    }
    unused.sort_by_key(|(use_time, ..)| std::cmp::Reverse(*use_time));
    for (index, (use_time, directory, _lock)) in unused.into_iter().enumerate() {
        if use_time.is_some() && index < RETAINED_UNUSED_COUNT {
            continue;
        }
        if use_time.is_some() {
            fs::remove_file(directory.join(COMPLETE_FILE))?;
            OsFileSystem.sync_directory(&directory)?;
        }
        remove_directory(&directory).await?;
    }
    Ok(())
}
