//! Runs seeds of the simulator. See `docs/testing.md`.

use std::fmt;
use std::io::IsTerminal;
use std::num::{NonZeroUsize, ParseIntError};
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use tailwater_sim::{Report, SCENARIOS, Summary, find_scenario, get_elapsed_time, run_seed, run_seeds};
use tracing_subscriber::fmt::format::Writer;

const PROGRESS_INTERVAL: u64 = 5000;

/// Simulates clusters under faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// One seed, or a range such as 0..1000 (the end is exclusive).
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The scenario to run.
    #[arg(long, default_value = "swarm", value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name)))]
    scenario: String,
    /// Seeds that run at once. The default is the number of usable cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stops after this many failed seeds.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Prints the log events that pass this filter, such as `info` or `tailwater_sim=trace`.
    #[arg(long)]
    log: Option<String>,
    /// Prints how often each counted path was reached.
    #[arg(long)]
    coverage: bool,
    /// Runs each seed twice, and fails if the traces differ.
    #[arg(long)]
    replay: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn write_simulated_time(writer: &mut Writer<'_>) -> fmt::Result {
    write!(writer, "{:8.3}", get_elapsed_time().as_secs_f64())
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = &args.log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_simulated_time;
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
        logger
            .log_internal_errors(false)
            .with_target(false)
            .with_ansi(std::io::stdout().is_terminal())
            .init();
    }
    let scenario = find_scenario(&args.scenario).expect("the parser accepts only known scenarios");
    let thread_count = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let start_time = Instant::now();
    let observe_report = |report: &Report, summary: &Summary| {
        if args.replay {
            assert_eq!(*report, run_seed(scenario, report.seed), "seed {} did not replay", report.seed);
        }
        match &report.violation {
            Some(violation) => println!("seed {} failed: {violation}", report.seed),
            None if summary.passed_count.is_multiple_of(PROGRESS_INTERVAL) => {
                println!("{} seeds passed so far", summary.passed_count);
            }
            None => {}
        }
        summary.failures.len() < args.max_failures
    };
    let summary = run_seeds(scenario, args.seeds.clone(), thread_count, observe_report);
    if args.coverage {
        summary.coverage.iter().for_each(|(path, count)| println!("{count:>12}  {path}"));
    }
    println!(
        "{} passed, {} failed; {:.0?} simulated in {:.1?}",
        summary.passed_count,
        summary.failures.len(),
        summary.simulated_time,
        start_time.elapsed(),
    );
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
