//! History files of several machines combine, and damage to them is reported.

use std::fs;
use std::path::{Path, PathBuf};

use moefed_simulator::history::{Event, History, HistoryWriter};

use crate::recorded_run::{create_workload, record_correct_run};

/// Returns the paths of the observer's history and of the sites'.
fn write_histories(directory: &Path, site_cluster_id: &str) -> [PathBuf; 2] {
    let paths = ["observer.jsonl", "sites.jsonl"].map(|name| directory.join(name));
    let observer = HistoryWriter::create(&paths[0], "cluster", &create_workload()).unwrap();
    let sites = HistoryWriter::create(&paths[1], site_cluster_id, &create_workload()).unwrap();
    for event in record_correct_run() {
        let writer = if matches!(event, Event::Site(..)) { &sites } else { &observer };
        writer.append(&event).unwrap();
    }
    paths
}

fn describe_load_error(paths: &[&PathBuf]) -> String {
    format!("{:#}", History::load(paths).unwrap_err())
}

#[test]
fn histories_combine_in_any_order_and_an_unterminated_line_is_ignored() {
    let directory = tempfile::tempdir().unwrap();
    let [observer, sites] = write_histories(directory.path(), "cluster");
    fs::write(&sites, fs::read_to_string(&sites).unwrap() + "{\"checksum\":\"12").unwrap();
    let history = History::load(&[sites, observer]).unwrap();
    assert_eq!(history.submissions.values().filter(|submission| submission.find_decision().is_some()).count(), 4);
    assert_eq!(history.publications.len(), 2);
}

#[test]
fn missing_repeated_foreign_and_edited_histories_are_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let [observer, sites] = write_histories(directory.path(), "cluster");
    assert!(describe_load_error(&[&sites]).contains("include the observer's"));
    assert!(describe_load_error(&[&observer, &sites, &sites]).contains("site 0 appears in more than one history"));
    fs::write(&sites, fs::read_to_string(&sites).unwrap().replace("accepted", "deferred")).unwrap();
    assert!(describe_load_error(&[&observer, &sites]).contains("line 4: the checksum does not match"));
    write_histories(directory.path(), "another");
    assert!(describe_load_error(&[&observer, &sites]).contains("another cluster or workload"));
}

#[test]
fn mutated_history_is_refused_or_loads_the_same_receipts() {
    let directory = tempfile::tempdir().unwrap();
    let paths = write_histories(directory.path(), "cluster");
    let (contents, expected) = (fs::read(&paths[1]).unwrap(), History::load(&paths).unwrap());
    moefed_fuzzing::run_mutants(1000, |mutator| {
        fs::write(&paths[1], mutator.mutate_bytes(&contents)).unwrap();
        let Ok(history) = History::load(&paths) else { return false };
        // A history that was cut off lacks its later events.
        for (key, submission) in &history.submissions {
            if let Some(decision) = submission.find_decision() {
                assert_eq!(decision.receipt, expected.submissions[key].find_decision().unwrap().receipt);
            }
        }
        true
    });
}
