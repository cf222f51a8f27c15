# The model's configuration and tokenizer

## Problem

A site that routed to one expert was merged with sites that routed to two: the tensors are the same, and the cluster knew nothing
else. An export needed the import's directory, which a backup did not hold.

## Where the files are kept

These options were weighed on paper; only the last was built.

| Option | Result |
|---|---|
| In the layout | A tokenizer of 10 to 30 MB would be in every ledger snapshot and every site's first request |
| As frozen byte tensors | No new mechanism, but every site would download them, and sites of 0.1.0 would see unknown tensors |
| As archive records of 256 KiB, with their hashes in the layout | Replication, repair, backup and restore already handle records, and a restored cluster already waits for missing ones before it opens |

Only `config.json` is also in the layout. Files are chosen by name, and only beside a `config.json` with a `model_type`, because a
checkpoint may lie in a directory with patients' data or another program's credentials.

## What is compared

A list of keys that matter would miss each new family's, so every key is compared except those known to be a site's choice. The
cluster's values first pass through the site's own configuration class, which converts the keys of earlier transformers releases.

The check was run on the default configurations of 85 transformers classes that mention experts. Four failed at first:
`save_pretrained` writes an infinity as `{"__float__": "Infinity"}`, which `from_dict` does not decode. The layout now decodes it.
