//! `/v1/cluster/settings`: reads and changes the settings that override those of every node.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytesize::ByteSize;
use http::Method;
use tailwater_gateway::{AdminRequest, AdminResponse};
use tailwater_node::MemberChange;
use tailwater_types::{ClusterSetting, SettingValues};
use tokio::time::{sleep, timeout};

use crate::admin::{build_json, build_problem, describe_startup};
use crate::process::Server;

/// How long the answer to a committed change waits for this node's map to show it.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_MILLISECONDS: u64 = Duration::from_hours(3650 * 24).as_millis() as u64;

#[derive(Clone, Copy)]
enum Unit {
    Count,
    Bytes,
    Milliseconds,
}

/// A mistake reaches all nodes at once, so the ranges are narrower than those of a node's configuration.
fn describe_setting(setting: ClusterSetting) -> (Unit, RangeInclusive<u64>) {
    use ClusterSetting::*;
    match setting {
        MoveConcurrency => (Unit::Count, 1..=10_000),
        HotBudget | CompactionRate => (Unit::Bytes, 1 << 20..=1 << 50),
        MoveTimeout | RepairTimeout => (Unit::Milliseconds, 1000..=MAX_MILLISECONDS),
        LongPollTimeout | FlushInterval => (Unit::Milliseconds, 100..=MAX_MILLISECONDS),
        SseRotationInterval | HotRetention => (Unit::Milliseconds, 0..=MAX_MILLISECONDS),
    }
}

impl Unit {
    fn parse_value(self, text: &str) -> anyhow::Result<u64> {
        Ok(match self {
            Self::Count => text.parse()?,
            Self::Bytes => text.parse::<ByteSize>().map_err(anyhow::Error::msg)?.as_u64(),
            Self::Milliseconds => tailwater_text::parse_duration(text)?
                .as_nanos()
                .div_ceil(1_000_000)
                .try_into()
                .unwrap_or(u64::MAX),
        })
    }

    /// The result parses to `value` again.
    fn format_value(self, value: u64) -> String {
        match self {
            Self::Count => value.to_string(),
            Self::Bytes => {
                let exponent = (value.trailing_zeros() as usize / 10).min(4);
                format!("{}{}", value >> (10 * exponent), ["B", "KiB", "MiB", "GiB", "TiB"][exponent])
            }
            Self::Milliseconds => humantime::format_duration(Duration::from_millis(value)).to_string(),
        }
    }
}

/// Returns the value for the cluster map. Without `text`, the override is removed.
fn parse_assignment(key: &str, text: Option<&str>) -> Result<Option<u64>, String> {
    let Some(setting) = ClusterSetting::ALL.into_iter().find(|setting| setting.get_key() == key) else {
        let keys = ClusterSetting::ALL.map(ClusterSetting::get_key).join(", ");
        return Err(format!("{key:?} cannot be set for the cluster; expected one of {keys}"));
    };
    let (Some(text), (unit, range)) = (text, describe_setting(setting)) else { return Ok(None) };
    let value =
        unit.parse_value(text.trim()).map_err(|error| format!("invalid setting {key}: {text:?}: {error}"))?;
    if !range.contains(&value) {
        let [minimum, maximum] = [range.start(), range.end()].map(|bound| unit.format_value(*bound));
        return Err(format!("invalid setting {key}: {text:?} is not in {minimum} to {maximum}"));
    }
    Ok(Some(value))
}

fn parse_changes(body: &[u8]) -> Result<BTreeMap<String, Option<u64>>, String> {
    let texts: BTreeMap<String, Option<String>> =
        serde_json::from_slice(body).map_err(|error| error.to_string())?;
    texts
        .into_iter()
        .map(|(key, text)| parse_assignment(&key, text.as_deref()).map(|value| (key, value)))
        .collect()
}

/// Every key is present, with `null` unless it is overridden.
fn describe_values(values: &SettingValues) -> AdminResponse {
    let format_entry = |setting: ClusterSetting| {
        let (unit, _) = describe_setting(setting);
        (setting.get_key(), setting.find_value(values).map(|value| unit.format_value(value)))
    };
    build_json(&BTreeMap::from(ClusterSetting::ALL.map(format_entry)))
}

/// Returns the description of the values in a valid request's `body`. The entry point of a fuzz target.
pub fn normalize_cluster_settings(body: &[u8]) -> Option<bytes::Bytes> {
    let values = parse_changes(body).ok()?.into_iter().filter_map(|(key, value)| Some((key, value?)));
    Some(describe_values(&values.collect()).body)
}

pub(crate) async fn handle_settings_request(server: &Server, request: &AdminRequest) -> AdminResponse {
    if server.get_workers().is_empty() {
        return build_problem(503, "not_ready", describe_startup(server));
    } else if request.method != Method::POST {
        return describe_values(&server.node.get_cluster_settings());
    }
    let changes = match parse_changes(&request.body) {
        Ok(changes) => changes,
        Err(cause) => return build_problem(400, "invalid_setting", cause),
    };
    if let Err(error) = server.node.change_members(MemberChange::Configure(changes.clone())).await {
        return build_problem(
            503,
            "metadata_unavailable",
            format!("{error}; the change may still take effect"),
        );
    }
    let is_adopted =
        |values: SettingValues| changes.iter().all(|(key, value)| values.get(key) == value.as_ref());
    let wait_for_adoption = async {
        while !is_adopted(server.node.get_cluster_settings()) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(ADOPTION_TIMEOUT, wait_for_adoption).await.ok();
    describe_values(&server.node.get_cluster_settings())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_the_formatted_bounds_of_every_setting() {
        for setting in ClusterSetting::ALL {
            let (unit, range) = describe_setting(setting);
            for value in [*range.start(), range.start() + 1, *range.end()] {
                assert_eq!(
                    parse_assignment(setting.get_key(), Some(&unit.format_value(value))),
                    Ok(Some(value))
                );
            }
            assert!(parse_assignment(setting.get_key(), Some(&unit.format_value(2 * range.end()))).is_err());
            crate::Settings::load(
                None,
                [],
                &[format!("{}={}", setting.get_key(), unit.format_value(*range.end()))],
            )
            .unwrap();
        }
    }
}
