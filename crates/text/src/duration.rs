//! The only parser of durations in users' text.

use std::time::Duration;

pub use humantime::DurationError;

/// A longer duration counts as this one, which exceeds every limit and can be added to any time.
const MAX_DURATION: Duration = Duration::from_hours(1000 * 365 * 24);

/// Parses a duration such as `1h 30m`, of at most 1,000 years.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // `humantime` panics if a later term carries the sum over 2^64 seconds, so it gets each term alone.
    let (mut sum, mut rest) = (Duration::ZERO, text);
    loop {
        let unit_start = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let term_end =
            rest[unit_start..].find(char::is_numeric).map_or(rest.len(), |index| unit_start + index);
        let term;
        (term, rest) = rest.split_at(term_end);
        sum = sum.saturating_add(humantime::parse_duration(term)?);
        if rest.is_empty() {
            return Ok(sum.min(MAX_DURATION));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agree_with_library_below_the_maximum() {
        for text in ["0", "1h 30m", "2h37min", " 1.5 s ", "3µs 4ns", "", "1", "s", "1s 2", "-1s", "1x", "1sⅧ"]
        {
            assert_eq!(parse_duration(text).ok(), humantime::parse_duration(text).ok(), "{text:?}");
        }
        assert_eq!(parse_duration("18446744073709551615s 1000ms"), Ok(MAX_DURATION));
    }
}
