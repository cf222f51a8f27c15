# What the fixes of 0.3.1 cost

The fixes, and the tests that found the bugs, were written by models. Each `bug-*.md` has its own fix's cost in availability,
accuracy or formats. This is the cost for a whole round, at commit 17cc281 against 5e415b3, alternately, on 32 idle cores:

    moefed simulate --workload meridale --sites 100 --rounds 5 --unthrottled --no-training --close-early \
        --encoding quantized --weights-format quantized --site-data-dir /dev/shm

| Three runs | 5e415b3 | 17cc281 |
|---|---|---|
| Whole command, s | 16.2, 13.7, 13.5 | 14.1, 14.0, 13.9 |
| p99 overhead, s | 2.40, 1.35, 1.38 | 1.44, 1.38, 1.34 |
| Nodes' CPU time, s | 99.3, 78.3, 77.2 | 81.6, 80.4, 79.2 |
| Uploaded bits for each parameter | 3.56 | 3.69 |

There was no warm-up run. By the medians, the command takes 2% longer, and the nodes 3% more CPU time. The uploads are 3.6% larger; `quantized` now
sends every router row exactly. Not measured: throttled links, the PyTorch client's time for a step, and a node's start, which now
reads its whole store.
