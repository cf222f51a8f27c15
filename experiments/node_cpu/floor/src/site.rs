//! A site's round: it downloads and checks the stripes that it uses, then uploads its chunks in random order.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytemuck::cast_slice;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::client::{Client, Progress};
use crate::frame::{Header, Kind};
use crate::traffic::{Chunk, Traffic};
use crate::workload::{NODE_COUNT, list_replicas};

/// The product's window at 20 Mbps: 0.73 s of chunks of 165 kB.
const MAX_UNACKNOWLEDGED_CHUNK_COUNT: usize = 11;

pub struct Site<'a> {
    index: usize,
    client: Client,
    traffic: &'a Traffic,
    /// For each stripe that the site holds, the number of changes that its copy includes.
    held_change_counts: HashMap<u32, usize>,
}

impl<'a> Site<'a> {
    pub fn new(index: usize, client: Client, traffic: &'a Traffic) -> Self {
        Self { index, client, traffic, held_change_counts: HashMap::new() }
    }

    /// Returns, for each chunk, the time from sending its last byte to receiving its acknowledgement.
    pub fn run_round(&mut self, round: usize) -> Result<Vec<Duration>> {
        let mut chunks: Vec<(u32, &Chunk)> = (0..)
            .zip(&self.traffic.stripes)
            .flat_map(|(stripe, history)| history.chunks[round].iter().map(move |chunk| (stripe, chunk)))
            .filter(|(_, chunk)| chunk.site == self.index)
            .collect();
        self.download_stripes(round, chunks.iter().map(|(stripe, _)| *stripe))?;
        chunks.shuffle(&mut SmallRng::seed_from_u64((round << 32 | self.index) as u64));
        self.upload_chunks(round, chunks.into())
    }

    fn download_stripes(&mut self, round: usize, stripes: impl Iterator<Item = u32>) -> Result<()> {
        let mut pending_count = 0;
        for stripe in stripes {
            let change_count = self.traffic.stripes[stripe as usize].count_changes(round);
            let missed_count = self.held_change_counts.insert(stripe, change_count).map(|held| change_count - held);
            if missed_count != Some(0) {
                let argument = (missed_count == Some(1)).into();
                let request = Header { kind: Kind::DOWNLOAD, stripe, argument, ..Header::default() };
                self.client.connections[list_replicas(stripe)[0]].queue_frame(request, &[])?;
                pending_count += 1;
            }
        }
        let mut weights = Vec::new();
        while pending_count > 0 {
            self.client.advance_link(|progress| {
                let Progress::Received { header, payload, .. } = progress else { return Ok(()) };
                let history = &self.traffic.stripes[header.stripe as usize];
                let change_count = history.count_changes(round);
                let held = (header.argument == 1).then(|| history.get_weights(change_count - 1));
                let expected: &[u32] = cast_slice(history.get_weights(change_count));
                weights.resize(expected.len(), 0.0);
                moefed_codec::decode_weights(payload, held, &mut weights)?;
                let is_equal = cast_slice::<f32, u32>(&weights) == expected;
                ensure!(is_equal, "stripe {} of version {round} differs from its recomputation", header.stripe);
                pending_count -= 1;
                Ok(())
            })?;
        }
        Ok(())
    }

    fn upload_chunks(&mut self, round: usize, mut chunks: VecDeque<(u32, &Chunk)>) -> Result<Vec<Duration>> {
        let (chunk_count, round, site) = (chunks.len(), round as u32, self.index as u32);
        // For each node, the chunks within the window that are not yet sent. The first may be in transmission.
        let mut queues: [VecDeque<(u32, &Chunk)>; NODE_COUNT] = Default::default();
        let (mut send_times, mut latencies) = (HashMap::new(), Vec::new());
        while latencies.len() < chunk_count {
            let free_count = MAX_UNACKNOWLEDGED_CHUNK_COUNT + latencies.len() + chunks.len() - chunk_count;
            for (stripe, chunk) in chunks.drain(..free_count.min(chunks.len())) {
                queues[list_replicas(stripe)[0]].push_back((stripe, chunk));
            }
            for (connection, queue) in self.client.connections.iter_mut().zip(&queues) {
                if let Some(&(stripe, chunk)) = queue.front().filter(|_| !connection.has_output()) {
                    let header =
                        Header { kind: Kind::UPLOAD, round, site, stripe, hash: chunk.hash, ..Header::default() };
                    connection.queue_frame(header, &chunk.encoded)?;
                }
            }
            self.client.advance_link(|progress| {
                match progress {
                    Progress::Sent { node } => {
                        let (stripe, _) = queues[node].pop_front().context("no chunk was in transmission")?;
                        send_times.insert(stripe, Instant::now());
                    }
                    Progress::Received { header, .. } => {
                        let send_time = send_times.remove(&header.stripe);
                        latencies.push(send_time.with_context(|| format!("unexpected {header:?}"))?.elapsed());
                    }
                }
                Ok(())
            })?;
        }
        Ok(latencies)
    }
}
