//! The requests that end every run. Without faults, each must be answered.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tailwater_router::RouteError;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{OffsetToken, ReadStart};
use tokio::time::{Instant, sleep};

use super::append_record;
use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::model::Stream;
use crate::run_state::verify;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_STREAMS: usize = 256;

/// Repeats `request` until it has a result. It violates `check` if that takes longer than `timeout`.
pub(crate) async fn retry_until_answered<T>(
    check: &'static str,
    stream: &Stream,
    timeout: Duration,
    request: impl AsyncFn() -> Result<T, RouteError>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        let result = request().await;
        let error = result.as_ref().err();
        verify!(
            check,
            Instant::now() <= deadline,
            "{}: no answer within {timeout:?}: {error:?}",
            stream.name
        );
        match result {
            Ok(value) => return value,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

async fn visit_streams(cluster: &Rc<Cluster>, visit: impl AsyncFn(&Client, &Stream)) {
    let (client, streams) = (Client::new(cluster).remove_timeout(), cluster.streams.borrow().clone());
    stream::iter(&streams).for_each_concurrent(MAX_CONCURRENT_STREAMS, |stream| visit(&client, stream)).await;
}

pub(crate) async fn append_to_every_stream(cluster: &Rc<Cluster>) {
    visit_streams(cluster, async |client, stream| {
        retry_until_answered("recovery", stream, RECOVERY_TIMEOUT, async || {
            append_record(client, stream).await
        })
        .await;
    })
    .await;
}

pub(crate) async fn read_back_every_stream(cluster: &Rc<Cluster>) {
    visit_streams(cluster, async |client, stream| {
        let mut start = ReadStart::Beginning;
        loop {
            let read_page = async || client.submit_read(stream, start, MAX_READ_PAGE_BYTES as u32).await;
            let Ok(page) = retry_until_answered("read-back", stream, RECOVERY_TIMEOUT, read_page).await
            else {
                return;
            };
            let offset = page.offset + page.data.len() as u64;
            if offset == page.info.tail_offset {
                return;
            }
            start = ReadStart::At(OffsetToken { stream_id: page.info.stream_id, offset });
        }
    })
    .await;
}
