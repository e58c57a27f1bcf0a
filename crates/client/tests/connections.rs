//! The client on slow and dead connections.

use std::convert::Infallible;
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo};
use tailwater_client::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{Instant, sleep};

fn bind_listener() -> (TcpListener, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket.listen(16).unwrap(), url)
}

fn get_stream(url: &str, config: ClientConfig) -> Stream {
    Client::new([url], config).unwrap().get_stream(&StreamName::parse("chat").unwrap())
}

#[tokio::test]
async fn continue_a_progressing_upload_beyond_the_attempt_timeout() {
    const BODY_BYTES: usize = 4 << 20;
    const RESPONSE: &[u8] =
        b"HTTP/1.1 200 OK\r\nconnection: close\r\nstream-next-offset: 7\r\ncontent-length: 0\r\n\
          stream-incarnation: 7\r\nstream-barrier-index: 0\r\nstream-creation-token: 99\r\n\
          producer-expected-seq: 0\r\n\r\n";
    let attempt_timeout = Duration::from_secs(3);
    let (listener, url) = bind_listener();
    let serve_requests = async {
        // The first requests are the lookup and the epoch check.
        for mut remaining_bytes in [1, 1, BODY_BYTES] {
            let (mut connection, _) = listener.accept().await.unwrap();
            let (start_time, mut buffer) = (Instant::now(), vec![0; 16 << 10]);
            while remaining_bytes > 0
                && let byte_count @ 1.. = connection.read(&mut buffer).await.unwrap()
            {
                remaining_bytes = remaining_bytes.saturating_sub(byte_count);
                if start_time.elapsed() < attempt_timeout + Duration::from_secs(1) {
                    sleep(Duration::from_millis(20)).await;
                }
            }
            _ = connection.write_all(RESPONSE).await;
            _ = connection.read_to_end(&mut buffer).await;
        }
    };
    let config = ClientConfig { attempt_timeout, retry_timeout: Duration::ZERO, ..ClientConfig::default() };
    let mut producer = Producer::new(get_stream(&url, config), "text/plain".into(), "writer".into(), 0);
    tokio::select! {
        result = producer.append_bytes(vec![b'x'; BODY_BYTES]) => assert_eq!(result.unwrap().offset.0, 7),
        () = async { serve_requests.await; std::future::pending().await } => {}
    }
}

#[tokio::test]
async fn replace_a_silent_http2_connection() {
    let (listener, url) = bind_listener();
    tokio::spawn(async move {
        let _silent_connection = listener.accept().await.unwrap();
        while let Ok((socket, _)) = listener.accept().await {
            let service = hyper::service::service_fn(async |_| {
                let response = http::Response::builder()
                    .header("content-type", "text/plain")
                    .header("stream-next-offset", 7);
                Ok::<_, Infallible>(response.body(String::new()).unwrap())
            });
            let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(builder.serve_connection(TokioIo::new(socket), service));
        }
    });
    let (attempt_timeout, retry_timeout) = (Duration::from_millis(600), Duration::from_secs(30));
    let stream = get_stream(&url, ClientConfig { attempt_timeout, retry_timeout, uses_http2: true });
    assert_eq!(stream.get_metadata().await.unwrap().tail.offset.0, 7);
}
