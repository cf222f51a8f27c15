//! The end of a study, and the start of the next.

use moefed_ledger::Operation;
use moefed_protocol::admin::{AdminAction, Genesis, PreviousStudy};
use moefed_protocol::backup::Restore;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::{PrivacyMode, SitePrivacy};
use moefed_protocol::{ErrorCode, RefusalReason, Verdict, Version};

use crate::harness::{Harness, assert_error, create_genesis};
use crate::restore::{create_restore, restore_cluster};

#[test]
fn finish_publishes_what_is_acknowledged_and_refuses_the_rest_until_a_resume() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    let pending = harness.begin_pending(1, 0);
    assert_eq!(harness.execute(AdminAction::FinishStudy), Ok(Some(Version(1))));
    assert_eq!(harness.ledger.get_final_version(), None);
    harness.publish_round();
    assert_eq!(harness.ledger.get_final_version(), Some(Version(1)));
    let (late, refusal) = harness.submit(2, 1);
    assert_eq!([harness.commit(&pending).unwrap().reason, refusal.reason], [Some(RefusalReason::StudyFinished); 2]);
    assert_error(harness.close_round(), ErrorCode::Conflict, "empty");
    assert_eq!(harness.execute(AdminAction::FinishStudy), Ok(Some(Version(1))));
    harness.execute(AdminAction::ResumeRounds).unwrap();
    assert_eq!((harness.ledger.get_final_version(), harness.begin(&late)), (None, Ok(Some(refusal))));
    assert!(harness.ledger.has_result_to_publish(), "the refused site may be waiting for version 2");
    assert_eq!(harness.submit(2, 1).1.status, Verdict::Accepted);
}

#[test]
fn finish_waits_for_an_unpublished_round_or_revert_and_outlasts_a_later_revert_and_a_restore() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    harness.close_round().unwrap();
    assert_eq!(harness.submit(1, 0).1.status, Verdict::Deferred);
    assert_error(harness.execute(AdminAction::FinishStudy), ErrorCode::Unavailable, "round 1 is published");
    harness.publish_round();
    harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
    assert_error(harness.execute(AdminAction::FinishStudy), ErrorCode::Unavailable, "revert");
    harness.publish_round();
    assert_eq!(harness.execute(AdminAction::FinishStudy), Ok(Some(Version(3))));
    harness.execute(AdminAction::RevertModel { version: Version(2) }).unwrap();
    assert_eq!(harness.ledger.get_final_version(), Some(Version(4)));
    let restored = restore_cluster(&harness, create_restore(&harness)).ledger;
    assert_eq!(restored.get_final_version(), Some(restored.get_latest_version()));
}

#[test]
fn next_study_keeps_the_witnessed_charges_and_has_only_its_own_versions() {
    let witnessed =
        SitePrivacy { mode: PrivacyMode::Differential, charge_count: 40, charge_id: None, max_epsilon: 5.0 };
    let previous_study = Some(PreviousStudy {
        final_version: Version(2_000_040),
        restores: [(Version(2_000_000), Version(7))].into(),
        account_states: Default::default(),
        site_privacy: [("site-0".into(), witnessed)].into(),
        ..PreviousStudy::default()
    });
    let mut harness = Harness::from_genesis(Genesis { previous_study, ..create_genesis(3, 0, 2) });
    let privacy = SitePrivacy { charge_count: 1, ..witnessed };
    let result = harness.apply(Operation::WitnessCharges { site: "site-0".into(), privacy });
    assert_error(result, ErrorCode::Conflict, "lacks charge 40");
    harness.run_rounds(20);
    assert_eq!(harness.ledger.iterate_published_versions(Version(3_000_020)).count(), 21);
    assert_eq!(harness.execute(AdminAction::RevertModel { version: Version(3_000_000) }), Ok(Some(Version(3_000_021))));
    assert_eq!(
        restore_cluster(&harness, Restore { version: Version(4_000_000), ..create_restore(&harness) })
            .ledger
            .get_first_version(),
        Version(3_000_000)
    );
}

#[test]
fn backed_up_finished_study_refuses_reports_and_new_charges_until_a_resume_or_a_revert() {
    let mut harness = Harness::new();
    harness.run_rounds(1);
    let reopening_actions = [AdminAction::ResumeRounds, AdminAction::RevertModel { version: Version(0) }];
    for (charge_count, action) in (1..).zip(reopening_actions) {
        let privacy = SitePrivacy { mode: PrivacyMode::Differential, charge_count, charge_id: None, max_epsilon: 5.0 };
        let report = MetricReport {
            version: Version(1),
            record_count: 100,
            metrics: [("loss".into(), 1.0)].into(),
            ..Default::default()
        };
        let operations = [
            Operation::WitnessCharges { site: "site-0".into(), privacy },
            Operation::ReportMetrics { site: "site-0".into(), report, sequence: None },
        ];
        harness.execute(AdminAction::FinishStudy).unwrap();
        assert!(!harness.ledger.is_ready_for_backup());
        harness.apply(Operation::SetStudyReadOnly).unwrap();
        for operation in operations.clone() {
            assert_error(harness.apply(operation), ErrorCode::Released, "backed up");
        }
        harness.execute(action).unwrap();
        operations.into_iter().for_each(|operation| drop(harness.apply(operation).unwrap()));
    }
}
