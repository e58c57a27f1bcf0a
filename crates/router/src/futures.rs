//! Futures that own a slot in the router, and free it when they finish or are dropped.

use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tailwater_types::StreamError;

use crate::requests::RequestOutput;
use crate::{RequestTiming, RouteError, RouterHandle, Tail};

pub(crate) struct ReplyFuture<T: RequestOutput> {
    handle: RouterHandle,
    /// The request's slot, or why it was not admitted. Absent after completion.
    slot: Option<Result<usize, RouteError>>,
    output: PhantomData<fn() -> T>,
}

impl<T: RequestOutput> ReplyFuture<T> {
    pub fn new(handle: RouterHandle, slot: Result<usize, RouteError>) -> Self {
        Self { handle, slot: Some(slot), output: PhantomData }
    }

    pub fn get_handle(&self) -> &RouterHandle {
        &self.handle
    }
}

impl<T: RequestOutput> Future for ReplyFuture<T> {
    type Output = (Result<T, RouteError>, RequestTiming);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let slot = match self.slot.expect("future was polled after completion") {
            Ok(slot) => slot,
            Err(error) => return Poll::Ready((Err(error), RequestTiming::default())),
        };
        let output = ready!(self.handle.update_router(|router| router.requests.poll_result(slot, context)));
        self.slot = None;
        Poll::Ready(output)
    }
}

impl<T: RequestOutput> Drop for ReplyFuture<T> {
    fn drop(&mut self) {
        if let Some(Ok(slot)) = self.slot {
            self.handle.update_router(|router| router.requests.cancel_request::<T>(slot));
        }
    }
}

pub(crate) struct JoinFuture {
    handle: RouterHandle,
    /// Absent after completion.
    slot: Option<usize>,
}

impl JoinFuture {
    pub fn new(handle: RouterHandle, slot: usize) -> Self {
        Self { handle, slot: Some(slot) }
    }
}

impl Future for JoinFuture {
    type Output = Result<Result<Tail, StreamError>, RouteError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let slot = self.slot.expect("future was polled after completion");
        let result = ready!(self.handle.update_router(|router| router.tails.poll_join(slot, context)));
        self.slot = None;
        Poll::Ready(Ok(result?.map(|reader_slot| Tail::new(self.handle.clone(), reader_slot))))
    }
}

impl Drop for JoinFuture {
    fn drop(&mut self) {
        if let Some(slot) = self.slot {
            self.handle.update_router(|router| router.tails.cancel_join(slot));
        }
    }
}
