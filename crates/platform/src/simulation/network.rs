//! A simulated network of hosts. An address is `host:port`; partitions separate hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::future::{Future, pending};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{SimulatedProcess, Simulation, get_current_process, wait_for_delay};
use crate::{TransferProgress, Transport, TransportError};

/// Time after which a connection that carries nothing fails, like the keep-alive of the real transport.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(6);
/// A message of at most this size has its own connection, and passes a link's queue within [`MAX_CONTROL_DELAY`].
const MAX_CONTROL_BYTES: usize = 16 << 10;
const MAX_CONTROL_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct NetworkFaults {
    /// Limit of the random delay of each request and each reply.
    pub max_delay: Duration,
    /// Probability that a request or a reply is lost. The sender sees a failure at once or after a timeout.
    pub loss_probability: f64,
    /// Probability that a request is executed a second time, up to `max_stall` later.
    pub duplication_probability: f64,
    /// Probability that a request or a reply is delayed by up to `max_stall`.
    pub stall_probability: f64,
    pub max_stall: Duration,
}

impl Default for NetworkFaults {
    fn default() -> Self {
        Self {
            max_delay: Duration::from_millis(2),
            loss_probability: 0.0,
            duplication_probability: 0.0,
            stall_probability: 0.0,
            max_stall: Duration::from_secs(3),
        }
    }
}

type Handler = Arc<dyn Fn(Request<Bytes>) -> BoxFuture<'static, Response<Bytes>> + Send + Sync>;

#[derive(Default)]
struct Topology {
    /// The handlers are owned by tasks of their processes, so they are dropped when those end.
    listeners: BTreeMap<String, (SimulatedProcess, Weak<Handler>)>,
    /// The destination hosts that each source host cannot reach.
    blocked_routes: BTreeMap<String, BTreeSet<String>>,
    /// The hosts to which each source host cannot connect.
    blocked_connections: BTreeMap<String, BTreeSet<String>>,
    limited_links: BTreeMap<String, LimitedLink>,
    /// The fixed delay from each source host to each destination host.
    delays: BTreeMap<String, BTreeMap<String, Duration>>,
    faults: NetworkFaults,
}

#[derive(Clone, Copy, PartialEq)]
enum MessageKind {
    Request,
    Reply,
}

/// One queue for all messages to and from a host.
struct LimitedLink {
    bytes_per_second: f64,
    last_departure: Instant,
}

impl LimitedLink {
    /// Returns when the message leaves the queue.
    fn enqueue_message(&mut self, byte_count: usize) -> Instant {
        let now = Instant::now();
        if byte_count <= MAX_CONTROL_BYTES {
            return self.last_departure.min(now + MAX_CONTROL_DELAY);
        }
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.last_departure = self.last_departure.max(now) + duration;
        self.last_departure
    }
}

/// A message that meets a partition is delivered if the partition heals before the keep-alive timeout, as with TCP.
/// When a sender gives up, the handler of its request is cancelled in half of the cases and completes in the others.
#[derive(Clone)]
pub struct SimulatedNetwork(Arc<NetworkState>);

struct NetworkState {
    simulation: Simulation,
    topology: Mutex<Topology>,
    heal_signal: Notify,
}

impl SimulatedNetwork {
    pub(super) fn new(simulation: Simulation) -> Self {
        Self(Arc::new(NetworkState { simulation, topology: Mutex::default(), heal_signal: Notify::new() }))
    }

    /// Returns the transport through which the processes of `host` send.
    pub fn create_transport(&self, host: &str) -> Arc<dyn Transport> {
        Arc::new(SimulatedTransport { network: self.clone(), host: host.into() })
    }

    /// Answers the requests to `address` by running `handler` in `process`, until that ends.
    pub fn serve<F: Future<Output = Response<Bytes>> + Send + 'static>(
        &self,
        address: &str,
        process: &SimulatedProcess,
        handler: impl Fn(Request<Bytes>) -> F + Send + Sync + 'static,
    ) {
        let handler: Arc<Handler> = Arc::new(Arc::new(move |request| handler(request).boxed()));
        self.0.topology.lock().listeners.insert(address.into(), (process.clone(), Arc::downgrade(&handler)));
        process.spawn(async move {
            let _handler = handler;
            pending::<()>().await;
        });
    }

    pub fn set_faults(&self, faults: NetworkFaults) {
        self.0.topology.lock().faults = faults;
    }

    /// Adds half of `round_trip` to each message between two hosts.
    pub fn set_round_trip(&self, first_host: &str, second_host: &str, round_trip: Duration) {
        let delays = &mut self.0.topology.lock().delays;
        for (source_host, destination_host) in [(first_host, second_host), (second_host, first_host)] {
            delays.entry(source_host.into()).or_default().insert(destination_host.into(), round_trip / 2);
        }
    }

    /// Limits the body bytes that `host` sends and receives together.
    pub fn limit_link(&self, host: &str, bytes_per_second: f64) {
        let link = LimitedLink { bytes_per_second, last_departure: Instant::now() };
        self.0.topology.lock().limited_links.insert(host.into(), link);
    }

    /// Stops the requests and the replies that `source_host` sends to `destination_host`, but not the reverse.
    pub fn block_route(&self, source_host: &str, destination_host: &str) {
        self.0.topology.lock().blocked_routes.entry(source_host.into()).or_default().insert(destination_host.into());
    }

    /// Stops the requests of `source_host` to `destination_host`, but not its replies, as a stateful firewall does.
    pub fn block_connections(&self, source_host: &str, destination_host: &str) {
        let mut topology = self.0.topology.lock();
        topology.blocked_connections.entry(source_host.into()).or_default().insert(destination_host.into());
    }

    /// Stops the traffic between two hosts in both directions.
    pub fn partition_hosts(&self, first_host: &str, second_host: &str) {
        self.block_route(first_host, second_host);
        self.block_route(second_host, first_host);
    }

    pub fn heal_partitions(&self) {
        self.0.topology.lock().blocked_routes.clear();
        self.0.topology.lock().blocked_connections.clear();
        self.0.heal_signal.notify_waiters();
    }

    fn is_blocked(&self, kind: MessageKind, source_host: &str, destination_host: &str) -> bool {
        let is_listed = |blocked: &BTreeMap<String, BTreeSet<String>>| {
            blocked.get(source_host).is_some_and(|hosts| hosts.contains(destination_host))
        };
        let topology = self.0.topology.lock();
        is_listed(&topology.blocked_routes)
            || (kind == MessageKind::Request && is_listed(&topology.blocked_connections))
    }

    fn get_delay(&self, source_host: &str, destination_host: &str) -> Duration {
        let topology = self.0.topology.lock();
        topology.delays.get(source_host).and_then(|delays| delays.get(destination_host)).copied().unwrap_or_default()
    }

    /// Waits for the transit of one message. Returns false when the sender should see it fail.
    async fn carry_message(
        &self,
        kind: MessageKind,
        source_host: &str,
        destination_host: &str,
        byte_count: usize,
    ) -> bool {
        for host in [source_host, destination_host] {
            let departure =
                self.0.topology.lock().limited_links.get_mut(host).map(|link| link.enqueue_message(byte_count));
            if let Some(departure) = departure {
                sleep_until(departure).await;
            }
        }
        let (simulation, faults) = (&self.0.simulation, self.0.topology.lock().faults);
        let is_stalled = simulation.choose_bool(faults.stall_probability);
        let random_delay = simulation.choose_duration(if is_stalled { faults.max_stall } else { faults.max_delay });
        wait_for_delay(self.get_delay(source_host, destination_host) + random_delay).await;
        if simulation.choose_bool(faults.loss_probability) {
            self.wait_for_failure_detection().await;
            return false;
        }
        while self.is_blocked(kind, source_host, destination_host) {
            if timeout(KEEP_ALIVE_TIMEOUT, self.0.heal_signal.notified()).await.is_err() {
                return false;
            }
        }
        true
    }

    /// A broken connection is reset at once, or is silent until the keep-alive timeout.
    async fn wait_for_failure_detection(&self) {
        let is_silent = self.0.simulation.choose_bool(0.3);
        sleep(if is_silent { KEEP_ALIVE_TIMEOUT } else { Duration::from_millis(1) }).await;
    }

    /// Carries `request` to its listener and runs the handler. The outcome is reported through `reply`, which is
    /// dropped if the connection breaks.
    async fn deliver_request(self, source_host: Arc<str>, request: Request<Bytes>, mut reply: ReplySender) {
        let address = request.uri().authority().expect("a request has an authority").clone();
        if !self.carry_message(MessageKind::Request, &source_host, address.host(), request.body().len()).await {
            return drop(reply.send(Err(TransportError::Interrupted(format!("{address}: request lost")))));
        }
        let listener = self.0.topology.lock().listeners.get(address.as_str()).cloned();
        let Some((process, handler)) = listener
            .filter(|(process, _)| process.is_alive())
            .and_then(|(process, handler)| Some((process, Handler::clone(&*handler.upgrade()?))))
        else {
            sleep(Duration::from_millis(1) + self.get_delay(address.host(), &source_host)).await;
            return drop(reply.send(Err(TransportError::Connect(format!("{address}: connection refused")))));
        };
        let is_cancellable = !reply.is_closed() && self.0.simulation.choose_bool(0.5);
        process.clone().spawn(async move {
            tokio::select! {
                biased;
                response = handler(request) => {
                    process.count_step();
                    drop(reply.send(Ok(response)));
                }
                () = reply.closed(), if is_cancellable => {}
            }
        });
    }
}

type ReplySender = oneshot::Sender<Result<Response<Bytes>, TransportError>>;

struct SimulatedTransport {
    network: SimulatedNetwork,
    host: Arc<str>,
}

#[async_trait::async_trait]
impl Transport for SimulatedTransport {
    async fn send(&self, mut request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        get_current_process().inspect(|process| process.count_step());
        let (network, simulation) = (&self.network, &self.network.0.simulation);
        let address = request.uri().authority().expect("a request has an authority").clone();
        let progress: Option<TransferProgress> = std::mem::take(request.extensions_mut()).remove();
        progress.as_ref().inspect(|progress| {
            progress.sent_bytes.fetch_add(request.body().len() as u64, Ordering::Relaxed);
        });
        // These tasks belong to no process: a message in transit outlives its sender.
        let faults = network.0.topology.lock().faults;
        if simulation.choose_bool(faults.duplication_probability) {
            let delay = sleep(simulation.choose_duration(faults.max_stall));
            let delivery = network.clone().deliver_request(self.host.clone(), request.clone(), oneshot::channel().0);
            tokio::spawn(delay.then(|()| delivery));
        }
        let (reply_sender, reply) = oneshot::channel();
        tokio::spawn(network.clone().deliver_request(self.host.clone(), request, reply_sender));
        let Ok(result) = reply.await else {
            network.wait_for_failure_detection().await;
            return Err(TransportError::Interrupted(format!("{address}: the server has ended")));
        };
        let response = result?;
        if !network.carry_message(MessageKind::Reply, address.host(), &self.host, response.body().len()).await {
            return Err(TransportError::Interrupted(format!("{address}: reply lost")));
        }
        if let Some(progress) = progress {
            progress.received_bytes.fetch_add(response.body().len() as u64, Ordering::Relaxed);
        }
        Ok(response)
    }
}
