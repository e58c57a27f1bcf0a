//! A server: what outlives a node's processes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_storage::MemoryMarker;
use tailwater_types::{NodeId, Priority, RunId};
use tokio::time::{Instant, sleep_until};

use crate::environment::Drive;
use crate::process::Process;
use crate::random::{draw_option, draw_range, draw_seed, sleep_up_to};
use crate::signal::FaultGuard;

/// How long a crash waits for the disk operation that it should interrupt.
const CRASH_POINT_TIMEOUT: Duration = Duration::from_millis(1500);

/// What a node has left behind on its previous server.
pub(crate) struct OldServer {
    number: u32,
    is_corrupt: bool,
    has_recovered: bool,
    drive: Arc<Drive>,
    marker: Arc<MemoryMarker>,
    distrust_count: u32,
}

pub(crate) struct Machine {
    pub id: NodeId,
    pub drive: RefCell<Arc<Drive>>,
    marker: RefCell<Arc<MemoryMarker>>,
    /// Identifies the server of `drive` and `marker`.
    pub server_number: Cell<u32>,
    /// How often the node has moved to a new server.
    pub move_count: Cell<u32>,
    /// When it has first moved. Every later server has started with what it had synced by then, or with an empty disk.
    pub first_move_time: Cell<Option<Instant>>,
    /// The `distrust_count` of each run whose clean stop no process has claimed. A copy of the cluster shares it.
    pub unclaimed_stops: Rc<RefCell<FxHashMap<RunId, u32>>>,
    /// The error of the wall clock.
    pub clock_offset_ms: Arc<AtomicI64>,
    /// The latest process, which may have exited.
    pub process: RefCell<Option<Rc<Process>>>,
    /// While this is above zero, no process starts.
    pub hold_count: Cell<u32>,
    /// False from a power loss until the next process starts. Connection attempts then get no answer.
    pub is_powered: Cell<bool>,
    /// Counts the events after which the node must not trust its disk.
    pub distrust_count: Cell<u32>,
    /// True from a loss of synced data until all replicas are durably verified again.
    pub is_corrupt: Cell<bool>,
    /// Whether a removal of the node was requested.
    pub may_be_removed: Cell<bool>,
    /// How many processes have started on a drive without an identity.
    pub empty_start_count: Cell<u64>,
    /// Whether any process has finished recovery.
    pub has_recovered: Cell<bool>,
    /// Whether a fault may make the node stop with an error.
    pub may_fail: Cell<bool>,
    /// Whether the node was removed from the cluster permanently.
    pub is_retired: Cell<bool>,
    /// When the WAL was last synced, by any process.
    pub last_sync_time: Cell<Instant>,
    pub max_disk_delay: Cell<Duration>,
    /// Row loads and stored reads also wait for up to this long.
    pub max_read_delay: Cell<Duration>,
    /// No disk operation finishes before this time.
    pub disk_hung_until: Cell<Instant>,
}

impl Machine {
    pub fn new(id: NodeId, max_disk_delay: Duration) -> Rc<Self> {
        Rc::new(Self {
            id,
            drive: RefCell::default(),
            marker: RefCell::default(),
            server_number: Cell::new(0),
            move_count: Cell::new(0),
            first_move_time: Cell::new(None),
            unclaimed_stops: Rc::default(),
            clock_offset_ms: Arc::default(),
            process: RefCell::default(),
            hold_count: Cell::new(0),
            is_powered: Cell::new(true),
            distrust_count: Cell::new(0),
            is_corrupt: Cell::new(false),
            may_be_removed: Cell::new(false),
            empty_start_count: Cell::new(0),
            has_recovered: Cell::new(false),
            may_fail: Cell::new(false),
            is_retired: Cell::new(false),
            last_sync_time: Cell::new(Instant::now()),
            max_disk_delay: Cell::new(max_disk_delay),
            max_read_delay: Cell::default(),
            disk_hung_until: Cell::new(Instant::now()),
        })
    }

    /// Returns a stopped machine on another server, with a snapshot of the drive.
    pub fn create_snapshot(&self) -> Rc<Self> {
        let mut copy = Self::new(self.id, self.max_disk_delay.get());
        Rc::get_mut(&mut copy).expect("the machine is new").unclaimed_stops = self.unclaimed_stops.clone();
        copy.is_retired.set(self.is_retired.get());
        copy.server_number.set(u32::MAX);
        copy.replace_drive(self.get_drive().create_snapshot());
        if self.move_count.get() > 0 {
            // The operator lets a refused directory start again, as on the original machine.
            tailwater_storage::Disk::remove_file(&*copy.get_drive().files, tailwater_node::DUPLICATE_PATH)
                .ok();
        }
        copy
    }

    pub fn format_address(id: NodeId) -> String {
        format!("machine-{id}:4537")
    }

    pub fn get_drive(&self) -> Arc<Drive> {
        self.drive.borrow().clone()
    }

    /// Returns whether the machine counts toward the minority that may have lost data.
    pub fn may_lack_data(&self) -> bool {
        self.is_corrupt.get() || self.move_count.get() > 0
    }

    pub fn get_marker(&self) -> Arc<MemoryMarker> {
        self.marker.borrow().clone()
    }

    /// Gives the node's address to a new server with `drive`. A live process keeps running on the old one.
    pub fn move_to_new_server(&self, drive: Drive) -> OldServer {
        tracing::info!(node = %self.id, "moving to a new server");
        self.process.take().inspect(|process| process.replaced.raise());
        self.move_count.set(self.move_count.get() + 1);
        self.first_move_time.set(self.first_move_time.get().or(Some(Instant::now())));
        OldServer {
            is_corrupt: self.is_corrupt.replace(true),
            has_recovered: self.has_recovered.get(),
            number: self.server_number.replace(self.move_count.get()),
            drive: self.drive.replace(Arc::new(drive)),
            marker: self.marker.take(),
            distrust_count: self.distrust_count.replace(self.distrust_count.get() + 1),
        }
    }

    /// Kills the process, and starts the next one on `server`, whose own process must have exited.
    pub fn return_to_server(&self, server: OldServer) {
        tracing::info!(node = %self.id, "returning to an old server");
        self.kill_process();
        self.server_number.set(server.number);
        self.is_corrupt.set(server.is_corrupt);
        self.has_recovered.set(server.has_recovered);
        self.drive.replace(server.drive);
        self.marker.replace(server.marker);
        self.distrust_count.set(server.distrust_count);
    }

    pub fn get_live_process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone().filter(|process| process.is_alive())
    }

    pub fn get_serving_process(&self) -> Option<Rc<Process>> {
        self.get_live_process().filter(|process| process.is_serving())
    }

    /// Waits for the latency of one disk operation.
    pub async fn wait_for_disk(&self) {
        sleep_up_to(self.max_disk_delay.get()).await;
        while self.disk_hung_until.get() > Instant::now() {
            sleep_until(self.disk_hung_until.get().min(Instant::now() + Duration::from_millis(100))).await;
        }
    }

    /// Keeps the next process from starting.
    pub fn hold_down(self: &Rc<Self>) -> FaultGuard {
        self.hold_count.set(self.hold_count.get() + 1);
        let machine = self.clone();
        FaultGuard::new(move || machine.hold_count.set(machine.hold_count.get() - 1))
    }

    pub fn kill_process(&self) {
        self.get_live_process().inspect(|process| process.kill());
    }

    /// Kills the process: at once, inside a WAL commit, or inside a checkpoint or other background work.
    pub async fn interrupt_process(&self) {
        let Some(process) = self.get_live_process() else { return };
        match draw_range(0..3) {
            0 => process.kill(),
            1 => process.drive.set_crash_point(draw_range(0..6)),
            _ => process.crash_priority.set(Some(draw_option(&[Priority::Checkpoint, Priority::Background]))),
        }
        process.exited.sleep_unless_raised(CRASH_POINT_TIMEOUT).await;
        self.kill_process();
    }

    /// Kills the process, drops or tears the unsynced writes, and clears the freshness marker.
    pub fn cut_power(&self) {
        self.kill_process();
        self.process.borrow().as_ref().inspect(|process| process.has_lost_power.set(true));
        self.get_drive().lose_unsynced_writes(draw_seed());
        self.get_marker().clear_position();
        self.is_powered.set(false);
        self.require_distrust();
    }

    pub fn require_distrust(&self) {
        self.distrust_count.set(self.distrust_count.get() + 1);
    }

    /// Kills the process and gives the next one `drive`, which lacks synced data.
    pub fn replace_drive(&self, drive: Drive) {
        self.kill_process();
        self.drive.replace(Arc::new(drive));
        self.is_corrupt.set(true);
    }
}
