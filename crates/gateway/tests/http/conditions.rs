//! Entity tags, `If-Match` and `If-None-Match`.

use futures::future::join_all;
use tailwater_gateway::GatewayConfig;
use tailwater_types::ClusterId;

use crate::client::{CLOSED, Client, TEXT};
use crate::server::{run_test, run_test_with_config};

async fn fetch_entity_tag(client: &Client) -> String {
    client.send("HEAD", "s", &[], "").await.get_header("etag").unwrap().to_owned()
}

#[test]
fn refuse_requests_with_outdated_entity_tag() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], "ab").await;
        let earlier_incarnation = fetch_entity_tag(&client).await;
        assert_eq!(client.send("DELETE", "s", &[("if-match", "*")], "").await.get_status(), 204);
        client.create_stream("s", &[TEXT], "a").await;
        let earlier_tail = fetch_entity_tag(&client).await;
        client.append_bytes("s", &[TEXT, ("if-match", "\"x\""), ("if-match", &earlier_tail)], "b").await;
        let current = fetch_entity_tag(&client).await;
        for tag in [&earlier_incarnation, &earlier_tail, &format!("W/{earlier_tail}"), "\"x\"", ""] {
            for (method, body) in [("POST", "c"), ("DELETE", ""), ("PUT", ""), ("GET", "")] {
                let reply = client.send(method, "s", &[TEXT, ("if-match", tag)], body).await;
                reply.assert_problem(412, "precondition_failed").await;
            }
        }
        assert_eq!(client.send("GET", "s", &[("if-match", &current)], "").await.read_body().await, "ab");
        client.append_bytes("s", &[CLOSED, ("if-match", &current)], "").await;
        assert_eq!(client.send("DELETE", "s", &[("if-match", &current)], "").await.get_status(), 412);
        let closed = fetch_entity_tag(&client).await;
        assert_eq!(client.send("DELETE", "s", &[("if-match", &closed)], "").await.get_status(), 204);
        assert_eq!(client.send("DELETE", "s", &[("if-match", &closed)], "").await.get_status(), 404);
    });
}

#[test]
fn store_one_of_concurrent_conditional_appends_and_answer_its_retry() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], "").await;
        let tag = fetch_entity_tag(&client).await;
        let send_append = async |id| {
            let headers = [
                TEXT,
                ("if-match", &tag),
                ("producer-id", id),
                ("producer-epoch", "0"),
                ("producer-seq", "0"),
            ];
            client.send("POST", "s", &headers, "x").await.get_status()
        };
        for expected_statuses in [[200, 412, 412], [204, 412, 412]] {
            let mut statuses = join_all(["p", "q", "r"].map(&send_append)).await;
            statuses.sort_unstable();
            assert_eq!(statuses, expected_statuses);
        }
        assert_eq!(client.send_get("s").await.read_body().await, "x");
    });
}

#[test]
fn condition_creation_on_existence_and_refuse_unenforceable_conditions() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        for (header, status) in
            [("if-match", 412), ("if-none-match", 201), ("if-none-match", 412), ("if-match", 200)]
        {
            assert_eq!(client.send("PUT", "s", &[(header, "*")], "a").await.get_status(), status, "{header}");
        }
        let headers = [("if-match", "\"x\""), ("stream-forked-from", "/v1/stream/s")];
        for (method, target) in [
            ("DELETE", "s?purge=true"),
            ("POST", "/v1/trim/s?offset=1"),
            ("POST", "/v1/batch"),
            ("PUT", "fork"),
        ] {
            client.send(method, target, &headers, "").await.assert_problem(400, "invalid_header").await;
        }
    });
}

#[test]
fn distinguish_entity_tags_of_two_clusters() {
    let mut old_tag = String::new();
    for (cluster_id, content) in [(ClusterId(1), "old"), (ClusterId(2), "new")] {
        run_test_with_config(GatewayConfig { cluster_id, ..GatewayConfig::default() }, async |server| {
            let client = server.create_http1_client();
            client.create_stream("s", &[TEXT], content).await;
            assert_eq!(client.send("DELETE", "s", &[("if-match", &old_tag)], "").await.get_status(), 412);
            let reply = client.send("GET", "s", &[("if-none-match", &old_tag)], "").await;
            old_tag = reply.get_header("etag").unwrap().to_owned();
            assert_eq!(reply.read_body().await, content);
        });
    }
}

#[test]
fn answer_head_requests_that_a_proxy_forwards_as_get() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT, ("stream-ttl", "600")], "text").await;
        for (target, specific_header) in
            [("s?incarnation=true", "stream-creation-token"), ("s?metadata=true", "stream-ttl")]
        {
            let (head_reply, get_reply) =
                (client.send("HEAD", target, &[], "").await, client.send_get(target).await);
            assert_eq!(get_reply.get_status(), head_reply.get_status(), "{target}");
            for name in ["stream-incarnation", "stream-cluster", specific_header] {
                assert_eq!(
                    get_reply.get_header(name),
                    Some(head_reply.get_header(name).unwrap()),
                    "{target}"
                );
            }
            assert_eq!(get_reply.get_header("cache-control"), Some("no-store"));
            assert_eq!(get_reply.read_body().await, "");
        }
    });
}

#[test]
fn accept_entity_tag_that_a_compressing_proxy_has_made_weak() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "a").await;
        let weak_tag = format!("W/{}", fetch_entity_tag(&client).await);
        assert_eq!(client.send("GET", "s", &[("if-match", &weak_tag)], "").await.read_body().await, "a");
        client.append_bytes("s", &[TEXT, ("if-match", &weak_tag)], "b").await;
    });
}
