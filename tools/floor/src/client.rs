//! An open-loop generator with Poisson arrivals, which sends and receives once in each millisecond, like
//! `tailwater bench --timer-resolution=1ms`.

use std::num::NonZeroU64;
use std::time::Duration;

use crate::RunOptions;
use crate::clock::RunClock;
use crate::frame::{Frame, Kind, PAYLOAD_BYTES};
use crate::link::Links;
use crate::phase::{Phase, ZONE_COUNT};
use crate::report::Latencies;

const TIMER_RESOLUTION_US: u64 = 1_000;
const MAX_BATCH_WAIT_US: u64 = 20_000;

/// The appends of one client, which depend only on its index and the phases.
struct Schedule {
    client: usize,
    client_count: f64,
    node_count: usize,
    xorshift_state: u64,
    next_time_us: f64,
}

impl Schedule {
    /// Returns 53 random bits.
    fn draw_number(&mut self) -> usize {
        self.xorshift_state ^= self.xorshift_state << 13;
        self.xorshift_state ^= self.xorshift_state >> 7;
        self.xorshift_state ^= self.xorshift_state << 17;
        (self.xorshift_state >> 11) as usize
    }

    /// Returns a random leader, and a follower from each other zone of its cell.
    fn draw_replicas(&mut self, cell_size: usize) -> [u32; 3] {
        let leader = self.draw_number() % self.node_count;
        let mut draw_follower = |zone_step| {
            let row = self.draw_number() % (cell_size / ZONE_COUNT);
            leader - leader % cell_size + row * ZONE_COUNT + (leader + zone_step) % ZONE_COUNT
        };
        [leader, draw_follower(1), draw_follower(2)].map(|node| node as u32)
    }

    fn take_due_append(&mut self, phase: &Phase, now_us: u64) -> Option<Frame> {
        let scheduled_time_us = Some(self.next_time_us as u64).filter(|&time_us| time_us <= now_us)?;
        let replicas = self.draw_replicas(phase.cell_size);
        let is_entry_node =
            |node: &u32| !phase.is_zone_local || *node as usize % ZONE_COUNT == self.client % ZONE_COUNT;
        let entry_node = replicas.into_iter().find(is_entry_node).expect("each zone has a replica");
        let uniform = (self.draw_number() + 1) as f64 / (1u64 << 53) as f64;
        self.next_time_us -= uniform.ln() * 1e6 * self.client_count / phase.rate as f64;
        Some(Frame {
            kind: Kind::Submit,
            payload_bytes: PAYLOAD_BYTES,
            client: self.client as u32,
            entry_node,
            replicas,
            id: 0,
            scheduled_time_us,
        })
    }
}

pub fn run_client(run: &RunOptions, phases: &[Phase], client_count: NonZeroU64) -> anyhow::Result<()> {
    let node_count = run.nodes.len();
    let mut links = Links::connect_to_nodes(run, node_count + run.index, 0..node_count)?;
    let mut schedule = Schedule {
        client: run.index,
        client_count: client_count.get() as f64,
        node_count,
        xorshift_state: 0x9e37_79b9_7f4a_7c15u64.wrapping_mul(run.index as u64 + 1),
        next_time_us: 0.0,
    };
    let (mut frames, mut latencies) = (Vec::new(), vec![Latencies::default(); phases.len()]);
    let find_measured_phase =
        |frame: &Frame| phases.iter().position(|phase| phase.is_measured(frame.scheduled_time_us));
    let clock = RunClock::wait_for_start(run.start_at)?;
    for phase in phases {
        while clock.get_time_us() < phase.end_time_us {
            std::thread::sleep(Duration::from_micros(
                TIMER_RESOLUTION_US - clock.get_time_us() % TIMER_RESOLUTION_US,
            ));
            links.wait_for_input(Duration::ZERO)?;
            links.read_frames(&mut frames)?;
            let now_us = clock.get_time_us();
            for frame in frames.drain(..) {
                if let Some(phase_index) = find_measured_phase(&frame) {
                    latencies[phase_index].record_delivery(now_us - frame.scheduled_time_us);
                }
            }
            while let Some(frame) = schedule.take_due_append(phase, now_us) {
                links.queue_frame(frame.entry_node as usize, frame)?;
                if let Some(phase_index) = find_measured_phase(&frame) {
                    latencies[phase_index].sent_count += 1;
                }
            }
            links.flush_output(now_us, |_| if phase.waits_for_result { MAX_BATCH_WAIT_US } else { 0 });
        }
    }
    for (phase_index, phase) in phases.iter().enumerate() {
        println!("{}", latencies[phase_index].format_client_line(phase_index, &phase.text));
    }
    Ok(())
}
