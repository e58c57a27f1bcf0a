//! One attempt of `POST /v1/read`, whose lines a task passes to the [`super::TailSet`].

use std::io;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use http_body_util::BodyExt;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::client::{Client, MAX_RESPONSE_BYTES};
use crate::endpoint::Endpoint;
use crate::error::ClientError;
use crate::message::Request;
use crate::retry::{AttemptFailure, check_retryable_status};

pub(super) enum ResponseMessage {
    /// One or more complete lines.
    Lines(Bytes),
    /// The node has ended the response. Another one can continue its items.
    Ended,
    /// The same after a failure.
    Failed(AttemptFailure),
    /// The request is refused, and a retry would not change that.
    Refused(ClientError),
}

impl From<AttemptFailure> for ResponseMessage {
    fn from(failure: AttemptFailure) -> Self {
        Self::Failed(failure)
    }
}

pub(super) fn build_failure(cause: &str) -> AttemptFailure {
    AttemptFailure::from_error(&io::Error::other(cause), false)
}

/// Sends `request` to `endpoint`, and the messages of its response to `sender`, each with `response_id`.
pub(super) async fn run_response(
    client: Client,
    endpoint: Arc<Endpoint>,
    request: Request,
    response_id: u64,
    sender: mpsc::Sender<(u64, ResponseMessage)>,
) {
    let state = &client.0;
    let mut failover = state.routes.has_alternatives().then(|| endpoint.watch_failover(state));
    let wait_for_failover = async {
        match &mut failover {
            Some(watch) => watch.wait_for_failover(true).await,
            None => std::future::pending().await,
        }
    };
    let last_message = tokio::select! {
        biased;
        result = receive_lines(&client, &endpoint, &request, response_id, &sender) => result.err().unwrap_or(ResponseMessage::Ended),
        () = wait_for_failover => build_failure("the endpoint is silent or not ready").into(),
    };
    _ = sender.send((response_id, last_message)).await;
}

async fn receive_lines(
    client: &Client,
    endpoint: &Endpoint,
    request: &Request,
    response_id: u64,
    sender: &mpsc::Sender<(u64, ResponseMessage)>,
) -> Result<(), ResponseMessage> {
    let state = &client.0;
    let request = state.build_http_request(endpoint, request).map_err(ResponseMessage::Refused)?;
    let response = state.open_response(endpoint, request).await?;
    if !response.status().is_success() {
        let response = check_retryable_status(state.receive_response(endpoint, response).await?)?;
        return Err(ResponseMessage::Refused(response.build_rejection()));
    }
    if !response
        .headers()
        .get("content-type")
        .is_some_and(|value| value.as_bytes().starts_with(b"text/event-stream"))
    {
        return Err(ResponseMessage::Refused(ClientError::InvalidResponse("Content-Type")));
    }
    let (mut body, mut buffer) = (response.into_body(), BytesMut::new());
    let fail_attempt = |error: &(dyn std::error::Error + 'static)| AttemptFailure::from_error(error, false);
    while let Some(frame) =
        timeout(state.config.attempt_timeout, body.frame()).await.map_err(|error| fail_attempt(&error))?
    {
        let data = frame.map_err(|error| fail_attempt(&error))?.into_data().unwrap_or_default();
        let line_end = data.iter().rposition(|&byte| byte == b'\n').map(|index| buffer.len() + index + 1);
        buffer.put(data);
        match line_end {
            Some(end) => {
                _ = sender.send((response_id, ResponseMessage::Lines(buffer.split_to(end).freeze()))).await
            }
            None if buffer.len() > MAX_RESPONSE_BYTES => {
                let detail = format!("an event exceeds {MAX_RESPONSE_BYTES} bytes");
                return Err(ResponseMessage::Refused(ClientError::InvalidBody(detail)));
            }
            None => {}
        }
    }
    Ok(())
}
