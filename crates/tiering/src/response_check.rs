//! Turns the responses on which `object_store` would panic, or fail to allocate, into errors.

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use rustc_hash::FxHashSet;
use serde::Deserialize;

/// The limit of a single `PUT` to S3. No object of a cluster is larger.
const MAX_OBJECT_BYTES: u64 = 5 << 30;

/// The response to S3's `DeleteObjects`.
#[derive(Deserialize)]
struct DeleteResult {
    #[serde(default, rename = "Error")]
    errors: Vec<DeleteError>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteError {
    key: String,
    code: String,
}

/// Returns a client that checks the responses of `client`.
pub(crate) fn check_responses(client: HttpClient) -> HttpClient {
    HttpClient::new(CheckedService(client))
}

#[derive(Debug)]
struct CheckedService(HttpClient);

#[async_trait]
impl HttpService for CheckedService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_get = request.method() == "GET";
        let deletion = request.body().as_bytes().filter(|_| request.uri().query() == Some("delete")).cloned();
        let response = self.0.execute(request).await?;
        if is_get {
            check_sizes(&response)?;
        }
        let Some(request_body) = deletion else { return Ok(response) };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        check_failed_keys(&request_body, &body)?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn build_error(detail: String) -> HttpError {
    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(detail))
}

/// The library adds to these numbers without a check, and allocates the length before the bytes have arrived.
fn check_sizes(response: &HttpResponse) -> Result<(), HttpError> {
    for name in ["Content-Length", "Content-Range"] {
        let value = response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let mut numbers = value.split([' ', '-', '/']).filter_map(|text| text.parse::<u64>().ok());
        if numbers.any(|number| number > MAX_OBJECT_BYTES) {
            return Err(build_error(format!("{name} is {value}; expected at most {MAX_OBJECT_BYTES} bytes")));
        }
    }
    Ok(())
}

/// The library unwraps the position of each failed key in the request. It reports a malformed response itself.
fn check_failed_keys(request_body: &[u8], response_body: &[u8]) -> Result<(), HttpError> {
    let result = quick_xml::de::from_reader::<_, DeleteResult>(response_body);
    let Some(errors) = result.ok().map(|result| result.errors).filter(|errors| !errors.is_empty()) else {
        return Ok(());
    };
    let request = String::from_utf8_lossy(request_body);
    let escaped_keys: FxHashSet<_> =
        request.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0)).collect();
    match errors.iter().find(|error| !escaped_keys.contains(&*quick_xml::escape::escape(&error.key))) {
        Some(DeleteError { key, code }) => Err(build_error(format!(
            "DeleteObjects has failed with {code:?} for {key:?}, which was not requested"
        ))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStore, ObjectStoreExt};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::bucket::describe_error;
    use crate::{ObjectStoreConfig, build_object_store};

    /// Returns a client of a store that answers one request with `head`, which starts at the status, and `body`.
    async fn serve_response(head: String, body: String) -> Arc<dyn ObjectStore> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = ObjectStoreConfig {
            url: "s3://bucket/a&b".into(),
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            access_key_id: Some("test".into()),
            secret_access_key: Some("test".into()),
            ..Default::default()
        };
        tokio::spawn(async move {
            let (mut socket, _) = listener.accept().await?;
            socket.read_u8().await?;
            socket.write_all(format!("HTTP/1.1 {head}\r\n\r\n{body}").as_bytes()).await?;
            socket.shutdown().await?;
            socket.read_to_end(&mut Vec::new()).await
        });
        build_object_store(&config).unwrap()
    }

    #[tokio::test]
    async fn fail_deletion_whose_error_has_any_key() {
        for (key, is_requested) in [("a&amp;b/object", true), ("a%26b%2Fobject", false), ("", false)] {
            let fields = format!("<Key>{key}</Key><Code>AccessDenied</Code><Message>Denied</Message>");
            let body = format!("<DeleteResult><Error>{fields}</Error></DeleteResult>");
            let store = serve_response(format!("200 OK\r\ncontent-length: {}", body.len()), body).await;
            let text = describe_error(&store.delete(&"object".into()).await.unwrap_err());
            assert!(
                text.contains("AccessDenied") && text.contains("not requested") != is_requested,
                "{text}"
            );
        }
    }

    #[tokio::test]
    async fn fail_download_whose_length_cannot_be_allocated() {
        // The library allocates when a second part of the body arrives.
        let store =
            serve_response(format!("200 OK\r\ncontent-length: {}", 1_u64 << 63), "x".repeat(1 << 20)).await;
        let result = async { store.get(&"object".into()).await?.bytes().await }.await;
        let text = describe_error(&result.unwrap_err());
        assert!(text.contains("Content-Length is 9223372036854775808"), "{text}");
    }

    #[tokio::test]
    async fn fail_download_whose_range_overflows() {
        let head = format!("206 OK\r\ncontent-length: 1\r\ncontent-range: bytes 0-{}/1", u64::MAX);
        let result = serve_response(head, "x".into()).await.get_range(&"object".into(), 0..1).await;
        let text = describe_error(&result.unwrap_err());
        assert!(text.contains("Content-Range is bytes 0-18446744073709551615/1"), "{text}");
    }
}
