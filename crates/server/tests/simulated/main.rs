//! Real nodes on simulated disks, a simulated network and a simulated clock.

#![recursion_limit = "256"]

mod access;
mod backup;
mod backup_faults;
mod bad_input;
mod buffer_memory;
mod chunk_lists;
mod close_delay;
mod damaged_stores;
mod data_path;
mod disk_placement;
mod disk_reservations;
mod distance;
mod early_chunks;
mod evaluations;
mod expert_advice;
mod faults;
mod fencing;
mod full_disks;
mod fuzz;
mod history;
mod holds;
mod idle_sites;
mod links;
mod log_index;
mod membership;
mod monitoring;
mod old_backups;
mod outliers;
mod overload;
mod packages;
mod receipts;
mod releases;
mod requests;
mod rounds;
mod site_states;
mod slow_links;
mod studies;
mod substitutes;
mod voters;
