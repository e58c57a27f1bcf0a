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
        ForkStep::Publish { .. } => Outcome::Created(build_info(2, StreamOffset(SOURCE_BYTES))),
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

/// Runs a fork to its end, and checks that it has all of the source.
fn assert_fork_succeeds(harness: Harness, answer: impl FnMut(&Request) -> Reply) {
    assert_eq!(run_fork(harness, answer), Ok(Outcome::Created(build_info(2, StreamOffset(SOURCE_BYTES)))));
}

fn run_fork(
    mut harness: Harness,
    mut answer: impl FnMut(&Request) -> Reply,
) -> Result<Outcome, ProcedureError> {
    let (router, request) = (harness.router.clone(), ForkRequest::new(build_name("fork"), build_name("s")));
    let mut fork =
        Task::new(Box::pin(router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new()))));
    loop {
        if let Some(result) = fork.poll_output() {
            return result;
        }
        let requests = harness.take_requests();
        assert!(!requests.is_empty(), "the fork waits without a request");
        requests.iter().for_each(|sent| harness.send_reply(sent, answer(&sent.request)));
    }
}

#[test]
fn copy_source_when_the_budget_holds_fewer_than_two_pages() {
    assert_fork_succeeds(Harness::with_config(1, 400_000, 1), answer_request);
}

/// [`answer_step`] panics at an abort, which would raise the fence for other forks.
#[test]
fn repeat_fenced_pin_without_aborting_the_copy() {
    const LAST_FENCE: u64 = 6;
    let mut pin_fence = 0;
    assert_fork_succeeds(Harness::with_config(1, 400_000, 1), |request| {
        let mut reply = answer_request(request);
        if let Reply::Answer(answer) = &mut reply
            && let Answer::Source(Some(source)) = &mut **answer
        {
            source.pin_fence = pin_fence;
            pin_fence = LAST_FENCE.min(pin_fence + 1);
        } else if let Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) = request
            && let ForkStep::Pin { fence: ..LAST_FENCE, .. } = **step
            && let Reply::Applied { outcome, .. } = &mut reply
        {
            *outcome = Outcome::Fork(ForkOutcome::Fenced);
        }
        reply
    });
}

#[test]
fn announce_range_before_copying_when_another_request_has_begun() {
    let mut steps = Vec::new();
    assert_fork_succeeds(Harness::with_config(1, 400_000, 1), |request| {
        let mut reply = answer_request(request);
        if let Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) = request
            && let Reply::Applied { outcome, .. } = &mut reply
        {
            if matches!(**step, ForkStep::Begin(_)) {
                let remaining = StreamOffset(10)..StreamOffset(20);
                *outcome = Outcome::Fork(ForkOutcome::Copying { fork_id: StreamId(2), remaining });
            }
            steps.push(step.clone());
        }
        reply
    });
    assert!(
        matches!(&*steps[2], ForkStep::Publish { begin, .. } if begin.range.end.0 == SOURCE_BYTES),
        "{steps:?}"
    );
}

/// Only `Begin` has both the request's configuration and its creation token.
#[test]
fn answer_as_begin_does_once_another_request_has_published_the_fork() {
    let exists = Outcome::Exists(build_info(2, StreamOffset(SOURCE_BYTES + 1)));
    let mismatch = Outcome::Rejected(StreamError::ConfigurationMismatch);
    for late_step in ["copy", "copy after a fenced pin", "publish"] {
        let mut is_published = false;
        let result = run_fork(Harness::with_config(1, 400_000, 1), |request| {
            let Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) = request else {
                return answer_request(request);
            };
            let outcome = match (&**step, late_step) {
                (ForkStep::Begin(_), "publish") if is_published => exists.clone(),
                (ForkStep::Begin(_), _) if is_published => mismatch.clone(),
                (ForkStep::Pin { .. }, "copy after a fenced pin") => Outcome::Fork(ForkOutcome::Fenced),
                (ForkStep::Copy { .. }, "copy" | "copy after a fenced pin") => exists.clone(),
                (ForkStep::Publish { .. }, _) => mismatch.clone(),
                (ForkStep::Abort(_), _) => Outcome::Fork(ForkOutcome::Done),
                (step, _) => answer_step(step),
            };
            is_published |= outcome == exists || outcome == mismatch;
            Reply::Applied { outcome, index: LogIndex(1), feedback: Default::default() }
        });
        let refusal = Err(StreamError::ConfigurationMismatch.into());
        assert_eq!(result, if late_step == "publish" { Ok(exists.clone()) } else { refusal }, "{late_step}");
    }
}
