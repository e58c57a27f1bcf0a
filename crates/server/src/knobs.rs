//! Parameters for comparing variants at run time, read as `letter=value` words from the file that KNOBS names.
use std::sync::atomic::{AtomicU64, Ordering};
static KNOBS: [AtomicU64; 128] = [const { AtomicU64::new(u64::MAX) }; 128];
pub fn get(name: char, default: u64) -> u64 {
    Some(KNOBS[name as usize].load(Ordering::Relaxed)).filter(|v| *v != u64::MAX).unwrap_or(default)
}
pub fn get_micros(name: char, default: u64) -> std::time::Duration {
    std::time::Duration::from_micros(get(name, default))
}
fn load_knobs() {
    let text = std::fs::read_to_string(std::env::var("KNOBS").unwrap_or_default()).unwrap_or_default();
    for (name, knob) in (0u8..).zip(&KNOBS) {
        let value =
            text.split_whitespace().rev().find_map(|word| word.strip_prefix(name as char)?.parse().ok());
        knob.store(value.unwrap_or(u64::MAX), Ordering::Relaxed);
    }
}
pub fn start() {
    std::thread::spawn(|| {
        loop {
            load_knobs();
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    });
}
