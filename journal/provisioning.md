# Provisioning

The problem: one description has to yield every file for 5 to 100 nodes and 400 to 4,000 sites, and the operator will run the
command again for years. Reports against other systems describe a new site or an upgrade that invalidated every site's
credentials. So the rule is that a second run only adds.

## What a second run compares with

| Option | Outcome |
|---|---|
| Derive tokens and keys from one master secret | Rejected without building. Nothing to store, but one leaked file is every token, and a rotation needs a counter per site, which is state anyway. |
| The output files themselves | Rejected without building. An operator who deletes a kit after handing it out would get a new token that the cluster does not know. Node ids would follow the order of the description. |
| An inventory of token hashes and node ids | Chosen. It holds no token, and a deleted kit stays deleted. |

A token reaches the disk before its hash reaches the inventory or the cluster. A rotation keeps the new token in a file of its
own until the cluster has accepted it, so an interrupted rotation repeats with the same token. One case still needs a person:
an operator rotates their own token and the reply is lost. The error then names the file that holds the new token.

## Keeping API certificates off the peer port

One authority with different extended key usages would do for certificates that we issue, but an operator's own certificate
often allows client authentication too, and its authority signs for the whole hospital. Two unrelated authorities need no
reasoning about usages: the peer port trusts one that signs nothing else. An end-to-end test presents the node's API
certificate, another cluster's peer certificate and none.

A renewal keeps the key. Certificate and key are two files, and a node reloads them for each new connection, so with a new
key there is a moment when they do not match. The price is that a renewal does not rotate the key; delete the `.key` file first
for that. rcgen derives its default serial number from the key, so serial numbers are set at random.

## Files as people save them

A generator rewrote `deploy/sites.csv` in 60 ways and `deploy/cluster.toml` in 29 (encodings, delimiters, title rows, typing
slips). Three were misread silently, and each is now an error that names the value:

- A `Total` row under the list became a site with a kit.
- `North`, and `north.`, beside `north` each became a further zone, which would have put two replicas into one real zone.

Of the rest, 66 gave the expected result. The others were refused with the line and the cause, or had a key deleted on purpose.

A later run also covered the tokens file, the layout file, a workload, a kit and a `node.toml`: 145 more variants. None was
misread, and every rejection named the line or the value.

## The operator guide, followed on systemd

Each machine was a debootstrap root with systemd as PID 1 of its own namespaces, on one bridge, with the unedited
`deploy/cluster.toml`. The unit started, restarted after SIGKILL and stopped cleanly, with its hardening options as written.

| Finding | Change |
|---|---|
| The example has a `public_address`, but the guide never set one up, so the first `site check` failed. The package lacked `nginx.conf`. | A section in the guide; the package has the file. |
| With `accounts/alice.toml`, a second operator could not add accounts or rotate tokens, and so could not reinstate `operator`. | The commands find the deployment from `accounts/`. |
| The guide's command left Prometheus's token readable by all users. | `umask 077`. |
| After a `remove-node`, the installed `node.toml` files still listed that node, and a later restore waited for it. | The guides say to install the files again. |
| A node with an empty disk that cannot resolve its peers stays in "catching up" and logs no cause. | Only the runbook names it; the log is still silent. |

The rolling upgrade went from 120ccdc to 165558c and back, one `dpkg -i` and restart at a time, on four saturated cores. Between the
two, the order of publication, a field of the nodes' reports and the client's upload had changed, but no ledger command. Four sites
used the old client, four the new one, and four alternated on one state directory; half went through a TCP load balancer. Rounds
took 2 s. Of 885 submissions, 627 were accepted, 254 deferred and 4 refused as `expired`, having outlasted two rounds. No command
failed otherwise, the 75 audits matched and listed exactly the receipts, and all sites wrote identical files for each version.
In a first run the auditing script fell behind the retention of 8 rounds, so only 23 of its 84 versions could be audited; those matched.

## Ports for local clusters

A killed node has to get its port back, while dozens of test clusters choose ports at the same time. Ports are drawn below the
ephemeral range, and reserved by binding the UDP port of the same number: the kernel is the lock, and nothing is left on disk.

Wrong guess: a test could release its reservation and let the cluster take it again at once. That failed in the first run of
20 parallel tests. The likely cause is that a child which another thread has forked holds a copy of every socket until it
executes. Reservations are now handed over instead, and the TCP probe binds without listening.

## Delta size on the dashboard

| Option | Cost | Outcome |
|---|---|---|
| Sites report a norm in the manifest | none | Rejected: the site that matters is the one that cannot be trusted. |
| Read the chunks on request | a round's whole volume, 400 GB in production | Rejected. |
| Root mean square on arrival | one more pass over every chunk on three replicas; not measured | Rejected: replicas' sums cannot be combined without a record for each chunk. |
| Largest magnitude on arrival | one map update a chunk; validation already computes it | Chosen. A maximum combines across replicas and retries, and it is the quantity that `max_abs_delta` limits. |

It lives in memory, so a restart of all replicas of a stripe forgets it. With 400 simulated sites the largest deltas were all
near 1.8e-3, and a site with 30 times the usual deltas was the only outlier. Real sites will differ more; the factor of 5 is a
guess that no real federation has checked.

The page keeps the token in session storage and sends it as a header, like every other client. A cookie would have needed a
second way to authenticate and a defence against cross-site requests. A token in the link's fragment was built for the demo and
removed, because browsers keep it in their history.

## What has been run

All of this ran on one physical machine, with Debian 12.

| What | How |
|---|---|
| The operator guide's commands of release 0.1.0, `deploy/moefed.service`, `deploy/nginx.conf`, `deploy/prometheus.yml` | The package, on six nodes and a workstation, each with its own systemd, root file system and network namespace. |
| `deploy/Containerfile` | Built with buildah, and run as one node of that cluster with chroot isolation. Local Debian images stood in for its two base images. It has not been run with Docker, and no volume has been kept across containers. |
| A rolling upgrade | With the package, between two builds of 0.1.0. From 0.1.0 to this release, by the [upgrade test](../docs/upgrading.md). |
| The package, and `cargo install` from a local git URL | Each ran `moefed demo` outside the checkout. |
