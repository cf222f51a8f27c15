//! openraft's storage conformance suite, on the real stores and a simulated disk.
//!
//! The suite requires node ids of 64 bits. [`Adapter`] converts each argument and result through its encoding, which does
//! not depend on an integer's width.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use moefed_platform::simulation::{Simulation, run_simulation};
use moefed_record::{decode_exact, encode_message};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::{LogState, RaftLogReader, RaftSnapshotBuilder, StorageError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{LogStore, StateStore, Storage};
use crate::raft_types::{EncodedCommand, Peer, Snapshot, Types};
use crate::runtime::PlatformRuntime;
use crate::{ConsensusConfig, Member, StateMachine, Tuning};

openraft::declare_raft_types!(
    SuiteTypes: D = EncodedCommand, R = Bytes, NodeId = u64, Node = Peer, AsyncRuntime = PlatformRuntime,
);

/// The suite applies only blank and membership entries.
#[derive(Clone, Default, Serialize, Deserialize)]
struct EmptyMachine;

impl StateMachine for EmptyMachine {
    type Command = ();
    type Response = ();

    fn apply(&mut self, _: u64, (): (), _: &mut Vec<(String, Vec<u8>)>) {}

    fn list_members(&self) -> Vec<Member> {
        Vec::new()
    }
}

struct Adapter<T>(T);

fn convert_value<T: Serialize + DeserializeOwned>(value: impl Serialize) -> T {
    decode_exact(&encode_message(&value)).unwrap()
}

fn convert_snapshot(snapshot: Snapshot) -> SnapshotOf<SuiteTypes, Bytes> {
    SnapshotOf::<SuiteTypes, Bytes> { meta: convert_value(snapshot.meta), snapshot: snapshot.snapshot }
}

impl RaftLogReader<SuiteTypes> for Adapter<LogStore> {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<SuiteTypes>>> {
        self.0.try_get_log_entries(range).await.map(convert_value)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<SuiteTypes>>> {
        self.0.limited_get_log_entries(start, end).await.map(convert_value)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<SuiteTypes>>> {
        self.0.read_vote().await.map(convert_value)
    }
}

impl RaftLogStorage<SuiteTypes> for Adapter<LogStore> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<SuiteTypes>> {
        let LogState { last_purged_log_id, last_log_id } = self.0.get_log_state().await?;
        Ok(LogState { last_purged_log_id: convert_value(last_purged_log_id), last_log_id: convert_value(last_log_id) })
    }

    async fn get_log_reader(&mut self) -> Self {
        Self(self.0.get_log_reader().await)
    }

    async fn save_vote(&mut self, vote: &VoteOf<SuiteTypes>) -> io::Result<()> {
        self.0.save_vote(&convert_value(vote)).await
    }

    async fn save_committed(&mut self, committed: Option<LogIdOf<SuiteTypes>>) -> io::Result<()> {
        self.0.save_committed(convert_value(committed)).await
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogIdOf<SuiteTypes>>> {
        self.0.read_committed().await.map(convert_value)
    }

    async fn append<I: IntoIterator<Item = EntryOf<SuiteTypes>> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<SuiteTypes>,
    ) -> io::Result<()> {
        let entries = Vec::from_iter(entries.into_iter().map(convert_value));
        callback.io_completed(self.0.blocking_append(entries).await.map_err(io::Error::other));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<SuiteTypes>>) -> io::Result<()> {
        self.0.truncate_after(convert_value(last_log_id)).await
    }

    async fn purge(&mut self, log_id: LogIdOf<SuiteTypes>) -> io::Result<()> {
        self.0.purge(convert_value(log_id)).await
    }
}

impl<B: RaftSnapshotBuilder<Types, SnapshotData = Bytes>> RaftSnapshotBuilder<SuiteTypes> for Adapter<B> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<SuiteTypes, Bytes>> {
        self.0.build_snapshot().await.map(convert_snapshot)
    }
}

impl<M: RaftStateMachine<Types, SnapshotData = Bytes>> RaftStateMachine<SuiteTypes> for Adapter<M> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Adapter<M::SnapshotBuilder>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<SuiteTypes>>, StoredMembershipOf<SuiteTypes>)> {
        self.0.applied_state().await.map(convert_value)
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<SuiteTypes>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.map_ok(|(entry, _)| Ok((convert_value(entry), None))).try_collect().await?;
        self.0.apply(stream::iter(entries)).await
    }

    async fn get_snapshot_builder(&mut self) -> Self::SnapshotBuilder {
        Adapter(self.0.get_snapshot_builder().await)
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<SuiteTypes>, encoded: Bytes) -> io::Result<()> {
        self.0.install_snapshot(&convert_value(meta), encoded).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<SuiteTypes, Bytes>>> {
        Ok(self.0.get_current_snapshot().await?.map(convert_snapshot))
    }
}

type AdaptedStateStore = Adapter<StateStore<EmptyMachine>>;

impl StoreBuilder<SuiteTypes, Adapter<LogStore>, AdaptedStateStore> for Simulation {
    async fn build(&self) -> Result<((), Adapter<LogStore>, AdaptedStateStore), StorageError<SuiteTypes>> {
        let config = ConsensusConfig {
            node_id: 0,
            cluster_id: "test".into(),
            peer_address: "node-0:1".into(),
            seed_addresses: Vec::new(),
            directory: "/ledger".into(),
            assume_no_disk_rollback: false,
            tuning: Tuning::default(),
        };
        let storage = Storage::open(&config, self.create_disk(), false).await.unwrap();
        Ok(((), Adapter(storage.log), Adapter(storage.state)))
    }
}

#[test]
fn stores_pass_the_conformance_suite_of_openraft() {
    run_simulation(1, async |simulation| Suite::test_all(simulation).await.unwrap());
}
