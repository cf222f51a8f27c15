//! The gate on operations, and the migration of the state.

use moefed_ledger::{Command, Ledger, Operation};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{Encoding, ErrorCode, FeatureLevel, Hash, RequiredLevel, Settings, SubmissionId, Verdict};
use moefed_record::{decode_exact, encode_message};

use crate::harness::{Harness, assert_error, create_genesis};

#[test]
fn operation_of_level_2_is_refused_until_the_level_rises_and_the_level_never_falls() {
    let (mut harness, settings) = (Harness::with_feature_level(FeatureLevel::V1), create_genesis(5, 0, 2).settings);
    let pending = harness.begin_pending(0, 0);
    let id = SubmissionId(Hash::compute(b"the proposer's id"));
    let registration = Operation::RegisterSubmission {
        id,
        manifest: harness.create_manifest(1, 0).summarize(FeatureLevel::V1).into(),
    };
    assert_error(harness.apply(registration.clone()), ErrorCode::Conflict, "needs feature level 2");
    let update = harness.execute(AdminAction::UpdateSettings { settings: settings.restrict_to(FeatureLevel::V2) });
    assert_error(update, ErrorCode::Conflict, "needs feature level 2");

    let settings = moefed_protocol::Settings { outlier_rms_factor: Some(300.0), ..settings };
    for feature_level in [FeatureLevel::V2, FeatureLevel::V1] {
        harness.apply(Operation::RaiseFeatureLevel { feature_level }).unwrap();
        assert_eq!(harness.ledger.get_feature_level(), FeatureLevel::V2);
        assert_eq!(harness.ledger.get_settings(), &settings.restrict_to(FeatureLevel::V2));
    }
    harness.apply(registration).unwrap();
    assert!(harness.ledger.get_submission(&id).is_some());
    assert_eq!(harness.commit(&pending).unwrap().status, Verdict::Accepted);
}

#[test]
fn state_or_entry_of_a_later_level_is_refused_with_both_levels() {
    let replace_level = |mut encoded: Vec<u8>| {
        let offset = encoded.windows(13).position(|window| window == b"feature_level").unwrap();
        encoded[offset + 13] = 99;
        encoded
    };
    let command = Command { time_ms: 0, operation: Operation::RaiseFeatureLevel { feature_level: FeatureLevel::V2 } };
    for error in [
        decode_exact::<Ledger>(&replace_level(encode_message(&Harness::new().ledger))).unwrap_err(),
        decode_exact::<Command>(&replace_level(encode_message(&command))).unwrap_err(),
    ] {
        assert!(error.to_string().contains("feature level 99, but this release supports 1 to"), "{error}");
    }
}

#[test]
fn cluster_of_each_released_level_rises_to_the_latest_with_a_pending_submission() {
    for feature_level in [FeatureLevel::V1, FeatureLevel::V2, FeatureLevel::V3] {
        let mut harness = Harness::with_feature_level(feature_level);
        harness.run_rounds(3);
        let pending = harness.begin_pending(0, 3);
        harness.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::LATEST }).unwrap();
        assert_eq!(harness.commit(&pending).unwrap().status, Verdict::Accepted);
        harness.run_rounds(1);
        let round_levels = [3, 4].map(|round| harness.read_round_record(round).feature_level);
        // Release 0.3.0 refuses a record above level 3.
        assert_eq!(round_levels, [feature_level, FeatureLevel::V3]);
    }
}

#[test]
fn rise_from_level_3_keeps_an_outlier_factor_that_equals_the_default_of_level_2() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    harness.update_settings(|settings| settings.outlier_rms_factor = Some(300.0));
    harness.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::V4 }).unwrap();
    assert_eq!(harness.ledger.get_settings().outlier_rms_factor, Some(300.0));
}

#[test]
fn field_of_an_embedded_type_is_refused_below_its_level() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V1);
    let mut manifest = harness.create_manifest(0, 0);
    std::sync::Arc::make_mut(&mut manifest).encoding = Some(Encoding::Raw);
    assert_error(harness.apply(Operation::BeginSubmission(manifest)), ErrorCode::Conflict, "needs feature level 2");
}

#[test]
fn settings_that_are_restricted_to_a_level_require_no_higher_level() {
    for level in [FeatureLevel::V1, FeatureLevel::V2] {
        assert_eq!(Settings::default().restrict_to(level).get_required_level(), level);
    }
}
