# A dashboard that is never wrong about the past or the present

## Problem

A trial in a browser found the page green, with "5 / 5" nodes, while its node was dead. Earlier rounds showed the current state of
each account, a refusal appeared under its base version instead of its round, and an abandoned upload stayed "uploading". The
refresh replaced every element, which dropped 4 of 50 clicks.

## Decisions

**Earlier rounds.** A receipt has no time, and a refusal's has no round, so no query could place it. From feature level 2 on, the
round's record keeps each site's last 8 refusals with their times, and the state of each site without a contribution at the close.
Two options were rejected without being built. Replaying the action log gives the account states, but reads every action and does
not place refusals. A separate archive record would need its own handling in backups and restores. The cost of the choice is one
name for each absent site and round. A round at level 1 shows only its contributors, and says so.

**Abandoned uploads.** The ledger knows that a submission is pending, not whether it progresses. The age of the begin would
misreport a slow link, where an upload may take most of a round. Each node therefore remembers when a site last sent it a manifest
or a chunk, and returns the sites of the last 60 s in its probe. This is volatile: if the only node that a site used dies, the site
appears stalled until its next chunk reaches another.

**Stale data.** The page only reacted to a failed request, and a hung node fails one after its timeout, then 15 s. Now each source
is polled every 1.5 s, and is stale after an error or 4 s without a response. A short request timeout was rejected, because a slow
response would then never be shown.

**Refresh.** The page is reconciled in place, by id. A node with the focus or a text selection is never moved; its siblings are.

## Measurements

Headless Chromium, five local nodes of an unoptimized build, 400 synthetic sites and 256 experts, on 32 cores at a load above 100.

| Case | Result |
|---|---|
| Serving node stopped with SIGSTOP, until the page says so | 4.1, 2.7 and 4.2 s |
| Serving node killed | 0.4 s |
| Another node stopped for 10 s | Never marked as stale |
| Clicks lost, each held for 150 ms | 0 of 50 |
| Tab presses to the site filter | 5; 320 before |
| One rendering of the page, without layout | 49 to 68 ms |
