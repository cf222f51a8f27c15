//! Settings of glibc's allocator. journal/round-speed.md compares them with its defaults, mimalloc and jemalloc.

/// Makes all threads share one heap, and keeps freed buffers in it. Call it before the first thread is started.
///
/// A node allocates chunk-sized buffers on one thread and frees them on another. With a heap per thread, each heap grows
/// to its own peak, which doubles the resident memory; and returning a buffer to the kernel costs a page fault for each
/// 4 KiB of the next one. It does nothing with another C library.
pub fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, 128 << 20),
        (libc::M_TOP_PAD, 4 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointers, and these parameters affect only future allocations.
        unsafe { libc::mallopt(parameter, value) };
    }
}
