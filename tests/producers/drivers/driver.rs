//! The driver of the Rust client. `../driver_process.py` defines the commands.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;
use tailwater_client::{Client, ClientConfig, ClientError, Producer, ReadStart, Stream, StreamName};
use tokio::sync::{Mutex, Notify};

#[derive(Default, Deserialize)]
#[serde(default)]
struct Command {
    id: u64,
    operation: String,
    token: String,
    retry_timeout_seconds: f64,
    producer: String,
    epoch: Option<u64>,
    values: Vec<String>,
    byte_count: usize,
}

struct ProducerHandle {
    /// Absent after the cancellation.
    producer: Mutex<Option<Producer>>,
    cancellation: Notify,
}

struct Driver {
    endpoint: String,
    name: StreamName,
    streams_by_token: Mutex<HashMap<String, Stream>>,
    producers: Mutex<HashMap<String, Arc<ProducerHandle>>>,
}

impl Driver {
    async fn get_stream(&self, command: &Command) -> Stream {
        let create_stream = || {
            let retry_timeout = Duration::from_secs_f64(command.retry_timeout_seconds);
            let client =
                Client::new([&self.endpoint], ClientConfig { retry_timeout, ..ClientConfig::default() });
            let client = client.expect("the endpoint is valid");
            client.set_token(&command.token).expect("the token is a valid header value");
            client.get_stream(&self.name)
        };
        self.streams_by_token.lock().await.entry(command.token.clone()).or_insert_with(create_stream).clone()
    }

    async fn execute_command(&self, command: &Command) -> Result<String, ClientError> {
        let stream = self.get_stream(command).await;
        let handle = self.producers.lock().await.get(&command.producer).cloned();
        match (&command.operation[..], handle) {
            ("open", None) => {
                let producer = match command.epoch {
                    Some(epoch) => Producer::new(stream, "text/plain".into(), "shared".into(), epoch),
                    None => stream.open_producer().await?,
                };
                let handle =
                    ProducerHandle { producer: Mutex::new(Some(producer)), cancellation: Notify::new() };
                self.producers.lock().await.insert(command.producer.clone(), Arc::new(handle));
            }
            ("append", Some(handle)) => {
                let mut producer = handle.producer.lock().await;
                return tokio::select! {
                    result = append_values(producer.as_mut().expect("the producer exists"), &command.values) => result,
                    () = handle.cancellation.notified() => Err(ClientError::AppendPending),
                };
            }
            ("cancel", Some(handle)) => {
                handle.cancellation.notify_one();
                *handle.producer.lock().await = None;
            }
            ("fence", _) => return Ok(stream.fence_appends().await?.to_string()),
            ("read", _) => return read_text(&stream).await,
            ("follow", _) => return follow_stream(&stream, command.byte_count).await,
            (operation, _) => panic!("operation {operation} is invalid"),
        }
        Ok(String::new())
    }
}

async fn append_values(producer: &mut Producer, values: &[String]) -> Result<String, ClientError> {
    for value in values {
        producer.submit_bytes(value.clone()).await?;
    }
    Ok(producer.flush_appends().await?.map(|end| end.to_string()).unwrap_or_default())
}

async fn read_text(stream: &Stream) -> Result<String, ClientError> {
    let (mut reader, mut text) = (stream.open_reader(ReadStart::Beginning), String::new());
    while let Some(page) = reader.read_page().await? {
        text += &String::from_utf8_lossy(&page.data);
    }
    Ok(text)
}

/// Each call of this client ends at its retry timeout, and the caller repeats it.
async fn follow_stream(stream: &Stream, byte_count: usize) -> Result<String, ClientError> {
    while let Err(ClientError::Unavailable { .. }) = stream.wait_for_creation().await {}
    let (mut reader, mut data) = (stream.open_tail(ReadStart::Beginning), Vec::new());
    while data.len() < byte_count {
        match reader.read_page().await {
            Err(ClientError::Unavailable { .. }) => {}
            page => data.extend_from_slice(&page?.expect("the stream stays open").data),
        }
    }
    Ok(data.iter().map(|byte| format!("{byte:02x}")).collect())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let (endpoint, name) = (arguments[1].clone(), StreamName::parse(&arguments[2])?);
    let driver =
        Arc::new(Driver { endpoint, name, streams_by_token: Mutex::default(), producers: Mutex::default() });
    for line in std::io::stdin().lines() {
        let (driver, command) = (driver.clone(), serde_json::from_str::<Command>(&line?)?);
        tokio::spawn(async move {
            let answer = match driver.execute_command(&command).await {
                Ok(result) => json!({ "id": command.id, "result": result }),
                Err(error) => json!({ "id": command.id, "error": format!("{error:?}") }),
            };
            println!("{answer}");
        });
    }
    Ok(())
}
