//! One invocation of the binary.

use std::ffi::OsStr;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_moefed");
/// Detects a hang. It is not an assertion on speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Moefed(pub Command);

impl Moefed {
    /// `arguments` is split at whitespace.
    pub fn new(arguments: &str) -> Self {
        Self::with_binary(BINARY, arguments)
    }

    pub fn with_binary(binary: impl AsRef<OsStr>, arguments: &str) -> Self {
        let mut command = Command::new(binary);
        command.args(arguments.split_whitespace()).env("no_proxy", "*").env("NO_PROXY", "*");
        Self(command)
    }

    pub fn with_option(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.arg(name).arg(value);
        self
    }

    pub fn run(&mut self) -> Output {
        self.0.output().unwrap()
    }

    /// Returns standard output, then standard error.
    #[track_caller]
    pub fn expect_text(mut self, expected_status: i32) -> String {
        let output = self.expect_status(expected_status);
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    #[track_caller]
    pub fn expect_json(mut self, expected_status: i32) -> Value {
        self.0.arg("--json");
        let value: Value = serde_json::from_slice(&self.expect_status(expected_status).stdout).unwrap();
        assert!(value.is_object(), "expected an object, got {value}");
        value
    }

    #[track_caller]
    pub fn expect_error(self, expected_status: i32, expected_text: &str) {
        let reply = self.expect_json(expected_status);
        assert!(reply["error"].as_str().unwrap().contains(expected_text), "expected {expected_text:?} in {reply}");
    }

    #[track_caller]
    fn expect_status(&mut self, expected_status: i32) -> Output {
        let output = self.run();
        assert_eq!(output.status.code(), Some(expected_status), "{:?}: {output:?}", self.0);
        output
    }

    pub fn spawn(mut self) -> Background {
        Background(self.0.stdout(Stdio::piped()).spawn().unwrap())
    }
}

/// A running command. Dropping it sends SIGTERM and waits.
pub struct Background(pub Child);

impl Background {
    /// Returns the exit status, if the process exited other than by a signal.
    pub fn terminate(&mut self) -> Option<i32> {
        if self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        }
        self.0.wait().unwrap().code()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.terminate();
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !predicate() {
        assert!(Instant::now() < deadline, "timeout after {WAIT_TIMEOUT:?} waiting for {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
