//! The feature level of every field and variant that a ledger command can contain.
//!
//! No pattern here has `..`, and every field's type needs a declaration of its own. So a new field, variant or embedded
//! type does not compile until its level is declared, and no node proposes a value that an older node could not decode.
//! The lists of released levels never change.

use std::collections::{BTreeMap, BTreeSet};

use crate::admin::{
    Account, AccountSpec, AccountState, ActionRecord, ActionRequest, AdminAction, Genesis, PreviousStudy, Role,
};
use crate::backup::{Backup, Restore};
use crate::evaluation::{BestVersion, MetricReport};
use crate::fit::FitReport;
use crate::instructions::{Reservation, ReservationMode};
use crate::layout::{LayoutSpec, Striping};
use crate::magnitude::{SiteSize, SiteSizes, SubmissionSize, UsualSize};
use crate::manifest_summary::{ChunkRun, ChunkTotals};
use crate::model_files::ModelFiles;
use crate::package::{PackageCatalog, PackageSignature, PublishedPackage, ReviewerKey};
use crate::placement::ReplicaMove;
use crate::privacy::{DeclaredNoise, NoisySum, PrivacyDeclaration, PrivacyMode, SitePrivacy};
use crate::schedule::MaxCloseDelay;
use crate::statistics::{Statistic, StatisticDefinition};
use crate::study::{NewStudy, StudyMembers, StudySource};
use crate::*;

pub trait RequiredLevel {
    /// Returns the lowest feature level that has this value's type, its variant, and every field that is set in it.
    fn get_required_level(&self) -> FeatureLevel;
}

/// Evaluates to the maximum of a level and the required levels of some values.
#[macro_export]
macro_rules! combine_levels {
    ($level:ident $(, $value:expr)* $(,)?) => {
        $crate::FeatureLevel::$level$(.max($value.get_required_level()))*
    };
}

/// Lists a struct's fields by the level that added them. The first level is that of the struct itself, and a field of a
/// later level requires that level unless it has its default value.
macro_rules! declare_field_levels {
    ($name:ty { $first_level:ident: [$($field:ident),* $(,)?] $(, $level:ident: [$($later_field:ident),* $(,)?])* $(,)? }) => {
        impl RequiredLevel for $name {
            fn get_required_level(&self) -> FeatureLevel {
                // A compile error in this pattern means that the declaration lacks a field.
                let Self { $($field,)* $($($later_field,)*)* } = self;
                combine_levels!($first_level $(, $field)*)
                    $($(.max(get_field_level($later_field, FeatureLevel::$level)))*)*
            }
        }
    };
}

/// Lists an enum's variants, each with all of its fields, by the level that added them.
macro_rules! declare_variant_levels {
    ($name:ty { $($level:ident: [$($variant:ident $({ $($field:ident),* })?),* $(,)?]),* $(,)? }) => {
        impl RequiredLevel for $name {
            fn get_required_level(&self) -> FeatureLevel {
                match self {
                    $($(Self::$variant $({ $($field),* })? => combine_levels!($level $($(, $field)*)?),)*)*
                }
            }
        }
    };
}

/// Lists types that have no fields to add to.
macro_rules! declare_scalars {
    ($($name:ty),*) => {
        $(impl RequiredLevel for $name {
            fn get_required_level(&self) -> FeatureLevel {
                FeatureLevel::V1
            }
        })*
    };
}

declare_scalars!(bool, u8, u32, u64, f32, f64, [[f64; 2]; 2], String, std::time::Duration);
declare_scalars!(ExpertIndex, Hash, NodeId, StripeIndex, SubmissionId, TensorSet, TimelineId, TokenCounts, Version);

declare_field_levels!(Manifest {
    V1: [cluster_id, site, base_version, tokens, chunks, nonce],
    V2: [encoding],
    V3: [unused_tensors, privacy],
    V5: [training_config_hash, package_hash],
});

declare_field_levels!(ManifestSummary {
    V1: [cluster_id, site, base_version, tokens, chunks, nonce],
    V2: [encoding],
    V3: [unused_tensors, privacy],
    V5: [training_config_hash, package_hash, chunk_totals],
});

declare_field_levels!(ChunkTotals { V5: [encoded_bytes, runs] });

declare_field_levels!(ChunkRun { V5: [start, end, max_length] });

declare_field_levels!(PrivacyDeclaration { V3: [mode, noise] });

declare_variant_levels!(PrivacyMode { V3: [Differential, Consortium, Public] });

declare_field_levels!(DeclaredNoise {
    V3: [gradient_deviation, delta_deviation, max_epsilon, remaining_steps],
    V5: [statistics],
});

declare_field_levels!(NoisySum { V5: [values, deviation] });

declare_field_levels!(SitePrivacy { V3: [mode, charge_count, charge_id, max_epsilon] });

declare_field_levels!(ChunkInfo { V1: [stripe, hash, length] });

declare_variant_levels!(Encoding { V1: [Lossless, Raw, Bf16, Int8], V2: [Quantized] });

declare_field_levels!(Magnitude { V2: [largest_delta, rms, group_rms] });

declare_variant_levels!(OutlierMeasure { V4: [TokenCount, Rms, GroupRms] });

declare_field_levels!(Outlier { V4: [measure, value, reference, factor] });

declare_field_levels!(SiteSizes { V3: [sites, references], V4: [reference_rates, initial_rates] });

declare_field_levels!(SiteSize { V3: [latest, is_acknowledged, age, has_earlier_round, usual], V4: [learning_rate] });

declare_field_levels!(SubmissionSize { V3: [token_count, rms, group_rms, noise_deviation] });

declare_field_levels!(UsualSize { V3: [share, scale] });

declare_field_levels!(MetricReport { V2: [version, record_count, metrics], V5: [deviations, statistics] });

declare_field_levels!(Statistic { V5: [definition, sums, deviation] });

declare_variant_levels!(StatisticDefinition {
    V5: [Count, Mean { low, high }, Histogram { edges }, Categories { names }, Scores { edges, threshold }],
});

declare_field_levels!(BestVersion { V2: [version, metric, mean, site_count] });

declare_field_levels!(Settings {
    V1: [round_duration, policy, max_staleness, retained_rounds, max_token_count, max_abs_delta, replace_node_after],
    V2: [version_history, outlier_count_factor, outlier_rms_factor, best_metric, training_config, reservations],
    V3: [max_close_delay],
    V5: [reservation_mode, automatic_reservations],
});

declare_field_levels!(MergePolicy { V1: [gate_weighting, site_token_cap] });

declare_variant_levels!(MaxCloseDelay { V3: [HalfPeriod, Fixed { duration }] });
declare_variant_levels!(GateWeighting { V1: [PerRow, Total] });

declare_field_levels!(Reservation { V2: [experts, sites] });

declare_variant_levels!(ReservationMode { V5: [Automatic, Manual, Unmasked] });

declare_field_levels!(FitReport {
    V5: [version, record_count, error_share, error_deviation, routing, routing_deviation],
});

declare_field_levels!(Genesis {
    V1: [cluster_id, layout, stripe_hashes, nodes, accounts, settings],
    V3: [previous_study],
    V5: [timeline],
});

declare_field_levels!(PreviousStudy {
    V3: [final_version, restores, account_states, site_privacy],
    V4: [former_nodes, next_first_version, earlier_first_versions],
    V5: [revoked_token_hashes, is_new_cluster],
});

declare_field_levels!(LayoutSpec { V1: [format, expert_count, striping, tensors, metadata], V2: [statistics, files] });

declare_field_levels!(Striping { V1: [max_stripe_bytes, stripe_count_multiple, min_stripe_bytes] });

declare_field_levels!(TensorInfo { V1: [name, dtype, shape, role] });

declare_variant_levels!(Dtype { V1: [F64, F32, F16, Bf16, I64, I32, I16, I8, U64, U32, U16, U8, Bool] });

declare_variant_levels!(TensorRole {
    V1: [Expert { expert }, FusedExperts { first_expert }, Router { first_expert }, Shared, Frozen, Local],
});

declare_field_levels!(ModelFiles { V2: [config, block_hashes] });

declare_field_levels!(PackageCatalog { V5: [block_hashes, stored_bytes, current, next] });

declare_field_levels!(PublishedPackage { V5: [hash, block_hashes, signatures] });

declare_field_levels!(PackageSignature { V5: [cluster_id, study, package_hash, max_epsilon, public_key, signature] });

declare_scalars!(ReviewerKey);

declare_field_levels!(NodeSpec { V1: [id, name, zone, api_address, peer_address] });

declare_field_levels!(ReplicaMove { V1: [outgoing, incoming] });

declare_field_levels!(Account { V1: [spec, state] });

declare_field_levels!(AccountSpec { V1: [name, role, token_hash] });

declare_variant_levels!(Role { V1: [Site, Operator, Auditor], V5: [StudyOperator] });

declare_variant_levels!(AccountState { V1: [Active, Suspended, Revoked] });

declare_field_levels!(ActionRequest { V1: [request_id, action], V2: [expected_settings] });

declare_field_levels!(ActionRecord { V1: [request_id, operator, time_ms, action, version] });

declare_variant_levels!(AdminAction {
    V1: [
        CloseRound { round },
        PauseRounds,
        ResumeRounds,
        UpdateSettings { settings },
        PinVersion { version },
        UnpinVersion { version },
        RevertModel { version },
        AddAccounts { accounts },
        SetAccountState { name, state },
        RotateToken { name, token_hash },
        AddNode { node },
        DrainNode { name },
        RemoveNode { name },
    ],
    V3: [FinishStudy],
    V5: [
        PublishPackage { package },
        CreateStudy { name },
        DeleteStudy { name, id },
        SetStudySites { sites },
        SetStudyOperators { operators },
        ConfirmRestore
    ],
});

declare_field_levels!(Backup {
    V1: [
        cluster_id,
        created_at_ms,
        layout,
        settings,
        accounts,
        version,
        pinned_versions,
        stripe_hashes,
        restores,
        action_count,
        archive_keys
    ],
    V2: [best_version],
    V3: [site_privacy, first_version, is_finished, site_sizes],
    V4: [
        other_best_versions,
        search_first_versions,
        merged_outliers,
        known_nodes,
        open_metrics,
        earlier_first_versions
    ],
    V5: [timeline_ids, revoked_token_hashes, study, members, named_studies, packages],
});

declare_field_levels!(Restore {
    V1: [backup, nodes, version, operator_token_hash],
    V2: [known_version, reverted_to, later_actions, former_nodes],
    V4: [damaged_records],
    V5: [timeline],
});

declare_field_levels!(NewStudy { V5: [name, members, source] });

declare_field_levels!(StudyMembers { V5: [sites, operators] });

declare_variant_levels!(StudySource { V5: [Model { layout, stripe_hashes, settings }, Backup { restore }] });

fn get_field_level<T: RequiredLevel + Default + PartialEq>(value: &T, level: FeatureLevel) -> FeatureLevel {
    if is_default(value) { FeatureLevel::V1 } else { level.max(value.get_required_level()) }
}

fn get_highest_level<'a, T: RequiredLevel + 'a>(values: impl IntoIterator<Item = &'a T>) -> FeatureLevel {
    values.into_iter().map(T::get_required_level).max().unwrap_or_default()
}

impl RequiredLevel for ModelLayout {
    fn get_required_level(&self) -> FeatureLevel {
        let is_large = self.get_stripe_count() > limits::MAX_LEVEL_4_STRIPE_COUNT;
        self.get_spec().get_required_level().max(if is_large { FeatureLevel::V5 } else { FeatureLevel::V1 })
    }
}

impl<T: RequiredLevel> RequiredLevel for Box<T> {
    fn get_required_level(&self) -> FeatureLevel {
        T::get_required_level(self)
    }
}

impl<T: RequiredLevel> RequiredLevel for Option<T> {
    fn get_required_level(&self) -> FeatureLevel {
        get_highest_level(self)
    }
}

impl<T: RequiredLevel> RequiredLevel for Vec<T> {
    fn get_required_level(&self) -> FeatureLevel {
        get_highest_level(self)
    }
}

impl<T: RequiredLevel> RequiredLevel for BTreeSet<T> {
    fn get_required_level(&self) -> FeatureLevel {
        get_highest_level(self)
    }
}

impl<K: RequiredLevel, V: RequiredLevel> RequiredLevel for BTreeMap<K, V> {
    fn get_required_level(&self) -> FeatureLevel {
        get_highest_level(self.keys()).max(get_highest_level(self.values()))
    }
}

impl<A: RequiredLevel, B: RequiredLevel> RequiredLevel for (A, B) {
    fn get_required_level(&self) -> FeatureLevel {
        combine_levels!(V1, self.0, self.1)
    }
}
