//! A history that proves nothing must not pass.

use std::path::Path;
use std::process::Command;

const START_LINE: &str = r#"{"start":{"version":2,"run_id":1,"unix_time_ms":0,"endpoints":[]}}"#;
const END_LINE: &str = r#"{"end":{"time_us":1}}"#;

fn assert_check_fails(path: &Path, lines: &[&str], expected_message: &str) {
    std::fs::write(path, zstd::encode_all(lines.join("\n").as_bytes(), 1).unwrap()).unwrap();
    let output =
        Command::new(env!("CARGO_BIN_EXE_tailwater-harness")).arg("check").arg(path).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_message), "{message}");
}

#[test]
fn refuse_empty_truncated_or_unknown_history() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    assert_check_fails(&path, &[START_LINE, END_LINE], "no acknowledged append");
    assert_check_fails(&path, &[START_LINE], "no end entry");
    assert_check_fails(&path, &[START_LINE, &END_LINE[..9]], "invalid or truncated history at line 2");
    let start_line = START_LINE.replace(r#""version":2"#, r#""version":3"#);
    assert_check_fails(&path, &[&start_line, END_LINE], "unsupported history version 3");
}
