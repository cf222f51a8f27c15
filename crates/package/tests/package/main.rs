mod approvals;
mod contents;
mod failure_logs;
mod fixtures;
mod review;
mod untrusted_archives;
