//! The fork procedure against a scripted leader.

use tailwater_router::{ForkRequest, ProcedureError};
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset};

use crate::harness::*;

const SOURCE_BYTES: u64 = 1 << 20;

fn answer_step(step: &ForkStep) -> Outcome {
    let build_progress = |offset| {
        Outcome::Fork(ForkOutcome::Copying {
            fork_id: StreamId(2),
            remaining: offset..StreamOffset(SOURCE_BYTES),
        })
    };
    match step {
        ForkStep::Begin(_) => build_progress(StreamOffset::ZERO),
        ForkStep::Pin { .. } => Outcome::Fork(ForkOutcome::Done),
        ForkStep::Copy { offset, data, .. } => build_progress(*offset + data.len() as u64),
        ForkStep::Complete { .. } => Outcome::Created(build_info(2, StreamOffset(SOURCE_BYTES))),
        other => panic!("unexpected step {other:?}"),
    }
}

fn answer_request(request: &Request) -> Reply {
    let info = build_info(1, StreamOffset(SOURCE_BYTES));
    match request {
        Request::Query(_) => {
            let source = SourceState { info, is_soft_deleted: false, pin_fence: 0 };
            Reply::Answer(Box::new(Answer::Source(Some(source))))
        }
        Request::Read(ReadRequest { start: ReadStart::Pinned(token), max_bytes, .. }) => {
            Reply::Read(Ok(ReadPage {
                info,
                offset: token.offset,
                data: vec![0; *max_bytes as usize].into(),
            }))
        }
        Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) => {
            Reply::Applied { outcome: answer_step(step), index: LogIndex(1), feedback: Default::default() }
        }
        other => panic!("unexpected request {other:?}"),
    }
}

#[test]
fn copy_source_when_the_budget_holds_fewer_than_two_pages() {
    let mut harness = Harness::with_config(1, 400_000, 1);
    let (router, request) = (harness.router.clone(), ForkRequest::new(build_name("fork"), build_name("s")));
    let mut fork =
        Task::new(Box::pin(router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new()))));
    let result = loop {
        if let Some(result) = fork.poll_output() {
            break result;
        }
        let requests = harness.take_requests();
        assert!(!requests.is_empty(), "the fork waits without a request");
        requests.iter().for_each(|sent| harness.send_reply(sent, answer_request(&sent.request)));
    };
    assert_eq!(result, Ok(Outcome::Created(build_info(2, StreamOffset(SOURCE_BYTES)))));
}
