# A node's memory beyond its sums

## One capacity for the cache and request bodies

The weights cache (160 MiB), the download cache (64 MiB) and request bodies (192 MiB, plus the peers' windows) were
bounded separately. They now share one capacity: a body evicts entries before it is allocated, down to a quarter.

| Shared; peak resident MB beyond about 308 MB of sums | Before | 288 MiB | 224 MiB (**chosen**) |
|---|---|---|---|
| `deadline-burst`, 100 sites | 381 | 471 | 394 |
| 100 sites, unthrottled | 583 | 518, 512 | 441, 430, 438, 448 |
| 400 sites, throttled, one round | 690 (round-speed.md's machine) | 563, 550 | 495, **571** |

The smaller capacity made no clear difference to the close (0.56 and 0.54 s against 0.53 and 0.49 s, before huge pages).
With 288 MiB at 400 sites, a histogram of live allocations showed 310 MB in the cache and in flight, 25 MB of batch buffers,
35 MB of connection buffers, 35 MB free within the heap, and 100 to 115 MB of small objects, stacks and code.

**The bound does not hold by construction.** The second run at 400 sites missed it. It was on a later commit, and I have not
found the cause. Three things are outside the capacity: connections, responses that a site is still reading after their
entry was evicted, and bodies beyond three quarters of it. The next step is to count a response until its last reference
is dropped.
