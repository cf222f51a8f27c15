# What the fixes of 0.3.1 cost

The fixes, and the tests that found the bugs, were written by models. Each `bug-*.md` has its own fix's cost in availability,
accuracy or formats. This is the cost for a whole round, at commit a661d98 against 5e415b3, alternately, on 32 idle cores:

    moefed simulate --workload meridale --sites 100 --rounds 5 --unthrottled --no-training --close-early \
        --encoding quantized --weights-format quantized --site-data-dir /dev/shm

| Three runs | 5e415b3 | a661d98 |
|---|---|---|
| Whole command, s | 14.4, 13.9, 14.0 | 14.5, 13.9, 14.2 |
| p99 overhead, s | 1.44, 1.37, 1.40 | 1.58, 1.37, 1.46 |
| Nodes' CPU time, s | 78.2, 76.5, 75.3 | 80.7, 78.9, 79.8 |
| Uploaded bits for each parameter | 3.56 | 3.69 |

Each had one warm-up run. By the medians, the command takes 1.4% longer, and the nodes 4% more CPU time. The uploads are 3.6% larger; `quantized` now
sends every router row exactly. Not measured: throttled links, the PyTorch client's time for a step, and a node's start, which now
reads its whole store.
