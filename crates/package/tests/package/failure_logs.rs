use std::sync::Arc;

use moefed_package::FailureLogs;
use moefed_platform::OsFileSystem;
use moefed_protocol::Hash;
use moefed_protocol::site_state::{AgentReport, AgentState, LogSource, LogText, SiteState};

use crate::fixtures::build_kit;

#[test]
fn output_of_a_run_on_patients_leaves_only_after_its_own_release() {
    let directory = tempfile::tempdir().unwrap();
    let logs = FailureLogs::new(&build_kit(directory.path(), ""), Arc::new(OsFileSystem));
    let hash = Hash::compute(b"package");
    let build_report = |hash, state| logs.build_report(Some(hash), &state).unwrap();
    logs.record_failure(hash, b"first patient").unwrap();
    let expected = AgentReport { state: SiteState::Failed, package_hash: Some(hash), log: None };
    assert_eq!(build_report(hash, AgentState::Failed), expected);

    logs.release_log(&logs.read_last_failure().unwrap().unwrap()).unwrap();
    logs.record_failure(hash, b"second patient").unwrap();
    let log = build_report(hash, AgentState::Failed).log.unwrap();
    assert_eq!((log.source, log.text.as_str()), (LogSource::Released, "first patient"));
    assert_eq!(build_report(Hash::default(), AgentState::Failed).log, None);
    assert_eq!(build_report(hash, AgentState::Ready).log, None);

    let log = build_report(hash, AgentState::SyntheticRunFailed(LogText::from_output(b"Traceback"))).log.unwrap();
    assert_eq!((log.source, log.text.as_str()), (LogSource::SyntheticRun, "Traceback"));
}
