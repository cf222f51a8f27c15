//! A client's link to the simulated network: an uplink rate, a round trip, a request log and scripted faults.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::{Lane, Transport, TransportError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

pub enum Fault {
    /// The connection fails before the request is sent.
    Refuse,
    /// The request is executed, and the reply never arrives.
    DropReply,
    /// The request is not executed, and no reply arrives.
    Hang,
    Respond(u16, String),
    /// The last byte of the response is changed.
    CorruptReply,
}

type FaultScript = Box<dyn FnMut(&str) -> Option<Fault> + Send>;

pub struct TestLink {
    network: Arc<dyn Transport>,
    /// Bytes per second, and the round trip.
    shape: Mutex<(f64, Duration)>,
    last_departure: Mutex<Instant>,
    fault_script: Mutex<FaultScript>,
    /// `METHOD https://address/path` of every request that was sent.
    requests: Mutex<Vec<String>>,
    /// Each chunk request in flight holds a clone.
    upload_token: Arc<()>,
    /// For each chunk request, the number that were in flight at its start, itself included.
    concurrency_samples: Mutex<Vec<usize>>,
}

impl TestLink {
    pub fn new(network: Arc<dyn Transport>) -> Arc<Self> {
        Arc::new(Self {
            network,
            shape: Mutex::new((f64::INFINITY, Duration::ZERO)),
            last_departure: Mutex::new(Instant::now()),
            fault_script: Mutex::new(Box::new(|_| None)),
            requests: Mutex::default(),
            upload_token: Arc::default(),
            concurrency_samples: Mutex::default(),
        })
    }

    pub fn set_shape(&self, uplink_mbps: f64, round_trip_ms: u64) {
        *self.shape.lock() = (uplink_mbps * 125e3, Duration::from_millis(round_trip_ms));
    }

    pub fn set_faults(&self, script: impl FnMut(&str) -> Option<Fault> + Send + 'static) {
        *self.fault_script.lock() = Box::new(script);
    }

    /// Applies `fault` to the first request that contains `pattern`.
    pub fn set_single_fault(&self, pattern: &'static str, fault: Fault) {
        let mut fault = Some(fault);
        self.set_faults(move |request| fault.take_if(|_| request.contains(pattern)));
    }

    /// Refuses every request after the first `allowed_count` that contain `pattern`.
    pub fn disconnect_after(&self, pattern: &'static str, allowed_count: usize) {
        let mut count = 0;
        self.set_faults(move |request| {
            count += usize::from(request.contains(pattern));
            (count > allowed_count).then_some(Fault::Refuse)
        });
    }

    pub fn clear_faults(&self) {
        self.set_faults(|_| None);
    }

    /// Empties the log, and returns how many of its requests contain `pattern`.
    pub fn take_request_count(&self, pattern: &str) -> usize {
        self.take_requests().iter().filter(|request| request.contains(pattern)).count()
    }

    pub fn take_requests(&self) -> Vec<String> {
        std::mem::take(&mut self.requests.lock())
    }

    pub fn take_concurrency_samples(&self) -> Vec<usize> {
        std::mem::take(&mut self.concurrency_samples.lock())
    }
}

#[async_trait::async_trait]
impl Transport for TestLink {
    async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        let description = format!("{} {}", request.method(), request.uri());
        let fault = self.fault_script.lock()(&description);
        if matches!(fault, Some(Fault::Refuse)) {
            sleep(Duration::from_millis(50)).await;
            return Err(TransportError::Connect("the link is down".into()));
        }
        self.requests.lock().push(description);
        let (bytes_per_second, round_trip) = *self.shape.lock();
        let upload_token = request.uri().path().contains("/chunks/").then(|| self.upload_token.clone());
        self.concurrency_samples.lock().extend(upload_token.as_ref().map(|token| Arc::strong_count(token) - 1));
        // Payloads queue in order and report no progress meanwhile, as if a socket buffer had taken them whole.
        if request.extensions().get() == Some(&Lane::Bulk) {
            let duration = Duration::from_secs_f64(request.body().len() as f64 / bytes_per_second);
            let departure = Instant::now().max(*self.last_departure.lock()) + duration;
            *self.last_departure.lock() = departure;
            sleep_until(departure).await;
        }
        sleep(round_trip / 2).await;
        let mut response = match &fault {
            Some(Fault::Hang) => std::future::pending().await,
            Some(Fault::Respond(status, body)) => {
                http::Response::builder().status(*status).body(body.clone().into()).unwrap()
            }
            _ => self.network.send(request).await?,
        };
        match fault {
            Some(Fault::DropReply) => std::future::pending().await,
            Some(Fault::CorruptReply) => {
                let mut body = response.body().to_vec();
                *body.last_mut().unwrap() ^= 0x55;
                *response.body_mut() = body.into();
            }
            _ => {}
        }
        sleep(round_trip / 2).await;
        Ok(response)
    }
}
