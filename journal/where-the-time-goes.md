# Where a round's time goes at the full size

## The question for separate machines

What does a round in the default privacy mode cost 400 sites with 256 experts of 40 MB in three regions, and which part is
the link, the cluster, the site or waiting? One machine cannot tell: the sites hold 4 TB of weights and download 5 GB a
second. A machine has 32 GiB of disk, so two sites share one, and the nodes' two rounds of chunks need 18.
