//! A committed entry that panics would stop every replica, and again at each restart.

use tailwater_types::StreamOffset;
use tailwater_types::*;

use crate::cluster::{TestCluster, build_name};

#[test]
fn reject_fork_of_stream_id_that_leaves_no_higher_one() {
    let mut cluster = TestCluster::create();
    let begin = BeginFork {
        source: Incarnation { name: build_name("stream"), stream_id: StreamId(limits::MAX_TOKEN_NUMBER) },
        lineage: Lineage::EMPTY,
        range: StreamOffset::ZERO..StreamOffset::ZERO,
        requested_offset: tailwater_types::RequestedOffset::Tail,
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        is_closed: false,
        writer_timeout_seconds: None,
        copy_timeout_seconds: 1,
        may_create: true,
    };
    let operation = Operation::Fork(Box::new(ForkStep::Begin(begin)));
    let reply = cluster.call_node(
        1,
        Request::Write(StreamCommand { name: build_name("fork"), session: None, condition: None, operation }),
    );
    assert!(
        matches!(reply, Reply::Applied { outcome: Outcome::Rejected(StreamError::NotFound), .. }),
        "{reply:?}"
    );
    cluster.append_bytes(1, 0, 10);
}
