//! Pages that merge the names of many groups.

use futures::FutureExt;
use tailwater_types::*;

use crate::harness::{Harness, Task, build_info, build_name};

const GROUP_COUNT: u32 = 300;

/// Answers a listing like a group with the sorted `names`.
fn answer_query(query: &Query, names: &[StreamName]) -> Answer {
    let Query::ListStreams { after, limit, .. } = query else { panic!("expected a listing: {query:?}") };
    let describe_stream = |name: &StreamName| ListedStream {
        name: name.clone(),
        info: build_info(1, StreamOffset::ZERO),
        update_time: UnixMillis::ZERO.into(),
        metadata_version: MetadataVersion(0),
        attributes: ByteString::new(),
    };
    let names = names.iter().filter(|name| Some(*name) > after.as_ref());
    let streams: Vec<_> = names.take(usize::from(*limit)).map(describe_stream).collect();
    let last_visited = streams.get(usize::from(*limit) - 1).map(|stream| stream.name.clone());
    Answer::Streams { streams, last_visited }
}

#[test]
fn fill_pages_although_neighboring_names_share_a_group() {
    for (key_count, stream_count, limit) in [(20, 200, 1000), (1, 2500, 1000), (400, 9, 1000), (20, 30, 7)] {
        let mut names_by_group = vec![Vec::new(); GROUP_COUNT as usize];
        for key in 0..key_count {
            let names = (0..stream_count).map(|index| build_name(&format!("user/{key:03}/{index:04}")));
            names_by_group[key * 7 % GROUP_COUNT as usize].extend(names);
        }
        let mut expected_names = names_by_group.concat();
        expected_names.sort();
        let (mut harness, mut after) = (Harness::with_config(GROUP_COUNT, 64 << 20, 1), None);
        for expected_page in expected_names.chunks(limit) {
            let router = harness.router.clone();
            let mut page = Task::new(router.list_streams("user/".into(), after, limit, false).boxed_local());
            let mut fetched_count = 0;
            let page = loop {
                if let Some(page) = page.poll_output() {
                    break page.unwrap();
                }
                for request in harness.take_requests() {
                    let Request::Query(query) = &request.request else { panic!("{request:?}") };
                    let answer = answer_query(query, &names_by_group[request.group.0 as usize]);
                    fetched_count +=
                        if let Answer::Streams { streams, .. } = &answer { streams.len() } else { 0 };
                    harness.send_reply(&request, Reply::Answer(Box::new(answer)));
                }
            };
            assert!(page.streams.iter().map(|stream| &stream.name).eq(expected_page), "{key_count} keys");
            assert!(fetched_count <= 8 * limit + 9 * key_count, "a page of {limit} fetched {fetched_count}");
            after = page.next_after;
        }
    }
}
