# Journal

One file for each design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time; the
[manual](../README.md#documentation) describes the present. The authors and testers are models. [bugs/](bugs) has one file for each bug.

## Ledger and consensus

- [replication](replication.md): Immutable chunks against one Raft group per expert
- [ledger-storage](ledger-storage.md): The ledger's storage, elections and replication
- [ledger-state](ledger-state.md): What the ledger keeps in memory, and what it archives
- [returning-voters](returning-voters.md): Returning voters
- [boot-records](boot-records.md): Restarting a process without a poll
- [voter-replacement](voter-replacement.md): Replacing a dead voter
- [ledger-distance-and-failover](ledger-distance-and-failover.md): The ledger across regions, and its failover
- [archive-growth](archive-growth.md): An archive of five years
- [lost-records](lost-records.md): When an archive record counts as lost
- [record-lengths](record-lengths.md): Lengths that cannot wrap
- [chunk-lists](chunk-lists.md): Chunk lists outside the ledger
- [mixed-releases](mixed-releases.md): Mixing releases
- [stuck-states](stuck-states.md): Stuck states

## Rounds and merging

- [running-sum](running-sum.md): The running sum
- [add-on-arrival](add-on-arrival.md): When a delta enters the running sum
- [round-plan](round-plan.md): Blobs, aggregation and the round plan
- [empty-rounds](empty-rounds.md): Rounds without a submission
- [period-start](period-start.md): A period starts with its own entry
- [close-delay](close-delay.md): The close waits for the cluster
- [load-plan](load-plan.md): The cluster plans its load
- [overload](overload.md): An overload that collapsed
- [overload-pytorch-sites](overload-pytorch-sites.md): Overload and a fault with PyTorch sites
- [unused-tensors](unused-tensors.md): Unused shared tensors
- [statistics-and-outliers](statistics-and-outliers.md): Statistics, the cap over a round, and outliers
- [outliers](outliers.md): Outliers by comparison with the other sites
- [declared-configuration](declared-configuration.md): A manifest declares its configuration
- [rare-experts](rare-experts.md): Why rare experts fail among 400 sites
- [automatic-reservations](automatic-reservations.md): Automatic reservations

## Nodes and storage

- [chunk-store](chunk-store.md): The chunk store
- [storage-account](storage-account.md): Disk space in the ledger
- [placement](placement.md): Placement of stripes, and moves between nodes
- [hot-experts](hot-experts.md): Spreading hot experts over the nodes
- [substitutes](substitutes.md): Substitute replicas
- [third-copy](third-copy.md): The third copy: with the others, or after the peak
- [node-health](node-health.md): When a running node counts as failed
- [slow-nodes](slow-nodes.md): A node that is slow but answers
- [peer-calls](peer-calls.md): One call between nodes
- [node-scheduler](node-scheduler.md): One thread until it is overloaded
- [node-memory](node-memory.md): A node's memory beyond its sums
- [node-overhead](node-overhead.md): A node's memory per site, idle CPU, and repair under load

## Encodings and transfers

- [codec](codec.md): The chunk codec
- [quantization](quantization.md): Quantized uploads and downloads
- [quantization-quality](quantization-quality.md): Making quantization the PyTorch default
- [quantized-copies](quantized-copies.md): Rounded copies of uneven matrices, and after a revert
- [noisy-codec](noisy-codec.md): Bits of noisy deltas and of their versions
- [https-transport](https-transport.md): The HTTPS transport and link shaping
- [client-transfers](client-transfers.md): Client transfers: keeping a site's link busy, and leaving a dead node quickly
- [transfer-policy](transfer-policy.md): The client's transfer policy, and a link's own rate
- [lossy-links](lossy-links.md): Uploads on a long link with packet loss
- [link-budget](link-budget.md): Fitting a round to the link
- [site-encoding](site-encoding.md): Encoding before the upload
- [sync](sync.md): The sync
- [zones](zones.md): Distance, failover and bytes that are sent twice

## Privacy

- [differential-privacy](differential-privacy.md): Differential privacy: the mechanism and the argument for it
- [one-budget](one-budget.md): One budget for each patient across concurrent studies
- [private-step](private-step.md): The private step's accuracy and speed
- [private-step-rule](private-step-rule.md): The weight of a patient, the length of a private step, and the scales of its tensors
- [private-step-speed](private-step-speed.md): The private step at the real size
- [private-round](private-round.md): A private site's round outside its training
- [private-worker](private-worker.md): The private loop's worker process
- [privacy-floors](privacy-floors.md): Privacy floors
- [carried-progress](carried-progress.md): How much of a carried sum to send
- [cohort-statistics](cohort-statistics.md): Cohort statistics, AUROC, trackers and the officer's report

## The PyTorch client

- [python-package](python-package.md): The Python package and real checkpoints
- [checkpoint-binding](checkpoint-binding.md): Binding checkpoints to models
- [model-files](model-files.md): The model's configuration and tokenizer
- [upcycling](upcycling.md): From a dense model to an MoE
- [token-counts](token-counts.md): Counting the tokens that trained an expert
- [verification](verification.md): Verifying records and routing against autograd
- [declared-own-loop](declared-own-loop.md): A declared own loop
- [stale-copies](stale-copies.md): Copies of the weights
- [published-model](published-model.md): The published model must be the one that the site trained
- [one-pass](one-pass.md): One pass a round
- [several-ranks](several-ranks.md): Several ranks as one site, and adapters
- [client-trial](client-trial.md): An independent trial of the PyTorch client
- [clinical-example](clinical-example.md): The example of images and notes
- [language-model-example](language-model-example.md): The language-model example

## Studies and operation

- [provisioning](provisioning.md): Provisioning
- [invitations](invitations.md): Invitation codes
- [helm-chart](helm-chart.md): The Helm chart
- [study-packages](study-packages.md): Study packages, approvals and the sites' states
- [site-agent](site-agent.md): The site agent
- [study-results](study-results.md): The best version, sites' metrics, and idle sites
- [next-study](next-study.md): The next study on the same nodes and kits
- [restore](restore.md): Restores and old disks
- [timelines](timelines.md): Timelines: ancestry from the backup alone
- [backup-damage](backup-damage.md): Backups beside foreign files, other backups and damage
- [dashboard](dashboard.md): A dashboard that is never wrong about the past or the present
- [dashboard-alarms](dashboard-alarms.md): One test for the dashboard's alarms
- [studies](studies.md): Several studies on one cluster

## Performance

- [baseline](baseline.md): The baseline
- [round-speed](round-speed.md): Round speed on one machine
- [round-trips](round-trips.md): Requests and round trips
- [node-efficiency](node-efficiency.md): Close to publish, CPU and memory of a node
- [cpu-floor](cpu-floor.md): The floor of the nodes' CPU time
- [one-pass-ingest](one-pass-ingest.md): A node's cost for a quantized chunk
- [ingest-scaling](ingest-scaling.md): Why ingest did not scale to 48 nodes
- [many-sites](many-sites.md): Work that grew with the square of the sites
- [sync-after-publication](sync-after-publication.md): The sync after a publication
- [many-stripes](many-stripes.md): Models with many stripes
- [ingest-roofline](ingest-roofline.md): A node's ingest of private chunks
- [tuning](tuning.md): Which tuning a site can feel
- [cost-of-fixes](cost-of-fixes.md): What the fixes of 0.3.1 cost
- [separate-machines](separate-machines.md): Runs on separate machines
- [where-the-time-goes](where-the-time-goes.md): Where a round's time goes at the full size

## Testing

- [simulator](simulator.md): Design of the simulator
- [deterministic-simulation](deterministic-simulation.md): Deterministic simulation
- [independent-check](independent-check.md): The independent check
- [fuzzing](fuzzing.md): Fuzzing
- [planted-bugs](planted-bugs.md): Planted bugs
- [soak](soak.md): Soak: 300 rounds under random faults
- [ci-speed](ci-speed.md): Making CI three times as fast
- [changed-tests](changed-tests.md): Review of the tests that changed after 0.3.1
- [inherent-limits](inherent-limits.md): Known issues that no fix can remove
- [structure-review](structure-review.md): Review of the code's structure
