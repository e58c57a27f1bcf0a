//! Prints the CPU time to authorize one request, for several numbers of distinct tokens.

use std::hint::black_box;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, TokenVerifier, rotate_keys};

const REQUEST_COUNT: usize = 500_000;

fn read_cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

fn main() {
    for (token_count, cache_bytes) in [(1, 32 << 20), (1000, 32 << 20), (20_000, 32 << 20), (20_000, 0)] {
        let keys = KeySet::parse(rotate_keys(None, 0).unwrap().as_bytes()).unwrap();
        let sign_token = |index| {
            let name = format!("chat/{index:032}");
            let scope = Scope {
                selector: Selector::Stream(name.clone()),
                actions: vec![Action::Write, Action::Close],
            };
            (keys.sign_token(vec![scope], 1 << 40).unwrap(), name)
        };
        let requests: Vec<_> = (0..token_count).map(sign_token).collect();
        let mut verifier = TokenVerifier::new(SharedKeys::new(keys), cache_bytes);
        for (token, _) in &requests {
            verifier.verify_token(token.as_bytes(), 0).unwrap();
        }
        let start_time = read_cpu_time();
        for index in 0..REQUEST_COUNT {
            let (token, name) = black_box(&requests[index * 7919 % token_count]);
            let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
            verifier
                .verify_token(token.as_bytes(), now_ms)
                .unwrap()
                .authorize_action(name, Action::Write)
                .unwrap();
        }
        let duration = (read_cpu_time() - start_time) / REQUEST_COUNT as u32;
        println!("{token_count} tokens, cache of {cache_bytes} bytes: {duration:?} per request");
    }
}
