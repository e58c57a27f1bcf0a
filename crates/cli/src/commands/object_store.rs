//! `tailwater object-store`: runs the S3-compatible server for development and tests.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailwater_object_server::ObjectServer;
use tokio::net::TcpSocket;

use crate::terminal::print_notice;

/// Large enough for every node of a cluster to connect at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Arguments of `tailwater object-store`.
#[derive(clap::Args)]
pub struct Args {
    /// Address to listen on; requests are not authenticated
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:4446")]
    listen: SocketAddr,
    /// Directory that holds the objects
    #[arg(long, value_name = "DIR", default_value = "tailwater-objects")]
    data_dir: PathBuf,
}

/// Serves until the process is terminated. Acknowledged requests are durable, so any signal is safe.
pub fn run_object_store(args: Args) -> anyhow::Result<()> {
    crate::allocator::disable_huge_pages();
    // A stall keeps thousands of connections open. If this fails, the lower limit still works.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let server = ObjectServer::open(&args.data_dir).context("failed to open --data-dir")?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let socket = if args.listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        let listener = socket
            .bind(args.listen)
            .and_then(|()| socket.listen(LISTEN_BACKLOG))
            .with_context(|| format!("failed to listen on {}", args.listen))?;
        print_notice!("object store listening on http://{}", listener.local_addr()?);
        server.serve_listener(listener).await;
        Ok(())
    })
}
