//! Attributes the calling thread's CPU time, user and system, to phases. The phases add up to the thread's total.

use std::cell::RefCell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug)]
pub enum Phase {
    Hash,
    Decode,
    Sum,
    Merge,
    Encode,
    Tls,
    TcpRead,
    TcpWrite,
    Disk,
    Wakeup,
    FirstTouch,
}

pub const PHASE_NAMES: [&str; 11] =
    ["BLAKE3", "Decode", "Sum", "Merge", "Encode", "TLS", "TCP read", "TCP write", "Disk", "Wake-ups", "First touch"];

/// Indexed by [`Phase`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: [f64; PHASE_NAMES.len()],
    pub call_counts: [u64; PHASE_NAMES.len()],
}

thread_local! {
    /// The thread's CPU time at the last call of [`charge_phase`], and the usage up to that call.
    static METER: RefCell<(Duration, Usage)> = RefCell::default();
}

/// Attributes the CPU time since the previous call to `phase`.
pub fn charge_phase(phase: Phase) {
    let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative");
    METER.with_borrow_mut(|(previous, usage)| {
        usage.cpu_seconds[phase as usize] += (now - std::mem::replace(previous, now)).as_secs_f64();
        usage.call_counts[phase as usize] += 1;
    });
}

/// Returns the usage since the previous call.
pub fn take_usage() -> Usage {
    METER.with_borrow_mut(|(_, usage)| std::mem::take(usage))
}

/// Touches and frees `byte_count` bytes. malloc returns the same block for the next allocation of that size, so its
/// page faults are charged to [`Phase::FirstTouch`] and not to the function that fills it.
pub fn prefault_allocation(byte_count: usize) {
    let mut block = Vec::<u8>::with_capacity(byte_count);
    for byte in block.spare_capacity_mut().iter_mut().step_by(4096) {
        byte.write(0);
    }
    drop(std::hint::black_box(block));
    charge_phase(Phase::FirstTouch);
}
