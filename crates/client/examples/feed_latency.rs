//! Measures the time from the scheduled send of a creation, closure or deletion until a consumer has its event.
//!
//! `feed_latency URL,URL,... PARTITION_COUNT EVENTS_PER_SECOND SECONDS`
//!
//! The load is open-loop, and every event must arrive once and in order. With zero partitions there is no feed, which
//! gives the baseline for a workload that runs beside this one.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use tailwater_client::{Client, ClientConfig, EventKind, FeedEvent, FeedOptions, ReadStart, StreamName};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The requests of each stream, and their events.
const STEPS: [(&str, EventKind); 3] =
    [("PUT", EventKind::Created), ("POST", EventKind::Closed), ("DELETE", EventKind::Deleted)];
const STEP_INTERVAL: Duration = Duration::from_secs(1);
const WARM_UP_TIME: Duration = Duration::from_secs(3);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

type Failure = Box<dyn Error + Send + Sync>;
type HttpClient = legacy::Client<HttpConnector, Full<Bytes>>;

struct Measurement {
    start_time: Instant,
    stream_interval: Duration,
    /// The number of each stream's events so far, and the latency of each event after the warm-up.
    events: Mutex<(Vec<usize>, Vec<Duration>)>,
    write_latencies: Mutex<Vec<Duration>>,
}

impl Measurement {
    fn get_send_time(&self, stream_index: usize, step_index: usize) -> Instant {
        self.start_time + self.stream_interval * stream_index as u32 + STEP_INTERVAL * step_index as u32
    }

    fn measure_latency(&self, stream_index: usize, step_index: usize) -> Option<Duration> {
        let send_time = self.get_send_time(stream_index, step_index);
        (send_time >= self.start_time + WARM_UP_TIME).then(|| send_time.elapsed())
    }

    async fn run_steps(
        self: Arc<Self>,
        client: HttpClient,
        url: String,
        stream_index: usize,
    ) -> Result<(), Failure> {
        for (step_index, (method, kind)) in STEPS.into_iter().enumerate() {
            sleep_until(self.get_send_time(stream_index, step_index)).await;
            let request = http::Request::builder().method(method).uri(&url);
            let request = request.header("stream-closed", (kind == EventKind::Closed).to_string());
            let status = client.request(request.body(Full::default())?).await?.status();
            if !status.is_success() {
                return Err(format!("{method} {url} has status {status}").into());
            }
            self.write_latencies.lock().extend(self.measure_latency(stream_index, step_index));
        }
        Ok(())
    }

    async fn consume_partition(self: Arc<Self>, client: Client, name: StreamName) -> Result<(), Failure> {
        let mut reader = client.get_stream(&name).open_tail(ReadStart::Beginning);
        while let Some(page) = reader.read_page().await? {
            let events: Vec<FeedEvent> =
                if page.data.is_empty() { Vec::new() } else { serde_json::from_slice(&page.data)? };
            let (event_counts, latencies) = &mut *self.events.lock();
            for FeedEvent { event, stream, .. } in events {
                let stream_index: usize =
                    stream.ok_or("the feed has a gap")?.as_str().rsplit('/').next().unwrap().parse()?;
                let step_index = event_counts[stream_index];
                assert_eq!(STEPS.get(step_index).map(|step| step.1), Some(event), "stream {stream_index}");
                event_counts[stream_index] += 1;
                latencies.extend(self.measure_latency(stream_index, step_index));
            }
        }
        Ok(())
    }
}

fn print_percentiles(label: &str, latencies: &mut [Duration]) {
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{} {label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Failure> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [urls, partition_count, rate, seconds] = &arguments[..] else {
        return Err("expected URL,URL,... PARTITION_COUNT EVENTS_PER_SECOND SECONDS".into());
    };
    let (urls, partition_count): (Vec<_>, u16) = (urls.split(',').collect(), partition_count.parse()?);
    let streams_per_second = rate.parse::<f64>()? / STEPS.len() as f64;
    let stream_count = (streams_per_second * (seconds.parse::<f64>()? + WARM_UP_TIME.as_secs_f64())) as usize;
    let (client, id) = (Client::new(&urls, ClientConfig::default())?, format!("{:x}", rand::random::<u64>()));
    if partition_count > 0 {
        let (destination, prefix, partitions) =
            (format!("{id}-feed"), format!("{id}/"), Some(partition_count));
        let start_time = Instant::now();
        client
            .create_feed(&id, &FeedOptions { destination, prefix, partitions, ..Default::default() })
            .await?;
        println!("feed created in {:.1?}", start_time.elapsed());
    }
    let measurement = Arc::new(Measurement {
        start_time: Instant::now(),
        stream_interval: Duration::from_secs_f64(1.0 / streams_per_second),
        events: Mutex::new((vec![0; stream_count], Vec::new())),
        write_latencies: Mutex::default(),
    });
    let (mut consumers, mut writers) = (JoinSet::new(), JoinSet::new());
    for index in 0..partition_count {
        let name = StreamName::parse(&format!("{id}-feed/{index}"))?;
        consumers.spawn(measurement.clone().consume_partition(client.clone(), name));
    }
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let http_client = legacy::Client::builder(TokioExecutor::new()).http2_only(true).build(connector);
    for index in 0..stream_count {
        sleep_until(measurement.get_send_time(index, 0)).await;
        let url = format!("{}/v1/stream/{id}/{index}", urls[index % urls.len()]);
        writers.spawn(measurement.clone().run_steps(http_client.clone(), url, index));
    }
    writers.join_all().await.into_iter().collect::<Result<(), _>>()?;
    print_percentiles("writes", &mut measurement.write_latencies.lock());
    if partition_count > 0 {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while measurement.events.lock().0.iter().any(|&event_count| event_count < STEPS.len()) {
            consumers.try_join_next().transpose()?.transpose()?;
            assert!(Instant::now() < deadline, "events are missing after {DRAIN_TIMEOUT:?}");
            sleep(Duration::from_millis(100)).await;
        }
        print_percentiles("events", &mut measurement.events.lock().1);
        consumers.abort_all();
        client.delete_feed(&id).await?;
    }
    Ok(())
}
