//! The client against loopback servers with scripted responses.

use std::time::Duration;

use tailwater_client::*;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;

/// Only detects a hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A scripted response that closes the connection without sending anything.
const DISCONNECT: String = String::new();
/// A scripted response that keeps the connection open without sending anything.
const STALL: &str = "stall";
const LOOKUP_HEADERS: &str =
    "stream-incarnation: 7\r\nstream-barrier-index: 0\r\nstream-creation-token: 99\r\n";

fn build_token(offset: u64) -> OffsetToken {
    OffsetToken::parse(&format!("{:016}_{offset:016}", 7)).unwrap()
}

fn build_response(status: u16, offset: u64, headers: &str, body: &str) -> String {
    let (token, length) = (build_token(offset), body.len());
    format!(
        "HTTP/1.1 {status} Status\r\nconnection: close\r\ncontent-type: text/plain\r\n\
         stream-next-offset: {token}\r\ncontent-length: {length}\r\n{headers}\r\n{body}"
    )
}

/// Returns the next request that is not a probe, a lookup or an epoch check.
async fn accept_request(listener: &TcpListener) -> (BufReader<TcpStream>, String) {
    loop {
        let mut connection = BufReader::new(listener.accept().await.unwrap().0);
        let mut request = String::new();
        while connection.read_line(&mut request).await.unwrap() > 2 {}
        let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        (&mut connection).take(length.unwrap_or(0)).read_to_string(&mut request).await.unwrap();
        if !request.is_empty()
            && !request.starts_with("GET /readyz ")
            && !request.contains("?incarnation=true ")
            && !request.contains("stream-keep-alive: true")
        {
            return (connection, request);
        }
        // The servers of different tests must not count as one cluster, because barriers are process-wide.
        let cluster_header = if request.contains("/fenced?") { "stream-cluster: 1\r\n" } else { "" };
        let headers = &format!("{LOOKUP_HEADERS}producer-expected-seq: 0\r\n{cluster_header}");
        _ = connection.write_all(build_response(200, 0, headers, "").as_bytes()).await;
    }
}

/// Answers one connection with each of `responses`. The task returns the requests.
async fn start_server(responses: Vec<String>) -> (String, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let task = tokio::spawn(async move {
        let mut requests = Vec::new();
        for response in responses {
            let (mut connection, request) = accept_request(&listener).await;
            requests.push(request);
            if response == STALL {
                connection.read_to_end(&mut Vec::new()).await.unwrap();
            } else {
                connection.write_all(response.as_bytes()).await.unwrap();
            }
        }
        requests
    });
    (url, task)
}

/// Returns a socket that refuses connections, and its URL.
fn bind_refusing_socket() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

fn get_stream(urls: &[&str], config: ClientConfig) -> Stream {
    Client::new(urls, config).unwrap().get_stream(&StreamName::parse("a/b ?é").unwrap())
}

fn create_producer(urls: &[&str], config: ClientConfig) -> Producer {
    Producer::new(get_stream(urls, config), "text/plain".into(), "writer".into(), 2)
}

/// Returns producers that need no epoch check, so that their first appends share a batch. The task returns the
/// requests that got `responses`.
async fn open_producers<const N: usize>(
    config: ClientConfig,
    responses: Vec<String>,
) -> ([Producer; N], JoinHandle<Vec<String>>) {
    let (url, server) = start_server([vec![build_response(200, 0, "", ""); N], responses].concat()).await;
    // After another test's read of the same name, a producer would yield and miss the batch.
    let stream = Client::new([&url], config).unwrap().get_stream(&StreamName::parse("c/d ?é").unwrap());
    let mut producers = Vec::new();
    for _ in 0..N {
        producers.push(stream.open_producer().await.unwrap());
    }
    (producers.try_into().unwrap(), tokio::spawn(async { server.await.unwrap().split_off(N) }))
}

#[tokio::test]
async fn retry_an_append_with_the_same_tuple() {
    let (_socket, refusing_url) = bind_refusing_socket();
    let mut responses = vec![DISCONNECT];
    responses.extend([(503, 0), (504, 0), (204, 3)].map(|(status, end)| build_response(status, end, "", "")));
    responses.push(build_response(200, 5, "stream-closed: true\r\n", ""));
    let (url, server) = start_server(responses).await;
    let mut producer = create_producer(&[&refusing_url, &url], ClientConfig::default());
    assert_eq!(producer.append_bytes("abc").await, Ok(build_token(3)));
    assert_eq!(producer.append_and_close("de", CloseReason::Failed).await, Ok(build_token(5)));
    let requests = server.await.unwrap();
    assert!(requests[..4].iter().all(|request| *request == requests[0]));
    assert!(requests[0].starts_with("POST /v1/stream/a/b%20%3F%C3%A9 "));
    assert!(requests[0].contains("producer-seq: 0\r\n") && requests[0].ends_with("abc"));
    assert!(
        requests[4].contains("producer-seq: 1\r\n")
            && requests[4].contains("stream-close-reason: failed\r\n")
    );
}

#[tokio::test]
async fn never_reuse_the_sequence_number_of_an_unacknowledged_append() {
    let (url, server) = start_server(vec![DISCONNECT, build_response(204, 3, "", "")]).await;
    // Another test's producer for the same name would replace this one.
    let mut producer = create_named_producer(&get_named_stream(&url, "unacknowledged"));
    let result = producer.append_bytes("abc").await;
    assert!(matches!(result, Err(ClientError::Unavailable { is_outcome_unknown: true, .. })), "{result:?}");
    assert_eq!(producer.append_bytes("other").await, Err(ClientError::AppendPending));
    assert_eq!(producer.retry_append().await, Ok(build_token(3)));
    let requests = server.await.unwrap();
    assert_eq!(requests[0], requests[1]);
}

#[tokio::test]
async fn resume_a_tail_at_the_last_complete_page() {
    let up_to_date = "stream-up-to-date: true\r\nstream-cursor: 9\r\n";
    let last_page =
        build_response(200, 9, "stream-closed: true\r\nstream-close-reason: cancelled\r\n", "defg");
    let truncated_page = last_page[..last_page.len() - 2].to_owned();
    let (first_url, _) = start_server(vec![
        build_response(200, 2, up_to_date, ""),
        build_response(204, 2, up_to_date, ""),
        build_response(200, 5, up_to_date, "abc"),
        truncated_page,
    ])
    .await;
    let (second_url, server) = start_server(vec![last_page]).await;
    let mut reader =
        get_stream(&[&first_url, &second_url], ClientConfig::default()).open_tail(ReadStart::Tail);
    let mut data = Vec::new();
    while let Some(page) = reader.read_page().await.unwrap() {
        data.extend_from_slice(&page.data);
    }
    assert_eq!(data, b"abcdefg");
    assert_eq!(reader.get_close_reason(), Some(CloseReason::Cancelled));
    let expected_query = format!("?offset={}&live=long-poll&heartbeat=15&cursor=9 ", build_token(5));
    assert!(server.await.unwrap()[0].contains(&expected_query));
}

#[tokio::test]
async fn repeat_a_read_that_a_proxy_ends_as_if_it_were_complete() {
    let headers = format!(
        "stream-up-to-date: true\r\nstream-start-offset: {0}\r\nstream-first-offset: {0}\r\n",
        build_token(2)
    );
    let starts = [ReadStart::Beginning, ReadStart::At(build_token(2))].map(RangeStart::Offset);
    for start in starts.into_iter().chain([RangeStart::TailBytes(4)]) {
        for (content_type, body) in [("text/plain", "abcd"), ("application/json", "[1,2]")] {
            let build_page = |length| {
                build_response(200, 6, &headers, &body[..length]).replace("text/plain", content_type)
            };
            let (url, _) = start_server([0, body.len() - 1, body.len()].map(build_page).into()).await;
            let options = RangeOptions { start, ..RangeOptions::default() };
            let mut reader = get_stream(&[&url], ClientConfig::default()).open_range(options);
            assert_eq!(reader.read_page().await.unwrap().map(|page| page.data), Some(body.into()));
        }
    }
}

#[tokio::test]
async fn request_a_smaller_page_after_a_failure() {
    let last_page = build_response(200, 0, "stream-up-to-date: true\r\n", "");
    let (url, server) = start_server(vec![DISCONNECT, last_page]).await;
    let config = ClientConfig { retry_timeout: Duration::ZERO, ..ClientConfig::default() };
    let mut reader = get_stream(&[&url], config).open_reader(ReadStart::Beginning);
    assert!(reader.read_page().await.is_err());
    assert_eq!(reader.read_page().await, Ok(None));
    let requests = server.await.unwrap();
    assert!(requests[0].contains("&max_bytes=1048576 ") && requests[1].contains("&max_bytes=262144 "));
}

#[tokio::test]
async fn retry_after_a_download_that_outlasts_the_retry_timeout() {
    let config = ClientConfig { retry_timeout: Duration::from_secs(3), ..ClientConfig::default() };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let page = build_response(200, 3, "stream-up-to-date: true\r\n", "abc");
    tokio::spawn(async move {
        drop(accept_request(&listener).await);
        let (mut connection, _) = accept_request(&listener).await;
        connection.write_all(&page.as_bytes()[..page.len() - 2]).await.unwrap();
        tokio::time::sleep(config.retry_timeout).await;
        connection.write_all(b"b").await.unwrap();
        drop(connection);
        accept_request(&listener).await.0.write_all(page.as_bytes()).await.unwrap();
    });
    let mut reader = get_stream(&[&url], config).open_reader(ReadStart::Beginning);
    assert_eq!(reader.read_page().await.unwrap().unwrap().data, "abc");
}

#[tokio::test]
async fn leave_an_endpoint_that_stalls() {
    let (stalling_url, _) = start_server(vec![STALL.to_owned()]).await;
    let (url, _) = start_server(vec![build_response(200, 4, "", ""); 100]).await;
    let config = ClientConfig { attempt_timeout: Duration::from_millis(200), ..ClientConfig::default() };
    assert_eq!(get_stream(&[&stalling_url, &url], config).get_metadata().await.unwrap().tail, build_token(4));
}

#[tokio::test]
async fn accept_not_found_for_a_delete_only_after_an_unknown_outcome() {
    let not_found = build_response(404, 0, "", r#"{"code":"stream_not_found","detail":"no stream"}"#);
    let refusal = build_response(503, 0, "", r#"{"code":"no_leader","detail":""}"#);
    let (url, _) = start_server(vec![DISCONNECT, not_found.clone(), refusal, not_found]).await;
    let stream = get_stream(&[&url], ClientConfig::default());
    assert_eq!(stream.delete().await, Ok(()));
    let rejection =
        ClientError::Rejected { status: 404, code: "stream_not_found".into(), detail: "no stream".into() };
    assert_eq!(stream.delete().await, Err(rejection));
}

#[tokio::test]
async fn fail_without_retrying_if_no_endpoint_was_ever_reached() {
    let (_socket, url) = bind_refusing_socket();
    let config = ClientConfig { retry_timeout: Duration::MAX, ..ClientConfig::default() };
    let result = get_stream(&[&url], config).delete().await;
    assert!(matches!(result, Err(ClientError::Unavailable { is_outcome_unknown: false, .. })), "{result:?}");
}

#[test]
fn reject_invalid_endpoints() {
    for urls in [&[][..], &["localhost:4437"], &["ftp://localhost"], &["http://localhost?a"], &[""]] {
        assert!(matches!(Client::new(urls, ClientConfig::default()), Err(ClientError::InvalidArgument(_))));
    }
}

#[tokio::test]
async fn batch_concurrent_appends_and_retry_them_separately() {
    let build_line = |index, status, end| {
        format!("{{\"index\":{index},\"status\":{status},\"stream-next-offset\":\"{}\"}}\n", build_token(end))
    };
    let rejection = r#"{"index":2,"status":409,"problem":{"code":"stream_closed","detail":"closed"}}"#;
    // The response ends without a result for item 1.
    let results = format!("{rejection}\n{}", build_line(0, 200, 1));
    let responses = vec![build_response(200, 0, "", &results), build_response(204, 2, "", "")];
    let ([mut first, mut second, mut third], server) =
        open_producers(ClientConfig::default(), responses).await;
    let results = tokio::join!(first.append_bytes("a"), second.append_bytes("b"), third.append_bytes("c"));
    assert_eq!((results.0, results.1), (Ok(build_token(1)), Ok(build_token(2))));
    assert!(matches!(results.2, Err(ClientError::Rejected { code, .. }) if code == "stream_closed"));
    let requests = server.await.unwrap();
    assert!(
        requests[0].starts_with("POST /v1/batch ")
            && requests[0].contains(
                "\"c/d ?é\",\"stream-barrier-index\":\"0\",\"stream-incarnation\":\"7\",\"length\":1}\nb{"
            )
    );
    assert!(requests[1].starts_with("POST /v1/stream/") && requests[1].ends_with("\r\nb"));
}

#[tokio::test]
async fn pipeline_appends_without_batch_endpoint_and_resend_after_gap() {
    let statuses = [(404, 0), (200, 1), (409, 0), (200, 2)];
    let responses = statuses.map(|(status, end)| build_response(status, end, "", ""));
    let ([mut producer], server) = open_producers(ClientConfig::default(), responses.into()).await;
    producer.submit_bytes("a").await.unwrap();
    producer.submit_bytes("b").await.unwrap();
    assert_eq!(producer.flush_appends().await, Ok(Some(build_token(2))));
    let requests = server.await.unwrap();
    assert!(requests[0].starts_with("POST /v1/batch "));
    assert!(requests[3] == requests[2] && requests[3].contains("producer-seq: 1\r\n"));
}

#[tokio::test]
async fn resend_an_append_after_a_gap_without_a_flush() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    // The process keeps this producer's barrier pending, so no other test may use the name.
    let stream =
        Client::new([url], ClientConfig::default()).unwrap().get_stream(&StreamName::parse("gap").unwrap());
    let mut producer = Producer::new(stream, "text/plain".into(), "writer".into(), 0);
    producer.submit_bytes("a").await.unwrap();
    let (mut first_connection, _) = accept_request(&listener).await;
    producer.submit_bytes("b").await.unwrap();
    let (mut second_connection, second_request) = accept_request(&listener).await;
    second_connection.write_all(build_response(409, 0, "", "").as_bytes()).await.unwrap();
    second_connection.read_to_end(&mut Vec::new()).await.unwrap();
    first_connection.write_all(build_response(200, 1, "", "").as_bytes()).await.unwrap();
    let (_, request) = tokio::time::timeout(TEST_TIMEOUT, accept_request(&listener)).await.unwrap();
    assert_eq!(request, second_request);
}

#[tokio::test]
async fn resend_every_submitted_append_in_one_retry() {
    let mut responses = vec![build_response(200, 0, "", ""), DISCONNECT];
    responses.extend([1, 2, 3].map(|end| build_response(200, end, "", "")));
    let (url, _server) = start_server(responses).await;
    let mut producer = get_named_stream(&url, "resent").open_producer().await.unwrap();
    for data in ["a", "b", "c"] {
        producer.submit_bytes(data).await.unwrap();
    }
    assert!(matches!(producer.flush_appends().await, Err(ClientError::Unavailable { .. })));
    assert_eq!(producer.retry_append().await, Ok(build_token(3)));
}

#[tokio::test]
async fn wait_after_overload_instead_of_trying_the_next_endpoint() {
    let body = r#"{"code":"overloaded","detail":""}"#;
    let (first_url, _) = start_server(vec![build_response(503, 0, "retry-after: 3600\r\n", body)]).await;
    let (second_url, _) = start_server(vec![build_response(200, 3, "", "")]).await;
    let config = ClientConfig { retry_timeout: Duration::from_secs(7200), ..ClientConfig::default() };
    let mut producer = create_producer(&[&first_url, &second_url], config);
    assert!(tokio::time::timeout(Duration::from_millis(300), producer.append_bytes("abc")).await.is_err());
}

#[tokio::test]
async fn prefer_retry_after_ms() {
    let headers = "retry-after: 3600\r\nretry-after-ms: 5\r\n";
    let (url, _) =
        start_server(vec![build_response(503, 0, headers, ""), build_response(200, 3, "", "")]).await;
    let config = ClientConfig { retry_timeout: Duration::from_secs(7200), ..ClientConfig::default() };
    let mut producer = create_producer(&[&url], config);
    let result = tokio::time::timeout(Duration::from_secs(120), producer.append_bytes("abc")).await;
    assert_eq!(result, Ok(Ok(build_token(3))));
}

#[tokio::test]
async fn retry_appends_and_tails_after_proxy_errors() {
    for status in [500, 502, 520, 521, 522, 524] {
        let responses = [status, 200, status, 200].map(|status| build_response(status, 3, "", "abc"));
        let (url, _) = start_server(responses.into()).await;
        let mut producer = create_producer(&[&url], ClientConfig::default());
        assert_eq!(producer.append_bytes("abc").await, Ok(build_token(3)), "{status}");
        let mut reader = get_stream(&[&url], ClientConfig::default()).open_tail(ReadStart::Beginning);
        assert_eq!(reader.read_page().await.unwrap().unwrap().data, "abc", "{status}");
    }
}

#[tokio::test]
async fn report_corrupt_storage_without_retrying() {
    let body = r#"{"code":"storage_corrupt","detail":""}"#;
    let (url, _) = start_server(vec![build_response(500, 0, "", body)]).await;
    let mut reader = get_stream(&[&url], ClientConfig::default()).open_reader(ReadStart::Beginning);
    assert!(matches!(reader.read_page().await, Err(ClientError::Rejected { status: 500, .. })));
}

/// Returns a stream of a server that answers every request, including lookups, with one of `responses`.
async fn get_scripted_stream(responses: Vec<String>) -> Stream {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for response in responses {
            let mut connection = BufReader::new(listener.accept().await.unwrap().0);
            while connection.read_line(&mut String::new()).await.unwrap() > 2 {}
            connection.write_all(response.as_bytes()).await.unwrap();
        }
    });
    get_stream(&[&url], ClientConfig::default())
}

async fn create_with_responses(responses: Vec<String>) -> Result<OffsetToken, ClientError> {
    get_scripted_stream(responses).await.create(&CreateOptions::default()).await
}

fn build_lookup(headers: &str) -> String {
    build_response(204, 0, headers, "")
}

fn build_stale_token_refusal() -> String {
    build_response(412, 0, "", r#"{"code":"stale_creation_token","detail":""}"#)
}

#[tokio::test]
async fn repeat_a_refused_patch_only_if_the_stream_would_remember_it() {
    let build_version =
        |version| build_lookup(&format!("{LOOKUP_HEADERS}stream-metadata-version: {version}\r\n"));
    for (is_answer_lost, version, is_repeated) in [(true, 17, true), (true, 18, false), (false, 18, true)] {
        let mut responses = vec![build_version(1)];
        responses.extend(is_answer_lost.then_some(DISCONNECT));
        responses.push(build_response(412, 0, "", r#"{"code":"stale_metadata_version","detail":""}"#));
        responses.extend([build_version(version), build_response(204, 0, "", "")]);
        let result = get_scripted_stream(responses).await.update_metadata(&MetadataPatch::default()).await;
        match result {
            Ok(()) if is_repeated => {}
            Err(ClientError::Unavailable { is_outcome_unknown: true, .. }) if !is_repeated => {}
            result => panic!("version {version}, is_answer_lost = {is_answer_lost}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn repeat_a_creation_whose_unanswered_attempt_had_the_token_of_an_occupied_name() {
    let responses = vec![
        build_lookup(LOOKUP_HEADERS),
        DISCONNECT,
        build_stale_token_refusal(),
        build_lookup("stream-creation-token: 7\r\n"),
        build_response(201, 0, "", ""),
    ];
    assert_eq!(create_with_responses(responses).await, Ok(build_token(0)));
}

#[tokio::test]
async fn send_no_write_after_a_lookup_without_its_conditions() {
    for (headers, missing_header) in [
        ("", "Stream-Creation-Token"),
        ("stream-incarnation: 7\r\nstream-creation-token: 99\r\n", "Stream-Barrier-Index"),
    ] {
        let responses = vec![build_lookup(headers), build_response(201, 0, "", "")];
        assert_eq!(create_with_responses(responses).await, Err(ClientError::UnsupportedNode(missing_header)));
    }
}

/// The refusal answers a proxy's second copy of the `PUT`. The first has created stream 7, which was then deleted.
#[tokio::test]
async fn never_replace_the_refused_token_of_a_free_name() {
    let responses = vec![
        build_lookup("stream-creation-token: 6\r\n"),
        build_stale_token_refusal(),
        build_lookup("stream-creation-token: 7\r\n"),
        build_response(201, 0, "", ""),
    ];
    let result = create_with_responses(responses).await;
    assert!(matches!(result, Err(ClientError::Rejected { status: 412, .. })), "{result:?}");
}

#[tokio::test]
async fn fence_through_the_producers_client_if_the_reader_may_not_write() {
    let refusal = build_response(503, 0, "stream-error-code: no_leader\r\n", "");
    for (failure, reader_statuses, expected_header) in [
        (refusal, &[401, 200, 200][..], "stream-barrier: 1\r\n"),
        (DISCONNECT, &[401, 200], "producer-seq: 0\r\n"),
    ] {
        let (writer_url, writer_server) = start_server(vec![failure, build_response(200, 3, "", "")]).await;
        let responses = reader_statuses.iter().map(|&status| build_response(status, 3, "", ""));
        let (reader_url, _) = start_server(responses.collect()).await;
        let config = ClientConfig { retry_timeout: Duration::ZERO, ..ClientConfig::default() };
        let [writer, reader] = [writer_url, reader_url]
            .map(|url| Client::new([url], config).unwrap().get_stream(&StreamName::parse("fenced").unwrap()));
        let mut producer = Producer::new(writer, "text/plain".into(), "writer".into(), 0);
        producer.append_bytes("abc").await.unwrap_err();
        assert_eq!(reader.get_metadata().await.unwrap().tail, build_token(3));
        assert!(writer_server.is_finished());
        assert!(writer_server.await.unwrap()[1].contains(expected_header));
    }
}

fn get_named_stream(url: &str, name: &str) -> Stream {
    let config = ClientConfig { retry_timeout: Duration::ZERO, ..ClientConfig::default() };
    Client::new([url], config).unwrap().get_stream(&StreamName::parse(name).unwrap())
}

fn create_named_producer(stream: &Stream) -> Producer {
    Producer::new(stream.clone(), "text/plain".into(), "writer".into(), 0)
}

#[tokio::test]
async fn store_an_append_that_a_proxy_has_refused_before_a_read() {
    for status in [408, 429, 503, 530] {
        let responses = [status, 200, 200].map(|status| build_response(status, 3, "", ""));
        let (url, server) = start_server(responses.into()).await;
        let stream = get_named_stream(&url, &format!("proxy-{status}"));
        let mut producer = create_named_producer(&stream);
        producer.append_bytes("abc").await.unwrap_err();
        stream.get_metadata().await.unwrap();
        assert!(server.is_finished(), "no request has repeated the append after status {status}");
        let requests = server.await.unwrap();
        assert_eq!(requests[0], requests[1]);
    }
}

#[tokio::test]
async fn read_only_a_closed_stream_if_its_producer_cannot_be_fenced() {
    let build_empty_response = |status, headers| build_response(status, 3, headers, "");
    let [refusal, open, closed] = [
        (401, "stream-error-code: token_expired\r\n"),
        (200, "stream-incarnation: 7\r\n"),
        (200, "stream-incarnation: 7\r\nstream-closed: true\r\n"),
    ]
    .map(|(status, headers)| build_empty_response(status, headers));
    let responses = [
        &[DISCONNECT][..],
        // Each read sends the append, with both tokens after a 401, and then the barrier.
        &[build_empty_response(404, ""), build_empty_response(404, "")],
        &[refusal.clone(), refusal.clone(), refusal.clone(), open, refusal.clone()],
        &[refusal.clone(), refusal.clone(), refusal, closed.clone(), closed],
    ];
    let (url, _server) = start_server(responses.concat()).await;
    let stream = get_named_stream(&url, "expired");
    let mut producer = create_named_producer(&stream);
    producer.append_bytes("abc").await.unwrap_err();
    // The 404 has no error code, so it is a proxy's.
    for expected_status in [404, 401] {
        let result = stream.get_metadata().await;
        assert!(
            matches!(result, Err(ClientError::Rejected { status, .. }) if status == expected_status),
            "{result:?}"
        );
    }
    assert_eq!(stream.get_metadata().await.unwrap().tail, build_token(3));
}

#[tokio::test]
async fn send_no_append_after_a_flush_was_cancelled_during_the_lookup() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = get_named_stream(&format!("http://{}", listener.local_addr().unwrap()), "unbound");
    let mut producer = create_named_producer(&stream);
    producer.submit_bytes("abc").await.unwrap();
    let mut lookup_connection = BufReader::new(listener.accept().await.unwrap().0);
    while lookup_connection.read_line(&mut String::new()).await.unwrap() > 2 {}
    tokio::time::timeout(Duration::ZERO, producer.flush_appends()).await.unwrap_err();
    _ = lookup_connection.write_all(build_lookup(LOOKUP_HEADERS).as_bytes()).await;
    let request = tokio::time::timeout(Duration::from_millis(500), accept_request(&listener)).await;
    assert!(request.is_err(), "{request:?}");

    let answer_append = async {
        let (mut connection, _) = accept_request(&listener).await;
        connection.write_all(build_response(200, 3, "", "").as_bytes()).await.unwrap();
    };
    assert_eq!(tokio::join!(producer.retry_append(), answer_append).0, Ok(build_token(3)));
}

#[tokio::test]
async fn read_only_after_the_barrier_of_an_aborted_task() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = get_named_stream(&format!("http://{}", listener.local_addr().unwrap()), "aborted");
    let mut producer = create_named_producer(&stream);
    let task = tokio::spawn(async move { producer.append_bytes("abc").await });
    let _append = accept_request(&listener).await;
    task.abort();
    // No barrier gets an answer, so the read must not start.
    let mut connections = Vec::new();
    let accept_barriers = async {
        loop {
            let (connection, request) = accept_request(&listener).await;
            assert!(request.contains("stream-barrier: 1\r\n"), "{request}");
            connections.push(connection);
            // One is that of the dropped producer, and one that of the reader.
            if connections.len() == 2 {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        result = stream.get_metadata() => panic!("{result:?}"),
        result = tokio::time::timeout(TEST_TIMEOUT, accept_barriers) => result.unwrap(),
    }
}

#[tokio::test]
async fn append_nothing_after_a_read_in_a_task_that_was_aborted_during_its_poll() {
    let (_socket, url) = bind_refusing_socket();
    let stream = get_named_stream(&url, "aborted-during-poll");
    let mut producer = create_named_producer(&stream);
    let (handle_sender, handle_receiver) = tokio::sync::oneshot::channel::<tokio::task::AbortHandle>();
    let task = tokio::spawn(async move {
        // These two steps stand in for another thread. The second is the start of every read.
        handle_receiver.await.unwrap().abort();
        stream.fence_dropped_producers().await.unwrap();
        producer.submit_bytes("abc").await
    });
    handle_sender.send(task.abort_handle()).unwrap();
    assert!(task.await.is_err_and(|error| error.is_cancelled()));
}

#[tokio::test]
async fn take_no_proxy_404_for_a_missing_stream() {
    let (url, _server) = start_server(vec![DISCONNECT, build_response(404, 0, "", "")]).await;
    let result = get_stream(&[&url], ClientConfig::default()).delete().await;
    assert!(matches!(result, Err(ClientError::Rejected { status: 404, .. })), "{result:?}");

    let responses =
        vec![build_response(404, 0, "", ""), build_response(404, 0, "", ""), build_response(201, 0, "", "")];
    let result = create_with_responses(responses).await;
    assert!(matches!(&result, Err(ClientError::Rejected { code, .. }) if code.is_empty()), "{result:?}");
}

#[tokio::test]
async fn take_no_proxy_page_for_a_barrier() {
    let page = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n".to_owned();
    let (url, _server) = start_server(vec![DISCONNECT, page, build_response(200, 0, "", "")]).await;
    let stream = get_named_stream(&url, "page");
    let mut producer = create_named_producer(&stream);
    producer.append_bytes("abc").await.unwrap_err();
    assert_eq!(stream.get_metadata().await.err(), Some(ClientError::InvalidResponse("Stream-Next-Offset")));
}

#[tokio::test]
async fn take_no_proxy_page_for_a_deletion_or_a_fence() {
    let page = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n".to_owned();
    let (url, _server) = start_server(vec![page; 3]).await;
    let stream = get_named_stream(&url, "blocked");
    let mut successor = Producer::new(stream.clone(), "text/plain".into(), "writer".into(), 1);
    for result in [stream.delete().await, stream.purge().await, successor.flush_appends().await.map(drop)] {
        assert!(matches!(result, Err(ClientError::Rejected { status: 200, .. })), "{result:?}");
    }
}

/// Returns a complete response of `POST /v1/read`. Each event is an index, its other fields, and its next offset.
fn build_event_response(events: &[(usize, &str, Option<u64>)]) -> String {
    let format_event = |&(index, fields, offset): &(usize, &str, Option<u64>)| {
        let offset = offset.map(|offset| format!(",\"next_offset\":\"{}\"", build_token(offset)));
        format!("data:{{\"index\":{index},{fields}{}}}\n\n", offset.unwrap_or_default())
    };
    let body: String = events.iter().map(format_event).collect();
    build_response(200, 0, "", &body).replace("text/plain\r\n", "text/event-stream\r\n")
}

#[tokio::test]
async fn resume_tail_set_after_partial_message_unavailable_item_and_refused_token() {
    let start = r#""data":"W10=","content_type":"application/json""#;
    let unavailable = r#""status":503,"problem":{"code":"no_leader","detail":"","status":503}"#;
    let (url, server) = start_server(vec![
        build_event_response(&[(0, start, Some(4)), (0, r#""data":"WzE=","partial":true"#, None)]),
        build_event_response(&[(0, unavailable, None)]),
        build_response(401, 0, "", ""),
        build_event_response(&[
            (0, r#""data":"","content_type":"application/json","partial":true"#, None),
            (0, r#""data":"Ml0=","close_reason":"failed""#, Some(7)),
        ]),
    ])
    .await;
    let mut tails = Client::new([url], ClientConfig::default()).unwrap().open_tails();
    tails.add_stream(&StreamName::parse("s/").unwrap(), ReadStart::Tail);
    assert!(matches!(tails.read_event().await, Err(ClientError::Rejected { status: 401, .. })));
    let page = Page { data: "[12]".into(), media_type: MediaType::Json, end: build_token(7) };
    for event in [TailEvent::Page(page), TailEvent::Closed(CloseReason::Failed)] {
        assert_eq!(tails.read_event().await, Ok(Some((StreamName::parse("s").unwrap(), event))));
    }
    assert_eq!(tails.read_event().await, Ok(None));
    let requests = server.await.unwrap();
    assert!(requests[0].contains(r#""offset":"now""#), "{}", requests[0]);
    let expected_fields = format!(r#""offset":"{}","partial_bytes":2"#, build_token(4));
    assert!(requests[1..].iter().all(|request| request.contains(&expected_fields)), "{requests:?}");
}

#[tokio::test]
async fn report_unavailable_item_and_unreachable_cluster_of_tail_set() {
    let (_socket, refusing_url) = bind_refusing_socket();
    let unavailable = r#""status":503,"problem":{"code":"no_leader","detail":"","status":503}"#;
    let (url, _server) = start_server(vec![build_event_response(&[(0, unavailable, None)])]).await;
    let open_tails = |url: &str, retry_timeout| {
        let client = Client::new([url], ClientConfig { retry_timeout, ..ClientConfig::default() }).unwrap();
        let mut tails = client.open_tails();
        tails.add_stream(&StreamName::parse("s").unwrap(), ReadStart::Beginning);
        tails
    };
    let result = open_tails(&url, Duration::ZERO).read_event().await;
    assert!(matches!(
        result,
        Ok(Some((_, TailEvent::Failed(ClientError::Unavailable { .. }, ReadStart::Beginning))))
    ));
    let result = open_tails(&refusing_url, Duration::MAX).read_event().await;
    assert!(matches!(result, Err(ClientError::Unavailable { is_outcome_unknown: false, .. })), "{result:?}");
}
