# What the fixes of 0.3.1 cost

The fixes, and the tests that found the bugs, were written by models. Each `bug-*.md` has its own fix's cost in availability,
accuracy or formats. This is the cost for a whole round, at commit 7b2af0b against 5e415b3, alternately, on 32 idle cores:

    moefed simulate --workload meridale --sites 100 --rounds 5 --unthrottled --no-training --close-early \
        --encoding quantized --weights-format quantized --site-data-dir /dev/shm

| Three runs | 5e415b3 | 7b2af0b |
|---|---|---|
| Whole command, s | 13.8, 13.6, 13.7 | 14.0, 14.0, 14.0 |
| p99 overhead, s | 1.37, 1.38, 1.37 | 1.38, 1.34, 1.33 |
| Nodes' CPU time, s | 77.2, 76.4, 78.1 | 81.3, 80.7, 79.5 |
| Uploaded bits for each parameter | 3.56 | 3.69 |

After one warm-up run each, the command takes 2% longer, and the nodes 5% more CPU time. The uploads are 3.6% larger; `quantized` now
sends every router row exactly. Not measured: throttled links, the PyTorch client's time for a step, and a node's start, which now
reads its whole store.
