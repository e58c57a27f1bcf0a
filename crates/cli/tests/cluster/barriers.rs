//! `Stream-Barrier`, `Stream-Barrier-Index`, and keep-alives that name their producer.

use tailwater_testkit::{ClusterOptions, HttpResponse};

use crate::incarnations::{CLOSED, INCARNATION, create_stream, delete_stream, look_up_header, send_tuple};
use crate::support::{
    BINARY_TYPE, assert_problem, get_next_offset, send_once, send_with_retries, start_cluster,
};

const BARRIER: &str = "stream-barrier";
const INDEX: &str = "stream-barrier-index";
const KEEP_ALIVE: (&str, &str) = ("stream-keep-alive", "true");

fn send_barrier(url: &str, stream_id: &str, index: &str) -> HttpResponse {
    send_with_retries("POST", url, &[(INCARNATION, stream_id), (BARRIER, index)], b"")
}

#[test]
fn refuse_each_unstored_attempt_from_before_a_barrier() {
    let cluster = start_cluster(ClusterOptions::default());
    let url = cluster.get_stream_url(0, "s");
    let stream_id = create_stream(&url, &[], b"");
    let [old, new] = ["0", "1"].map(|index| [(INCARNATION, &*stream_id), (INDEX, index)]);
    assert_eq!(send_tuple(&url, ["p", "0", "0"], &old, b"one").status, 200);
    for index in ["1", "1", "0"] {
        let response = send_barrier(&url, &stream_id, index);
        assert_eq!((response.status, response.get_header(INDEX)), (204, Some("1")));
        assert_eq!(get_next_offset(&response).offset.0, 3);
    }
    for response in [
        send_tuple(&url, ["p", "0", "1"], &old, b"late"),
        send_tuple(&url, ["p", "0", "2"], &old, b"late"),
        send_tuple(&url, ["unknown", "0", "0"], &old, &[0; 100_000]),
        send_tuple(&url, ["p", "0", "1"], &[old[0], old[1], ("if-match", "*")], b"late"),
        send_tuple(&url, ["p", "0", "1"], &[old[0], old[1], CLOSED], b""),
        send_with_retries("POST", &url, &[old[0], old[1], BINARY_TYPE], b"late"),
    ] {
        assert_problem(&response, 409, "stale_barrier_index");
        assert_eq!(response.get_header(INDEX), Some("1"));
    }
    let item = format!(
        r#"{{"stream":"s","length":0,"stream-closed":true,"stream-incarnation":"{stream_id}","{INDEX}":0}}"#
    );
    let result = send_with_retries("POST", &url.replace("/stream/s", "/batch"), &[], item.as_bytes());
    let result: serde_json::Value = serde_json::from_str(&result.get_text()).unwrap();
    assert_eq!((&result["problem"]["code"], &result[INDEX]), (&"stale_barrier_index".into(), &"1".into()));

    let retry = send_tuple(&url, ["p", "0", "0"], &old, b"one");
    assert_eq!((retry.status, get_next_offset(&retry).offset.0), (204, 3));
    assert_eq!(get_next_offset(&send_tuple(&url, ["p", "0", "1"], &new, b"two")).offset.0, 6);
    assert_eq!(send_with_retries("GET", &url, &[], b"").get_text(), "onetwo");
}

#[test]
fn keep_a_barrier_index_for_each_incarnation() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let (url, fork_url) = (cluster.get_stream_url(0, "s"), cluster.get_stream_url(0, "fork"));
    for (url, header) in [(&url, BINARY_TYPE), (&fork_url, ("stream-forked-from", "/v1/stream/s"))] {
        let creation = send_with_retries("PUT", url, &[header], b"");
        assert_eq!((creation.status, creation.get_header(INDEX)), (201, Some("0")));
        assert_eq!(send_barrier(url, creation.get_header(INCARNATION).unwrap(), "1").status, 204);
        let confirmation = send_with_retries("PUT", url, &[header], b"");
        assert_eq!((confirmation.status, confirmation.get_header(INDEX)), (200, Some("1")));
        assert_eq!(look_up_header(url, INDEX).as_deref(), Some("1"));
    }
    let old_id = look_up_header(&fork_url, INCARNATION).unwrap();
    delete_stream(&fork_url);
    assert_eq!(look_up_header(&fork_url, INDEX), None);
    assert_problem(&send_barrier(&fork_url, &old_id, "2"), 404, "stream_not_found");
    let new_id = create_stream(&fork_url, &[CLOSED], b"");
    assert_problem(&send_barrier(&fork_url, &old_id, "1"), 410, "stream_recreated");
    // A restore or a forced recovery closes the stream, and can lose the index that a client knows.
    let response = send_barrier(&fork_url, &new_id, "7");
    assert_eq!((response.get_header(CLOSED.0), response.get_header(INDEX)), (Some("true"), Some("0")));
    let response = send_tuple(&fork_url, ["p", "0", "0"], &[(INCARNATION, &new_id), (INDEX, "7")], b"x");
    assert_problem(&response, 409, "stream_closed");
}

#[test]
fn refuse_invalid_barrier_headers_without_a_change() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let url = cluster.get_stream_url(0, "s");
    let stream_id = create_stream(&url, &[], b"one");
    let (incarnation, barrier, index) = ((INCARNATION, &*stream_id), (BARRIER, "1"), (INDEX, "0"));
    assert_problem(&send_barrier(&url, &stream_id, "2"), 400, "barrier_index_too_high");
    let response = send_tuple(&url, ["p", "0", "0"], &[incarnation, (INDEX, "1")], b"x");
    assert_problem(&response, 400, "barrier_index_too_high");
    for response in [
        send_barrier(&url, &stream_id, "-1"),
        send_barrier(&url, &stream_id, "true"),
        send_once("POST", &url, &[barrier], b""),
        send_once("POST", &url, &[incarnation, barrier, BINARY_TYPE], b"x"),
        send_once("POST", &url, &[incarnation, barrier, CLOSED], b""),
        send_once("POST", &url, &[index, BINARY_TYPE], b"x"),
        send_once("PUT", &url, &[index], b""),
        send_once("DELETE", &url, &[incarnation, index], b""),
        send_once("POST", &url.replace("/stream/s", "/trim/s?offset=1"), &[incarnation, index], b""),
        send_once("POST", &url.replace("/stream/s", "/batch"), &[index], b""),
    ] {
        assert_problem(&response, 400, "invalid_header");
    }
    assert_eq!(look_up_header(&url, INDEX).as_deref(), Some("0"));
    assert_eq!(send_with_retries("GET", &url, &[], b"").get_text(), "one");
}

#[test]
fn report_the_state_of_an_epoch_to_its_keep_alive() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let url = cluster.get_stream_url(0, "s");
    create_stream(&url, &[], b"");
    // The last two producers have rows of their own.
    for id in ["a", "b", "c", "d", "e", "f"] {
        let build_headers = |epoch| [KEEP_ALIVE, ("producer-id", id), ("producer-epoch", epoch)];
        let send_keep_alive = |epoch| send_with_retries("POST", &url, &build_headers(epoch), b"");
        let fetch_sequence =
            |epoch| send_keep_alive(epoch).get_header("producer-expected-seq").unwrap().to_owned();
        assert_eq!(fetch_sequence("3"), "0");
        assert_eq!(send_tuple(&url, [id, "2", "0"], &[], b"x").status, 200);
        assert_eq!([fetch_sequence("3"), fetch_sequence("2")], ["0", "1"]);
        assert_problem(&send_keep_alive("1"), 403, "stale_epoch");
        assert_problem(&send_once("POST", &url, &build_headers("2"), b"x"), 400, "invalid_header");
    }
    assert_eq!(send_with_retries("GET", &url, &[], b"").get_text(), "xxxxxx");
}
