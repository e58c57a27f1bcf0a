//! EXPERIMENT
use std::sync::atomic::{AtomicI64, Ordering};
static KNOBS: [AtomicI64; 8] = [const { AtomicI64::new(i64::MIN) }; 8];
pub fn get(index: usize, default: i64) -> i64 {
    Some(KNOBS[index].load(Ordering::Relaxed)).filter(|v| *v != i64::MIN).unwrap_or(default)
}
pub fn start() {
    std::thread::spawn(|| {
        loop {
            let text =
                std::fs::read_to_string(std::env::var("KNOBS").unwrap_or_default()).unwrap_or_default();
            let mut words = text.split_whitespace();
            for knob in &KNOBS {
                knob.store(words.next().and_then(|w| w.parse().ok()).unwrap_or(i64::MIN), Ordering::Relaxed);
            }
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    });
}
