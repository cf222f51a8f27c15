//! Kills a child process when this process ends without running its destructors, as after SIGKILL.
//!
//! A shell waits for the end of a pipe that only this process holds. Linux's parent-death signal would not reach a
//! child's own workers, and is also sent when the thread that started the child ends.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// Returns a script that prints the id of each process whose environment has `entry`. It needs Linux's `/proc`.
fn format_list_script(entry: &str) -> String {
    format!("grep -lszxF {entry} /proc/[0-9]*/environ | cut -d / -f 3")
}

/// The script repeats, because a process may fork before its signal arrives.
fn format_kill_script(entry: &str) -> String {
    format!(
        "for attempt in 1 2 3; do ids=$({}); [ -n \"$ids\" ] || break; kill -s KILL $ids; done",
        format_list_script(entry)
    )
}

/// Dropping it sends no signal. Drop it when the child is reaped, because another process may then receive its id.
pub struct ChildGuard(Child);

impl ChildGuard {
    pub fn guard_process(child: &Child) -> io::Result<Self> {
        Self::start_shell(&format!("kill -s KILL {}", child.id()))
    }

    /// `leader` must lead a process group. It first gets SIGTERM and `timeout`, so that a launcher such as torchrun can
    /// end the workers that it started in other groups.
    pub fn guard_process_group(leader: &Child, timeout: Duration) -> io::Result<Self> {
        let (id, seconds) = (leader.id(), timeout.as_secs());
        Self::start_shell(&format!(
            "kill -s TERM -- -{id}; count=0; \
             while [ $((count += 1)) -le {seconds} ]; do sleep 1; kill -s 0 -- -{id} || exit; done; \
             kill -s KILL -- -{id}"
        ))
    }

    /// Guards the processes whose environment has `entry`, which is `NAME=value` and needs no quoting. A descendant
    /// inherits it, whatever its process group or parent is. They get SIGKILL after `timeout`.
    pub fn guard_environment(entry: &str, timeout: Duration) -> io::Result<Self> {
        let (seconds, list_script) = (timeout.as_secs(), format_list_script(entry));
        Self::start_shell(&format!(
            "count=0; while [ $((count += 1)) -le {seconds} ]; do sleep 1; [ -n \"$({list_script})\" ] || exit; done; {}",
            format_kill_script(entry)
        ))
    }

    /// Sends SIGKILL now to the processes that [`Self::guard_environment`] guards.
    pub fn kill_by_environment(entry: &str) -> io::Result<()> {
        Command::new("/bin/sh").args(["-c", &format_kill_script(entry)]).stderr(Stdio::null()).status().map(drop)
    }

    fn start_shell(kill_script: &str) -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &format!("read line; {kill_script}")]).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        if let Err(error) = self.0.kill().and_then(|()| self.0.wait()) {
            tracing::warn!(%error, "cannot stop the guard of a child process");
        }
    }
}
