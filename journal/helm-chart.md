# The Helm chart

A model wrote and tested this. Release 0.3.1 (565a8f95) had no chart.

## The problem

A node is ready only through its peers and `cluster init`. Two nodes must not stop together. A node's keys and zone are fixed.

## The workload

Only the last row was built; the others are rejected by reasoning.

| Option | Result |
|---|---|
| One StatefulSet, `OrderedReady` | The first pod waits for a quorum, and the second for the first |
| One StatefulSet, `Parallel` and `RollingUpdate` | An update does not consult the disruption budget. Every pod mounts every key, and spreading constraints cannot give a pod the zone that the ledger has for it |
| **A StatefulSet for each node, `OnDelete`, and updates by eviction** | Chosen. One budget gates drains and updates, any node can be removed, and a new node restarts no other. The cost is a second command after `helm upgrade` |

## The probes

`/readyz` holds while a node repairs, so it would allow the next restart too early. The new `/readyz/caught-up` is the status's `ready`. As the readiness probe
it would empty the public Service whenever all survivors repair, which is just after a failure. It is therefore the startup probe, without a limit.

That leaves two gaps. A node that falls behind without a restart counts as ready, so a drain at that moment can delay a round. Kubernetes also runs no liveness probe
before the startup probe has passed, so a process that hangs in its start stays unready until an operator deletes its pod.

## The boot record

It is in an `emptyDir` in memory, which outlives a container. A `hostPath` would also outlive the pod, but would be stale after the node had run elsewhere, the one
case that [boot records](boot-records.md) cannot detect.

## The check

`scripts/check-helm-chart` runs Kubernetes 1.34.3 with etcd 3.4.16 and Helm 4.2.0, and takes 45 s at a load of 60 on 32 cores. The namespace enforces the restricted
Pod Security Standard. It covers zones, the first start, the deletion of all pods, a new node, a restart beside a dead voter, and an update while a node is down.
Each of two planted faults failed it: `RollingUpdate`, and Services without `publishNotReadyAddresses`.

It is not in CI. Its programs take 710 MB and come from conda-forge, which nothing else in the tests needs. CI tests the probes' endpoints in `test_probes.py`.
