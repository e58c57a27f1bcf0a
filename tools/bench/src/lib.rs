//! An open-loop load generator for Durable Streams servers that verifies every byte.
//!
//! Each thread runs one independent worker with its own connections, streams and timers. The workers'
//! [`Report`]s are merged at the end, in the same way as those of separate machines.

mod content;
mod endpoint_report;
mod error;
mod histogram;
mod http;
mod operations;
mod options;
mod reader_tokens;
mod record;
mod report;
mod report_text;
mod resume;
mod retry;
mod run;
mod stream_key;
mod worker;

pub use error::BenchError;
pub use histogram::LatencyHistogram;
pub use operations::{OperationOptions, OperationReport, run_operations};
pub use options::{ClientOptions, WorkloadOptions};
pub use reader_tokens::create_signing_key;
pub use report::Report;
pub use resume::{ResumeOptions, ResumeReport, run_resumes};
pub use run::{run_workload, verify_record};
