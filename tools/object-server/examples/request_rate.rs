//! Measures PUT and verified GET rates of an in-process server over loopback.
//!
//! Usage: `cargo run --release -p tailwater-object-server --example request_rate -- <directory>`

use std::error::Error;
use std::time::Instant;

use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use tailwater_object_server::ObjectServer;
use tailwater_tiering::{ObjectStoreConfig, build_object_store};

const OBJECT_COUNT: usize = 10_000;
const OBJECT_BYTES: usize = 16 << 10;
const CONCURRENCY: usize = 64;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).ok_or("usage: request_rate <directory>")?)?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let client = build_object_store(&ObjectStoreConfig {
        url: "s3://bucket".into(),
        endpoint: Some(format!("http://{}", listener.local_addr()?)),
        access_key_id: Some("test".into()),
        secret_access_key: Some("test".into()),
        ..Default::default()
    })?;
    tokio::spawn(ObjectServer::open(directory.path())?.serve_listener(listener));
    for method in ["PUT", "GET"] {
        let send_request = async |index: usize| {
            let (key, content) =
                (index.to_string().into(), (index as u64).to_le_bytes().repeat(OBJECT_BYTES / 8));
            match method {
                "PUT" => drop(client.put(&key, content.into()).await.unwrap()),
                _ => assert!(client.get(&key).await.unwrap().bytes().await.unwrap() == content),
            }
        };
        let start_time = Instant::now();
        stream::iter(0..OBJECT_COUNT).for_each_concurrent(CONCURRENCY, &send_request).await;
        println!("{method}: {:.0} requests/s", OBJECT_COUNT as f64 / start_time.elapsed().as_secs_f64());
    }
    Ok(())
}
