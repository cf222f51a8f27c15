# Invitation codes

A model wrote and tested this.

## The problem

In 0.3.1 (565a8f95) the operator creates every token and sends it, so 400 secrets without an expiry stay in mailboxes, and a copy works unnoticed.

## Where an invitation lives

| Option | Result |
|---|---|
| A table of invitations | Not built. Revocation, rotation, backups, the operator's record and their merge would each need a second case |
| A new account state with an expiry | Not built. The command line of 0.3.1 cannot parse an unknown state |
| **The account's `token_hash` is the invitation's id, which includes its expiry** | Chosen. Enrolment is a rotation, so a used code joins the revoked hashes, and no backup or inventory format changes |

The ledger adds one record for each enrolled site, to tell a retry from a second use. A code causes at most two effects, its use and its first reuse.

The revoked hashes do not suffice for a restore: a site can enrol after the backup without the operator's directory ever seeing it. A new ledger therefore
expires every open invitation. It does not revoke them, so that repeating `invite` with the whole list renews these and still skips revoked sites.
A site whose enrolment was lost in that way needs a new code.

## Trust in the cluster

The plan was a fingerprint of the CA. The site would then have to fetch the certificate over a connection that it cannot verify, from nodes that do not have it
and through proxies that present another. The code has the certificate instead: 888 characters with three addresses. A checksum catches a truncated copy.

## Retries

The site stores its token before it sends the hash. The token begins with 8 bytes of the invitation's id, followed by 256 random bits, so that a repetition after
success recognizes the token in the kit and raises no alarm.

`cluster provision` issues no codes: they would begin to expire before the cluster exists, and leaving out `sites_file` has the same effect.

## Times

A development build on three local nodes, at a load of about 60 on 32 cores, one run each: 400 new codes take 1.1 s and printing them again 0.07 s. Renewing 400 takes
20 s, because each is a rotation that first copies the accounts. That is rare, so it stays.
