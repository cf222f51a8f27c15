//! A site's network link: rate limits, a round-trip time and byte counters, shared by all its sockets.
//!
//! Each direction is one FIFO queue. A packet departs when all earlier packets and the packet itself have been
//! serialized at the link's rate, and is delivered half a round trip later. An idle link earns no credit, so the bytes
//! delivered never exceed the rate. Departure times are computed, not slept, so a late timer costs no throughput.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::socket::{ByteCounters, ByteStream, Socket};

/// A packet enters the queue when the queue is shorter than this. Sockets wait for that in FIFO order, so they share
/// the rate equally. A process that is not scheduled for less than this time keeps its link busy.
const QUEUE_DURATION: Duration = Duration::from_millis(50);
/// Serialization time of a full packet. A saturated direction sets two timers per packet.
const PACKET_DURATION: Duration = Duration::from_millis(10);
const MIN_PACKET_BYTES: usize = 1500;
const MAX_PACKET_BYTES: usize = 96 << 10;
/// Bounds the packets of a socket on a link that has a delay but no rate limit.
const MAX_IN_FLIGHT_PACKET_COUNT: usize = 1024;
/// Keeps the kernel from accepting megabytes that the shaped downlink has not carried yet.
const RECEIVE_BUFFER_BYTES: usize = 256 << 10;

/// Rates are positive, in units of 10^6 bits a second; `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkShape {
    pub uplink_mbps: Option<f64>,
    pub downlink_mbps: Option<f64>,
    pub round_trip: Duration,
}

#[derive(Debug)]
pub struct Link {
    pub(super) shape: LinkShape,
    uplink: LinkQueue,
    downlink: LinkQueue,
    /// Added to the shape's round trip.
    extra_round_trips: BTreeMap<SocketAddr, Duration>,
    counters: Arc<ByteCounters>,
}

impl Link {
    pub fn new(shape: LinkShape) -> Arc<Link> {
        Self::with_extra_round_trips(shape, BTreeMap::new())
    }

    /// The destinations in `extra_round_trips` are that much farther than `shape` says.
    pub fn with_extra_round_trips(shape: LinkShape, extra_round_trips: BTreeMap<SocketAddr, Duration>) -> Arc<Link> {
        Arc::new(Link {
            shape,
            uplink: LinkQueue::new(shape.uplink_mbps),
            downlink: LinkQueue::new(shape.downlink_mbps),
            extra_round_trips,
            counters: Arc::default(),
        })
    }

    /// Returns the bytes written to the link's sockets, including TLS and HTTP framing.
    pub fn get_sent_bytes(&self) -> u64 {
        self.counters.sent_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes read from the link's sockets, including TLS and HTTP framing.
    pub fn get_received_bytes(&self) -> u64 {
        self.counters.received_bytes.load(Ordering::Relaxed)
    }

    /// Routes a newly connected `stream` through the link, after the round trip of its TCP handshake.
    pub async fn attach_stream(self: &Arc<Self>, stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
        if self.shape.downlink_mbps.is_some() {
            socket2::SockRef::from(&stream).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        }
        let extra_round_trip = self.extra_round_trips.get(&stream.peer_addr()?).copied().unwrap_or_default();
        let round_trip = self.shape.round_trip + extra_round_trip;
        let socket = Socket::new(stream, self.counters.clone())?;
        if (LinkShape { round_trip, ..self.shape }) == LinkShape::default() {
            return Ok(Box::new(socket));
        }
        sleep(round_trip).await;
        Ok(Box::new(self.shape_stream(socket, round_trip / 2)))
    }

    fn shape_stream(self: &Arc<Self>, remote: impl ByteStream + 'static, delay: Duration) -> impl ByteStream + 'static {
        let (application, local) = tokio::io::duplex(MAX_PACKET_BYTES);
        let link = self.clone();
        tokio::spawn(async move {
            let (local_reader, local_writer) = tokio::io::split(local);
            let (remote_reader, remote_writer) = tokio::io::split(remote);
            // When either side closes, both streams are dropped, which is how the other side learns of it.
            tokio::select! {
                biased;
                _ = link.downlink.relay_packets(remote_reader, local_writer, delay) => {}
                _ = link.uplink.relay_packets(local_reader, remote_writer, delay) => {}
            }
        });
        application
    }
}

#[derive(Debug)]
struct LinkQueue {
    bytes_per_second: f64,
    packet_bytes: usize,
    last_departure: Mutex<Instant>,
}

impl LinkQueue {
    fn new(mbps: Option<f64>) -> Self {
        // The lower bound keeps serialization times finite.
        let bytes_per_second = mbps.map_or(f64::INFINITY, |mbps| (mbps * 1e6 / 8.0).max(1.0));
        let packet_bytes = (bytes_per_second * PACKET_DURATION.as_secs_f64()) as usize;
        let packet_bytes = packet_bytes.clamp(MIN_PACKET_BYTES, MAX_PACKET_BYTES);
        Self { bytes_per_second, packet_bytes, last_departure: Mutex::new(Instant::now()) }
    }

    /// Waits for capacity in the queue, adds `byte_count` bytes to it and returns their departure time.
    async fn enqueue_packet(&self, byte_count: usize) -> Instant {
        let mut last_departure = self.last_departure.lock().await;
        let now = Instant::now();
        if *last_departure > now + QUEUE_DURATION {
            sleep_until(*last_departure - QUEUE_DURATION).await;
        }
        let serialization_time = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *last_departure = now.max(*last_departure) + serialization_time;
        *last_departure
    }

    /// Copies `source` to `destination` until `source` has ended and its last packet is delivered.
    async fn relay_packets(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        delay: Duration,
    ) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel(MAX_IN_FLIGHT_PACKET_COUNT);
        let enqueue_packets = async move {
            let mut buffer = Vec::with_capacity(self.packet_bytes);
            while let (Ok(1..), Ok(slot)) = (source.read_buf(&mut buffer).await, sender.reserve().await) {
                slot.send((self.enqueue_packet(buffer.len()).await + delay, buffer.clone()));
                buffer.clear();
            }
            Ok(())
        };
        let deliver_packets = async {
            while let Some((delivery_time, packet)) = receiver.recv().await {
                if delivery_time > Instant::now() {
                    sleep_until(delivery_time).await;
                }
                destination.write_all(&packet).await?;
            }
            Ok(())
        };
        tokio::try_join!(enqueue_packets, deliver_packets).map(drop)
    }
}

#[cfg(test)]
mod tests {
    //! These tests run on paused time, so their durations do not depend on the machine.

    use super::*;

    const SHAPE: LinkShape =
        LinkShape { uplink_mbps: Some(20.0), downlink_mbps: Some(100.0), round_trip: Duration::from_millis(300) };

    fn connect_through(link: &Arc<Link>) -> (Box<dyn ByteStream>, Box<dyn ByteStream>) {
        let (near, far) = tokio::io::duplex(1 << 20);
        (Box::new(link.shape_stream(near, SHAPE.round_trip / 2)), Box::new(far))
    }

    /// Returns the seconds until `byte_count` bytes have arrived intact.
    async fn measure_transfer(sender: &mut impl ByteStream, receiver: &mut impl ByteStream, byte_count: usize) -> f64 {
        let sent: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
        let mut received = vec![0; byte_count];
        let start = Instant::now();
        tokio::try_join!(sender.write_all(&sent), receiver.read_exact(&mut received)).unwrap();
        assert!(sent == received);
        start.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_takes_serialization_time_plus_delay_even_after_idling() {
        let (mut site, mut server) = connect_through(&Link::new(SHAPE));
        sleep(Duration::from_secs(10)).await;
        let upload_seconds = measure_transfer(&mut site, &mut server, 5_000_000).await;
        assert!((2.15..2.155).contains(&upload_seconds), "{upload_seconds}");
        let download_seconds = measure_transfer(&mut server, &mut site, 5_000_000).await;
        assert!((0.55..0.555).contains(&download_seconds), "{download_seconds}");
    }

    #[tokio::test(start_paused = true)]
    async fn sockets_share_the_rate_equally() {
        let link = Link::new(SHAPE);
        let transfers = (0..4).map(|_| async {
            let (mut site, mut server) = connect_through(&link);
            measure_transfer(&mut site, &mut server, 2_500_000).await
        });
        for seconds in futures::future::join_all(transfers).await {
            // The first socket finds the queue empty and gains its 60 ms, worth 240 ms at a quarter of the rate.
            assert!((3.85..4.16).contains(&seconds), "{seconds}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_message_waits_for_a_bounded_queue() {
        let link = Link::new(SHAPE);
        let (mut bulk_site, mut bulk_server) = connect_through(&link);
        tokio::spawn(async move { measure_transfer(&mut bulk_site, &mut bulk_server, 10_000_000).await });
        sleep(Duration::from_secs(1)).await;
        let (mut site, mut server) = connect_through(&link);
        let seconds = measure_transfer(&mut site, &mut server, 100).await;
        assert!((0.2..0.23).contains(&seconds), "{seconds}");
    }

    #[tokio::test(start_paused = true)]
    async fn data_sent_before_a_close_is_delivered() {
        let (mut site, mut server) = connect_through(&Link::new(SHAPE));
        server.write_all(b"reply").await.unwrap();
        drop(server);
        let mut received = Vec::new();
        site.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"reply");
    }
}
