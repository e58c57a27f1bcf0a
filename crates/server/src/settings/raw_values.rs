//! Collects the text of each setting from all sources, and parses it when its key is requested.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use super::SettingsError;

const VARIABLE_PREFIX: &str = "TAILWATER_";
/// Variables of the client commands, which may share an environment with a server.
const CLIENT_VARIABLES: [&str; 3] = ["TAILWATER_ENDPOINT", "TAILWATER_TOKEN", "TAILWATER_CA_FILE"];
/// A longer duration counts as this one, so that adding it to a time cannot overflow.
const MAX_DURATION: Duration = Duration::from_hours(100 * 365 * 24);

struct RawValue {
    /// The key or variable name as it was written.
    name: String,
    text: String,
    origin: String,
}

/// Unparsed values. They are indexed by key with `.` replaced by `_`, which is all that a variable
/// name preserves.
#[derive(Default)]
pub(super) struct RawValues(BTreeMap<String, RawValue>);

impl RawValues {
    pub(super) fn add_value(&mut self, key: &str, text: String, origin: &str) {
        self.0.insert(key.replace('.', "_"), RawValue { name: key.into(), text, origin: origin.into() });
    }

    pub(super) fn add_table(&mut self, prefix: &str, table: toml::Table, origin: &str) {
        let to_text = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), String::from);
        for (name, value) in table {
            let key = format!("{prefix}{name}");
            match value {
                toml::Value::Table(table) => self.add_table(&format!("{key}."), table, origin),
                toml::Value::Array(items) => {
                    self.add_value(&key, items.iter().map(to_text).collect::<Vec<_>>().join(","), origin);
                }
                value => self.add_value(&key, to_text(&value), origin),
            }
        }
    }

    pub(super) fn add_variables(&mut self, variables: impl IntoIterator<Item = (String, String)>) {
        for (name, text) in variables {
            if let Some(key) = name.strip_prefix(VARIABLE_PREFIX)
                && !CLIENT_VARIABLES.contains(&name.as_str())
            {
                self.0.insert(
                    key.to_ascii_lowercase(),
                    RawValue { name, text, origin: "the environment".into() },
                );
            }
        }
    }

    pub(super) fn take_value<T: FromStr<Err: Display>>(
        &mut self,
        key: &'static str,
    ) -> Result<Option<T>, SettingsError> {
        self.take_parsed_value(key, str::parse)
    }

    fn take_parsed_value<T, E: Display>(
        &mut self,
        key: &'static str,
        parse_text: fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, SettingsError> {
        let Some(RawValue { text, origin, .. }) = self.0.remove(&key.replace('.', "_")) else {
            return Ok(None);
        };
        let build_error =
            |error| SettingsError::Value { key, cause: format!("{text:?} in {origin}: {error}") };
        parse_text(text.trim()).map(Some).map_err(build_error)
    }

    /// An empty value usually comes from a variable that a template left undefined.
    pub(super) fn take_nonempty_text(&mut self, key: &'static str) -> Result<Option<String>, SettingsError> {
        match self.take_value::<String>(key)? {
            Some(text) if text.is_empty() => {
                Err(SettingsError::Value { key, cause: "it is set but empty".into() })
            }
            text => Ok(text),
        }
    }

    pub(super) fn take_duration(
        &mut self,
        key: &'static str,
        default_seconds: u64,
    ) -> Result<Duration, SettingsError> {
        Ok(self.take_optional_duration(key)?.unwrap_or(Duration::from_secs(default_seconds)))
    }

    pub(super) fn take_optional_duration(
        &mut self,
        key: &'static str,
    ) -> Result<Option<Duration>, SettingsError> {
        Ok(self
            .take_parsed_value(key, tailwater_text::parse_duration)?
            .map(|duration| duration.min(MAX_DURATION)))
    }

    pub(super) fn reject_remaining_keys(self) -> Result<(), SettingsError> {
        match self.0.into_values().next() {
            Some(RawValue { name, origin, .. }) => Err(SettingsError::UnknownKey { name, origin }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_deadline_of_longest_duration_in_range() {
        let mut values = RawValues::default();
        values.add_value("http.long_poll_timeout", format!("{}s", u64::MAX), "test");
        let duration = values.take_duration("http.long_poll_timeout", 0).unwrap();
        assert!(std::time::Instant::now().checked_add(duration.saturating_mul(2)).is_some());
    }
}
