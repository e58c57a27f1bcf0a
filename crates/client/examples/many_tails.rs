//! Compares the latency of tails in one `POST /v1/read` with that of one SSE response for each.
//!
//! `many_tails URL shared|separate|both STREAM_COUNT APPENDS_PER_SECOND SECONDS [REPLAYED_STREAM]`
//!
//! The load is open-loop, and a stream's share of it is inversely proportional to the square root of its rank. Each
//! record is checked. The replayed stream is one more tail from its start, and its closure ends the measurement.
//! With `both`, the two kinds of tails receive the same appends, and only the shared response has the replay.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use tailwater_client::{Client, ClientConfig, CreateOptions, StreamName};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const RECORD_BYTES: usize = 300;

type Failure = Box<dyn Error + Send + Sync>;

struct Measurement {
    start_time: Instant,
    /// The next sequence number of each stream, and the latency of each record.
    records: Mutex<(Vec<u64>, Vec<Duration>)>,
    replayed_bytes: AtomicUsize,
    has_replay_ended: AtomicBool,
}

fn format_record(stream_index: usize, sequence: u64, send_time: Duration) -> String {
    format!(
        "{:.<width$};",
        format!("{stream_index} {sequence} {} ", send_time.as_micros()),
        width = RECORD_BYTES - 1
    )
}

impl Measurement {
    fn new(start_time: Instant, stream_count: usize) -> Arc<Self> {
        let (replayed_bytes, has_replay_ended) = Default::default();
        let records = Mutex::new((vec![0; stream_count], Vec::new()));
        Arc::new(Self { start_time, records, replayed_bytes, has_replay_ended })
    }

    fn check_records(&self, stream_index: usize, text: &str) {
        let (now, (sequences, latencies)) = (self.start_time.elapsed(), &mut *self.records.lock());
        for record in text.split_inclusive(';') {
            let send_time = Duration::from_micros(record.split(' ').nth(2).unwrap().parse().unwrap());
            assert_eq!(record, format_record(stream_index, sequences[stream_index], send_time));
            sequences[stream_index] += 1;
            latencies.push(now - send_time);
        }
    }

    /// Handles the data line of an event. `stream_index` is absent in a shared response.
    fn handle_data(&self, stream_index: Option<usize>, data: &str) {
        let digits = || data.strip_prefix("{\"index\":")?.split_once(',')?.0.parse().ok();
        let index = stream_index.or_else(digits).expect("an event has an index");
        if index == self.records.lock().0.len() {
            self.replayed_bytes.fetch_add(data.len(), Ordering::Relaxed);
            let is_closed = data.ends_with("\"completed\"}");
            self.has_replay_ended.fetch_or(is_closed, Ordering::Relaxed);
        } else if stream_index.is_none() {
            let event: serde_json::Value = serde_json::from_str(data).unwrap();
            self.check_records(index, event["data"].as_str().unwrap_or_else(|| panic!("{event}")));
        } else if !data.starts_with('{') {
            self.check_records(index, data);
        }
    }

    async fn start_reader(
        self: Arc<Self>,
        request: http::Request<Full<Bytes>>,
        stream_index: Option<usize>,
    ) -> Result<(), Failure> {
        let response = legacy::Client::builder(TokioExecutor::new()).build_http().request(request).await?;
        assert_eq!(response.status(), 200);
        let (mut body, mut buffer) = (response.into_body(), BytesMut::new());
        tokio::spawn(async move {
            while let Some(frame) = body.frame().await {
                buffer.put(frame.unwrap().into_data().unwrap_or_default());
                let lines =
                    buffer.split_to(buffer.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1));
                let data_lines =
                    str::from_utf8(&lines).unwrap().lines().filter_map(|line| line.strip_prefix("data:"));
                data_lines.for_each(|data| self.handle_data(stream_index, data));
            }
        });
        Ok(())
    }
}

/// Creates the stream `name`, and returns the queue of its appends' scheduled times.
async fn start_writer(
    client: &Client,
    name: &str,
    index: usize,
) -> Result<mpsc::UnboundedSender<Duration>, Failure> {
    let stream = client.get_stream(&StreamName::parse(name)?);
    stream.create(&CreateOptions { content_type: "text/plain".into(), ..Default::default() }).await?;
    let (mut producer, (sender, mut receiver)) = (stream.open_producer().await?, mpsc::unbounded_channel());
    tokio::spawn(async move {
        for sequence in 0.. {
            let Some(send_time) = receiver.recv().await else { break };
            producer.append_bytes(format_record(index, sequence, send_time)).await.unwrap();
        }
    });
    Ok(sender)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Failure> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [url, mode, stream_count, rate, seconds, replayed_name @ ..] = &arguments[..] else {
        return Err(
            "expected URL shared|separate|both STREAM_COUNT APPENDS_PER_SECOND SECONDS [REPLAYED_STREAM]"
                .into(),
        );
    };
    let (stream_count, rate, seconds): (usize, u32, u32) =
        (stream_count.parse()?, rate.parse()?, seconds.parse()?);
    let (client, run_id) = (Client::new([url], ClientConfig::default())?, rand::random::<u32>());
    let mut names: Vec<_> = (0..stream_count).map(|index| format!("many-tails/{run_id}/{index}")).collect();
    let mut writers = Vec::new();
    for (index, name) in names.iter().enumerate() {
        writers.push(start_writer(&client, name, index).await?);
    }
    names.extend_from_slice(replayed_name);

    let (start_time, mut measurements) = (Instant::now(), Vec::new());
    if mode != "separate" {
        let body: String =
            names.iter().map(|name| format!("{{\"stream\":\"{name}\",\"offset\":\"-1\"}}\n")).collect();
        let request = http::Request::post(format!("{url}/v1/read?live=sse")).body(body.into())?;
        let measurement = Measurement::new(start_time, stream_count);
        measurement.clone().start_reader(request, None).await?;
        measurements.push(("shared", measurement));
        names.truncate(stream_count);
    }
    if mode != "shared" {
        let measurement = Measurement::new(start_time, stream_count);
        for (index, name) in names.iter().enumerate() {
            let request = http::Request::get(format!("{url}/v1/stream/{name}?offset=-1&live=sse"));
            measurement.clone().start_reader(request.body(Full::default())?, Some(index)).await?;
        }
        measurements.push(("separate", measurement));
    }
    let replay = &measurements[0].1;
    sleep(Duration::from_millis(100)).await;

    let (load_start, mut append_count) = (Instant::now(), 0);
    let ranks = WeightedIndex::new((1..=stream_count).map(|rank| (rank as f64).sqrt().recip()))?;
    while append_count < rate * seconds && !replay.has_replay_ended.load(Ordering::Relaxed) {
        let send_time = load_start + Duration::from_secs(append_count.into()) / rate;
        sleep_until(send_time).await;
        writers[ranks.sample(&mut rand::rng())].send(send_time - start_time)?;
        append_count += 1;
    }
    let load_seconds = load_start.elapsed().as_secs_f64();
    let replay_rate = replay.replayed_bytes.load(Ordering::Relaxed) as f64 / 1e6 / load_seconds;
    print!("{append_count} appends in {load_seconds:.1} s, replay {replay_rate:.0} MB/s");
    for (name, measurement) in measurements {
        while measurement.records.lock().1.len() < append_count as usize {
            sleep(Duration::from_millis(10)).await;
        }
        let latencies = &mut measurement.records.lock().1;
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        print!("; {name}: p50 {p50:.2?}, p99 {p99:.2?}");
    }
    println!();
    Ok(())
}
