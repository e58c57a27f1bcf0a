//! A waker for each request of a connection or each tail of a response, so that its task polls only those that can advance.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::task::Waker;

use futures::task::ArcWake;
use parking_lot::Mutex;

/// The requests that were woken since the connection's last turn. Any thread may wake one.
#[derive(Clone, Default)]
pub struct WakeQueue(Arc<Mutex<WokenRequests>>);

#[derive(Default)]
struct WokenRequests {
    keys: Vec<u32>,
    task: Option<Waker>,
}

impl WakeQueue {
    pub fn create_waker(&self, key: usize) -> Arc<RequestWaker> {
        Arc::new(RequestWaker {
            queue: self.clone(),
            key: AtomicU32::new(key as u32),
            is_queued: AtomicBool::new(false),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().keys.is_empty()
    }

    /// Forgets the woken keys, and releases their memory.
    pub fn clear_keys(&self) {
        self.0.lock().keys = Vec::new();
    }

    /// Moves the woken keys below `key_count` to `ready_keys`. The next wake-up then wakes `task`.
    pub fn take_keys(&self, ready_keys: &mut VecDeque<u32>, key_count: usize, task: &Waker) {
        let mut woken = self.0.lock();
        ready_keys.extend(woken.keys.drain(..).filter(|&key| (key as usize) < key_count));
        if !woken.task.as_ref().is_some_and(|waker| waker.will_wake(task)) {
            woken.task = Some(task.clone());
        }
    }
}

/// Serves every request that uses its key. A wake-up for an earlier one is only a spurious poll.
pub struct RequestWaker {
    queue: WakeQueue,
    /// Read and changed only under the lock of `queue`.
    key: AtomicU32,
    is_queued: AtomicBool,
}

impl RequestWaker {
    /// Returns whether the caller must queue the key, because it is not queued yet.
    pub fn mark_queued(&self) -> bool {
        !self.is_queued.swap(true, Ordering::AcqRel)
    }

    /// Makes later wake-ups queue `key`.
    pub fn set_key(&self, key: usize) {
        let _lock = self.queue.0.lock();
        self.key.store(key as u32, Ordering::Relaxed);
    }

    /// Call this before the poll.
    pub fn mark_dequeued(&self) {
        self.is_queued.swap(false, Ordering::AcqRel);
    }
}

impl ArcWake for RequestWaker {
    fn wake_by_ref(waker: &Arc<Self>) {
        if waker.mark_queued() {
            let mut woken = waker.queue.0.lock();
            woken.keys.push(waker.key.load(Ordering::Relaxed));
            if let (1, Some(task)) = (woken.keys.len(), &woken.task) {
                task.wake_by_ref();
            }
        }
    }
}
