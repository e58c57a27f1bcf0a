//! Requests that arrive after their stream was deleted, re-created or closed, or their producer has failed.

use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster};
use tailwater_types::StreamName;

use crate::support::{
    BINARY_TYPE, assert_problem, get_next_offset, send_once, send_with_retries, start_cluster,
};

type Headers<'a> = &'a [(&'a str, &'a str)];

pub const CLOSED: (&str, &str) = ("stream-closed", "true");
pub const INCARNATION: &str = "stream-incarnation";
const CREATION_TOKEN: &str = "stream-creation-token";

/// Returns the value of `header` in the lookup of the stream at `url`.
pub fn look_up_header(url: &str, header: &str) -> Option<String> {
    let response = send_with_retries("HEAD", &format!("{url}?incarnation=true"), &[], b"");
    assert_eq!(response.status, 204);
    response.get_header(header).map(str::to_owned)
}

/// Returns the new incarnation.
pub fn create_stream(url: &str, headers: Headers<'_>, body: &[u8]) -> String {
    let response = send_with_retries("PUT", url, headers, body);
    assert_eq!(response.status, 201, "{}", response.get_text());
    response.get_header(INCARNATION).unwrap().to_owned()
}

pub fn delete_stream(url: &str) {
    assert_eq!(send_with_retries("DELETE", url, &[], b"").status, 204);
}

pub fn send_tuple(
    url: &str,
    [id, epoch, sequence]: [&str; 3],
    headers: Headers<'_>,
    body: &[u8],
) -> HttpResponse {
    let tuple = [BINARY_TYPE, ("producer-id", id), ("producer-epoch", epoch), ("producer-seq", sequence)];
    send_with_retries("POST", url, &[&tuple, headers].concat(), body)
}

#[test]
fn refuse_every_write_for_an_earlier_incarnation() {
    let cluster = start_cluster(ClusterOptions::default());
    let url = cluster.get_stream_url(0, "s");
    let old_id = create_stream(&url, &[], b"old");
    delete_stream(&url);
    assert_eq!(look_up_header(&url, INCARNATION), None);
    assert_eq!(send_once("HEAD", &url, &[], b"").get_header("stream-error-code"), Some("stream_not_found"));
    let new_id = create_stream(&url, &[], b"");
    assert_eq!(look_up_header(&url, INCARNATION).as_ref(), Some(&new_id));
    let (old, new) = ((INCARNATION, &*old_id), (INCARNATION, &*new_id));
    assert_eq!(send_tuple(&url, ["p", "0", "0"], &[new], b"new").status, 200);

    let fork_headers = [("stream-forked-from", "/v1/stream/s"), ("stream-source-incarnation", &old_id)];
    let fence_headers = [old, ("producer-fence", "true"), ("producer-id", "p"), ("producer-epoch", "0")];
    for response in [
        send_tuple(&url, ["p", "0", "0"], &[old], b"old"),
        send_tuple(&url, ["p", "0", "1"], &[old, ("if-match", "*")], b"old"),
        send_with_retries("POST", &url, &[old, BINARY_TYPE], &[0; 100_000]),
        send_with_retries("POST", &url, &[old, CLOSED], b""),
        send_with_retries("POST", &url, &[old, ("stream-keep-alive", "true")], b""),
        send_with_retries("POST", &url, &fence_headers, b""),
        send_with_retries("POST", &url.replace("/stream/s", "/trim/s?offset=1"), &[old], b""),
        send_with_retries("PUT", &cluster.get_stream_url(0, "fork"), &fork_headers, b""),
        send_with_retries("DELETE", &format!("{url}?purge=true"), &[old], b""),
        send_with_retries("DELETE", &url, &[old], b""),
    ] {
        assert_problem(&response, 410, "stream_recreated");
    }
    let batch_url = url.replace("/stream/s", "/batch");
    let item = format!(r#"{{"stream":"s","length":0,"stream-closed":true,"stream-incarnation":"{old_id}"}}"#);
    assert!(send_once("POST", &batch_url, &[], item.as_bytes()).get_text().contains("stream_recreated"));
    assert_problem(&send_once("POST", &batch_url, &[new], item.as_bytes()), 400, "invalid_header");
    assert_problem(&send_once("PUT", &url, &[new], b""), 400, "invalid_header");

    assert_eq!(send_tuple(&url, ["p", "0", "1"], &[new], b"er").status, 200);
    assert_eq!(send_with_retries("GET", &url, &[], b"").get_text(), "newer");
    assert_eq!(send_with_retries("DELETE", &url, &[new], b"").status, 204);
}

/// Creates and deletes more streams than the group of `name` remembers.
fn evict_removals(cluster: &TestCluster, name: &str) {
    let token = look_up_header(&cluster.get_stream_url(0, name), CREATION_TOKEN).unwrap();
    remove_other_streams(cluster, name, 1025);
    // Without its segment, a token is checked only against the history.
    let (token, _) = token.split_once('-').unwrap();
    let response =
        send_with_retries("PUT", &cluster.get_stream_url(0, name), &[(CREATION_TOKEN, token)], b"");
    assert_problem(&response, 412, "stale_creation_token");
}

/// Creates and deletes `stream_count` streams in the group of `name`.
fn remove_other_streams(cluster: &TestCluster, name: &str, stream_count: usize) {
    let group_count = cluster.get_cluster_status(0)["groups_total"].as_u64().unwrap() as u32;
    let get_group = |name: &str| StreamName::parse(name).unwrap().get_group(group_count);
    let other_names = (0..).map(|index| format!("other-{index}"));
    let other_names = other_names.filter(|other_name| get_group(other_name) == get_group(name));
    let urls: Vec<_> = other_names.take(stream_count).map(|name| cluster.get_stream_url(0, &name)).collect();
    std::thread::scope(|scope| {
        for thread_urls in urls.chunks(32) {
            scope.spawn(move || {
                for url in thread_urls {
                    create_stream(url, &[], b"");
                    delete_stream(url);
                }
            });
        }
    });
}

#[test]
fn accept_a_token_after_many_removals_in_a_cluster_of_few_groups() {
    let cluster = start_cluster(ClusterOptions::default());
    let url = cluster.get_stream_url(0, "s");
    // A group's first creation with a token extends its history.
    create_stream(&url, &[(CREATION_TOKEN, &look_up_header(&url, CREATION_TOKEN).unwrap())], b"");
    delete_stream(&url);
    let token = look_up_header(&url, CREATION_TOKEN).unwrap();
    remove_other_streams(&cluster, "s", 300);
    create_stream(&url, &[(CREATION_TOKEN, &token)], b"");
}

#[test]
fn accept_tokens_of_unused_names_after_more_removals_than_the_group_remembers() {
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..ClusterOptions::default() });
    create_stream(&cluster.get_stream_url(0, "source"), &[], b"");
    let urls = ["stream", "fork", "deleted"].map(|name| cluster.get_stream_url(0, name));
    let tokens = urls.each_ref().map(|url| look_up_header(url, CREATION_TOKEN).unwrap());
    remove_other_streams(&cluster, "stream", 1100);
    create_stream(&urls[0], &[(CREATION_TOKEN, &tokens[0])], b"");
    create_stream(
        &urls[1],
        &[(CREATION_TOKEN, &tokens[1]), ("stream-forked-from", "/v1/stream/source")],
        b"",
    );
    // This stream's tombstone is on the second page of the search.
    create_stream(&urls[2], &[(CREATION_TOKEN, &tokens[2])], b"");
    delete_stream(&urls[2]);
    let response = send_with_retries("PUT", &urls[2], &[(CREATION_TOKEN, &tokens[2])], b"");
    assert_problem(&response, 412, "stale_creation_token");
}

#[test]
fn create_at_most_one_stream_for_each_token() {
    let cluster = start_cluster(ClusterOptions::default());
    let [source_url, url] = ["source", "s"].map(|name| cluster.get_stream_url(0, name));
    create_stream(&source_url, &[], b"secret");
    for kind in [BINARY_TYPE, ("stream-forked-from", "/v1/stream/source")] {
        let send_creation =
            |token: &str| send_with_retries("PUT", &url, &[kind, (CREATION_TOKEN, token)], b"");
        let first_token = look_up_header(&url, CREATION_TOKEN).unwrap();
        assert_eq!(send_creation(&first_token).status, 201);
        let second_token = look_up_header(&url, CREATION_TOKEN).unwrap();
        let send_late_attempts = || [&first_token, &second_token].map(|token| send_creation(token).status);
        assert_eq!(send_late_attempts(), [200, 200]);
        delete_stream(&url);
        assert_eq!(send_late_attempts(), [412, 412]);
        evict_removals(&cluster, "s");
        assert_eq!(send_late_attempts(), [412, 412]);
        assert_problem(&send_creation("9999999999"), 412, "stale_creation_token");
    }

    // A refused creation removes an expired stream, so that the next token is valid.
    create_stream(&url, &[("stream-expires-at", "2020-01-01T00:00:00Z")], b"");
    let send_creation = || {
        let token = look_up_header(&url, CREATION_TOKEN).unwrap();
        send_with_retries("PUT", &url, &[(CREATION_TOKEN, &token)], b"").status
    };
    assert!(send_creation() == 201 || send_creation() == 201);
}

#[test]
fn fence_an_epoch_without_using_the_next_one() {
    let cluster = start_cluster(ClusterOptions::default());
    let url = cluster.get_stream_url(0, "s");
    create_stream(&url, &[], b"");
    // The last two producers have rows of their own.
    for (index, id) in ["a", "b", "c", "d", "e", "f"].into_iter().enumerate() {
        let headers = [("producer-fence", "true"), ("producer-id", id), ("producer-epoch", "3")];
        let send_fence = || assert_eq!(send_with_retries("POST", &url, &headers, b"").status, 204);
        let has_appended = index % 2 == 1;
        let original_offset =
            has_appended.then(|| get_next_offset(&send_tuple(&url, [id, "3", "0"], &[], b"-")).to_string());
        send_fence();
        let late_tuple = [id, "3", if has_appended { "1" } else { "0" }];
        assert_problem(&send_tuple(&url, late_tuple, &[], b"late"), 403, "stale_epoch");
        let retry = send_tuple(&url, [id, "3", "0"], &[], b"-");
        assert_problem(&retry, 403, "stale_epoch");
        assert_eq!(retry.get_header("stream-next-offset"), original_offset.as_deref());
        assert_eq!(send_tuple(&url, [id, "4", "0"], &[], b"0").status, 200);
        send_fence();
        assert_eq!(send_tuple(&url, [id, "4", "1"], &[], b"1").status, 200);
        assert_problem(&send_once("POST", &url, &headers, b"x"), 400, "invalid_header");
    }
    assert_eq!(send_with_retries("GET", &url, &[], b"").get_text(), "01-01".repeat(3));
}

#[test]
fn answer_closing_request_with_the_final_offset() {
    let cluster = start_cluster(ClusterOptions::default());
    let url = cluster.get_stream_url(0, "s");
    assert_eq!(send_with_retries("PUT", &url, &[], b"").status, 201);
    for _ in 0..2 {
        let response = send_tuple(&url, ["p", "0", "0"], &[], b"one");
        assert_eq!(get_next_offset(&response).offset.0, 3);
        let response = send_tuple(&url, ["p", "0", "1"], &[CLOSED], b"two");
        assert_eq!((get_next_offset(&response).offset.0, response.get_header(CLOSED.0)), (6, Some("true")));
    }
    let response = send_tuple(&url, ["p", "0", "0"], &[CLOSED], b"");
    assert_problem(&response, 409, "stream_closed");
    assert_eq!(get_next_offset(&response).offset.0, 6);
}

#[test]
fn refuse_the_token_of_an_expired_stream_that_is_not_yet_removed() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let url = cluster.get_stream_url(0, "s");
    let token = look_up_header(&url, CREATION_TOKEN).unwrap();
    let headers = [(CREATION_TOKEN, &token[..]), ("stream-expires-at", "2020-01-01T00:00:00Z")];
    create_stream(&url, &headers, b"expired");
    assert_problem(&send_with_retries("PUT", &url, &headers, b"expired"), 412, "stale_creation_token");
}

#[test]
fn confirm_a_retried_creation_after_its_stream_was_closed() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    create_stream(&cluster.get_stream_url(0, "source"), &[], b"");
    for (name, kind) in [("s", BINARY_TYPE), ("fork", ("stream-forked-from", "/v1/stream/source"))] {
        let url = cluster.get_stream_url(0, name);
        let first_token = look_up_header(&url, CREATION_TOKEN).unwrap();
        create_stream(&url, &[kind, (CREATION_TOKEN, &first_token)], b"");
        assert_eq!(send_with_retries("POST", &url, &[CLOSED], b"").status, 204);
        let response = send_with_retries("PUT", &url, &[kind, (CREATION_TOKEN, &first_token)], b"");
        assert_eq!((response.status, response.get_header(CLOSED.0)), (200, Some("true")));

        let later_token = look_up_header(&url, CREATION_TOKEN).unwrap();
        let other_configuration = [kind, (CREATION_TOKEN, &first_token), ("stream-ttl", "100")];
        for headers in [&[kind][..], &[kind, (CREATION_TOKEN, &later_token)], &other_configuration] {
            assert_eq!(send_with_retries("PUT", &url, headers, b"").status, 409);
        }
    }
}
