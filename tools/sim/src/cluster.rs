//! Everything in one run, and the phases of a run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tailwater_node::ReplicationOptions;
use tailwater_tiering::RestoreOptions;
use tailwater_types::{NodeId, PartitionDelimiter, Partitioning};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, timeout};

use crate::environment::{Bucket, Network};
use crate::host::{count_product_paths, is_verified, supervise_machine};
use crate::invariants::Invariants;
use crate::machine::Machine;
use crate::model::Stream;
use crate::process::Process;
use crate::random::{draw_element, draw_option};
use crate::recoveries::Recoveries;
use crate::releases::Releases;
use crate::run_state::verify;
use crate::settings::Settings;
use crate::signal::{Flag, wait_until};
use crate::workloads::{append_to_every_stream, read_back_every_stream};

/// How long any step of recovery may take once faults have stopped.
pub(crate) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Cluster {
    pub settings: Settings,
    pub network: Network,
    pub bucket: Arc<Bucket>,
    pub invariants: Invariants,
    pub releases: Releases,
    pub recoveries: Recoveries,
    pub streams: RefCell<Vec<Rc<Stream>>>,
    /// Raised when all faults must end.
    pub faults_ended: Flag,
    /// Nodes that may become a group's only voter.
    pub surviving_nodes: RefCell<Vec<NodeId>>,
    /// Whether such a node may return to an old directory before it has published a position, which loses data.
    pub allows_undetectable_copies: std::cell::Cell<bool>,
    /// Replaces `streams.retention` of `settings` in the processes that start later.
    pub changed_retention: Cell<Option<Duration>>,
    /// Whether a copy of this cluster has started, or this is one.
    pub has_copy: Cell<bool>,
    /// Raised when clients must finish.
    pub clients_ended: Flag,
    is_bootstrapped: Cell<bool>,
    /// Indexed by node ID minus one.
    machines: RefCell<Vec<Rc<Machine>>>,
    fault_tasks: RefCell<JoinSet<()>>,
    client_tasks: RefCell<JoinSet<()>>,
}

impl Cluster {
    /// Starts the machines and bootstraps a cluster on them.
    pub async fn bootstrap(mut settings: Settings) -> Rc<Self> {
        if crate::run_state::with_state(|state| state.has_archive) {
            crate::scenarios::enable_archive(&mut settings);
        }
        let bucket = Bucket::new(settings.max_store_delay);
        Self::start(settings, bucket, None).await
    }

    /// Starts new machines and restores the only cluster in `bucket` on them.
    pub async fn restore(settings: Settings, bucket: Arc<Bucket>, options: RestoreOptions) -> Rc<Self> {
        Self::start(settings, bucket, Some(options)).await
    }

    fn create_without_machines(
        settings: Settings,
        bucket: Arc<Bucket>,
        invariants: Invariants,
        releases: Releases,
    ) -> Rc<Self> {
        Rc::new(Self {
            network: Network::new(settings.max_network_delay),
            bucket,
            invariants,
            releases,
            recoveries: Recoveries::default(),
            streams: RefCell::default(),
            faults_ended: Flag::default(),
            surviving_nodes: RefCell::default(),
            allows_undetectable_copies: false.into(),
            changed_retention: Cell::default(),
            has_copy: Cell::new(false),
            clients_ended: Flag::default(),
            is_bootstrapped: Cell::new(false),
            machines: RefCell::default(),
            fault_tasks: RefCell::default(),
            client_tasks: RefCell::default(),
            settings,
        })
    }

    /// Returns a snapshot of each machine, retired ones included.
    pub fn copy_machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().map(|machine| machine.create_snapshot()).collect()
    }

    /// Starts `machines` on another network with the same bucket. No invariant is checked there.
    pub fn start_copy(&self, machines: Vec<Rc<Machine>>) -> Rc<Self> {
        let copy = Self::create_without_machines(
            self.settings.clone(),
            self.bucket.clone(),
            Invariants::create_empty(),
            self.releases.clone(),
        );
        [self, &*copy].iter().for_each(|cluster| cluster.has_copy.set(true));
        copy.machines.replace(machines);
        copy.list_machines()
            .into_iter()
            .for_each(|machine| drop(spawn_local(supervise_machine(copy.clone(), machine))));
        copy
    }

    /// Stops all machines permanently.
    pub fn retire_machines(&self) {
        for machine in self.list_machines() {
            machine.is_retired.set(true);
            machine.kill_process();
        }
    }

    async fn start(
        settings: Settings,
        bucket: Arc<Bucket>,
        restore_options: Option<RestoreOptions>,
    ) -> Rc<Self> {
        tracing::info!(?settings);
        let cluster =
            Self::create_without_machines(settings, bucket, Invariants::default(), Releases::default());
        (0..cluster.settings.node_count).for_each(|_| drop(cluster.add_machine()));
        cluster.wait_for_processes("open its data directory", |process| process.node.get().is_some()).await;
        let initial_voter = cluster.draw_machine().get_live_process().expect("no fault is active");
        let (node, Settings { group_count, replica_count, .. }) =
            (initial_voter.get_node().clone(), &cluster.settings);
        let delimiter = PartitionDelimiter::DEFAULT_TEXT.parse().ok();
        let partitioning = Partitioning { group_count: *group_count, delimiter };
        let newest_version = cluster.settings.node.tuning.supported_versions.newest;
        let layout = cluster.settings.layout.filter(|layout| layout.get_required_version() <= newest_version);
        let replication = ReplicationOptions { replica_count: Some(*replica_count), layout };
        let result = initial_voter
            .run(async move {
                match restore_options {
                    Some(options) => node.restore_cluster(options, replication).await.map(drop),
                    None => node.initialize_cluster(partitioning, replication).await.map(drop),
                }
            })
            .await;
        verify!("bootstrap", matches!(result, Some(Ok(()))), "cluster initialization gave {result:?}");
        cluster.wait_for_processes("recover", Process::is_serving).await;
        cluster.is_bootstrapped.set(true);
        cluster
    }

    /// Waits until every machine has a live process that satisfies `condition`.
    pub async fn wait_for_processes(&self, action: &str, condition: impl Fn(&Process) -> bool) {
        let check_machine = |machine: Rc<Machine>| match machine.get_live_process() {
            Some(process) if condition(&process) => Ok(()),
            _ => Err(format!("node {} did not {action}", machine.id)),
        };
        wait_until("recovery", RECOVERY_TIMEOUT, || {
            self.list_machines().into_iter().try_for_each(check_machine)
        })
        .await;
    }

    /// Waits until every node reports that all its replicas are verified.
    pub async fn wait_for_rejoin(&self) {
        let start_time = Instant::now();
        let has_rejoined = |process: &Process| {
            process.get_sample().is_some_and(|sample| sample.time > start_time && is_verified(&sample.stats))
        };
        self.wait_for_processes("rejoin", has_rejoined).await;
    }

    /// Starts an empty node with the next ID.
    pub fn add_machine(self: &Rc<Self>) -> Rc<Machine> {
        let id = NodeId(self.machines.borrow().len() as u32 + 1);
        let machine = Machine::new(id, self.settings.max_disk_delay);
        self.machines.borrow_mut().push(machine.clone());
        spawn_local(supervise_machine(self.clone(), machine.clone()));
        machine
    }

    /// Returns the machines that are not retired.
    pub fn list_machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().filter(|machine| !machine.is_retired.get()).cloned().collect()
    }

    pub fn find_machine(&self, id: NodeId) -> Option<Rc<Machine>> {
        self.machines.borrow().get((id.0 as usize).checked_sub(1)?).cloned()
    }

    /// Returns how many machines, retired ones included, have synced their WAL at or after `time`.
    pub fn count_synced_machines(&self, time: Instant) -> usize {
        self.machines.borrow().iter().filter(|machine| machine.last_sync_time.get() >= time).count()
    }

    pub fn list_serving_processes(&self) -> Vec<Rc<Process>> {
        self.machines.borrow().iter().filter_map(|machine| machine.get_serving_process()).collect()
    }

    pub fn draw_machine(&self) -> Rc<Machine> {
        draw_option(&self.list_machines())
    }

    /// Returns a machine that led some group at its last sample, or else any machine.
    pub fn draw_leader(&self) -> Rc<Machine> {
        let is_leader = |process: &Rc<Process>| {
            process.get_sample().is_some_and(|sample| sample.groups.iter().any(|group| group.is_available))
        };
        let leader = draw_element(self.list_serving_processes().into_iter().filter(is_leader));
        leader.and_then(|process| self.find_machine(process.node_id)).unwrap_or_else(|| self.draw_machine())
    }

    pub fn draw_stream(&self) -> Rc<Stream> {
        draw_option(&self.streams.borrow())
    }

    pub fn are_faults_active(&self) -> bool {
        self.is_bootstrapped.get() && !self.faults_ended.is_raised()
    }

    /// Runs a task that must finish soon after `faults_ended` is raised.
    pub fn spawn_fault(&self, task: impl Future<Output = ()> + 'static) {
        self.fault_tasks.borrow_mut().spawn_local(task);
    }

    /// Runs a task that must finish soon after `clients_ended` is raised.
    pub fn spawn_client(&self, task: impl Future<Output = ()> + 'static) {
        self.client_tasks.borrow_mut().spawn_local(task);
    }

    pub async fn end_faults(&self) {
        tracing::info!("faults end");
        self.faults_ended.raise();
        join_tasks(&self.fault_tasks, "faults").await;
        for machine in self.list_machines() {
            machine.get_live_process().inspect(|process| process.drive.clear_errors());
        }
    }

    /// Ends faults and clients, and checks that the cluster recovers, drains and has every byte.
    pub async fn verify_recovery(self: &Rc<Self>) {
        self.end_faults().await;
        self.clients_ended.raise();
        join_tasks(&self.client_tasks, "clients").await;
        append_to_every_stream(self).await;
        wait_until("recovery", RECOVERY_TIMEOUT, || self.invariants.check_settled(self)).await;
        read_back_every_stream(self).await;
        self.streams.borrow().iter().for_each(|stream| stream.model.borrow().check_records());
        self.list_serving_processes().iter().for_each(|process| count_product_paths(process));
    }
}

async fn join_tasks(tasks: &RefCell<JoinSet<()>>, description: &str) {
    while !tasks.borrow().is_empty() {
        let mut started_tasks = tasks.take();
        let join_all = async { while started_tasks.join_next().await.is_some() {} };
        let is_finished = timeout(2 * RECOVERY_TIMEOUT, join_all).await.is_ok();
        verify!("recovery", is_finished, "{description} did not finish");
    }
}
