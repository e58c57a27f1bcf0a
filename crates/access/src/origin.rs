//! Which web pages may call a node.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

/// The origins that get CORS headers, each in the form that browsers send, or `*`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AllowedOrigins(Vec<String>);

impl AllowedOrigins {
    /// Returns the values of `Access-Control-Allow-Origin`, which [`Self::find_origin`] indexes.
    pub fn get_origins(&self) -> &[String] {
        &self.0
    }

    /// Returns the index of the entry that allows the `Origin` header `origin`.
    pub fn find_origin(&self, origin: &[u8]) -> Option<usize> {
        self.0.iter().position(|allowed| allowed == "*" || allowed.as_bytes().eq_ignore_ascii_case(origin))
    }

    /// Returns whether every origin is allowed.
    pub fn has_wildcard(&self) -> bool {
        self.0.iter().any(|origin| origin == "*")
    }
}

/// Parses a comma-separated list.
impl FromStr for AllowedOrigins {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let items = text.split(',').map(str::trim).filter(|item| !item.is_empty());
        items.map(normalize_origin).collect::<Result<_, _>>().map(Self)
    }
}

fn normalize_origin(text: &str) -> Result<String, String> {
    if text == "*" {
        return Ok(text.to_owned());
    }
    // `Url::origin` is opaque for the schemes of mobile web views, such as `capacitor://localhost`.
    let url = url::Url::parse(text).ok().filter(|url| {
        url.has_host() && !text.contains(['*', '@', '?', '#']) && matches!(url.path(), "" | "/")
    });
    url.map(|url| url[..url::Position::BeforePath].to_owned())
        .ok_or_else(|| format!("{text:?} is not an origin such as https://app.example.com"))
}

/// Returns whether the `Host` header `authority` is an IP address or `localhost`. A page that uses DNS
/// rebinding must send a name that its author controls.
pub fn is_local_host(authority: &[u8]) -> bool {
    let Ok(authority) = str::from_utf8(authority) else { return false };
    if let Some(rest) = authority.strip_prefix('[') {
        return rest.split_once(']').is_some_and(|(address, _)| address.parse::<Ipv6Addr>().is_ok());
    }
    let host = authority.split(':').next().unwrap_or_default();
    host.parse::<Ipv4Addr>().is_ok()
        || host
            .trim_end_matches('.')
            .rsplit('.')
            .next()
            .is_some_and(|label| label.eq_ignore_ascii_case("localhost"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalize_origins_as_browsers_do() {
        let origins: AllowedOrigins = "HTTPS://App.Example:443/, capacitor://localhost".parse().unwrap();
        assert_eq!(origins.get_origins(), ["https://app.example", "capacitor://localhost"]);
        for origin in ["https://app.example:8443", "http://app.example", "https://app.example.test", "null"] {
            assert_eq!(origins.find_origin(origin.as_bytes()), None, "{origin}");
        }
        for text in ["app.example", "localhost:3000", "https://app.example/chat", "https://*.example", "null"]
        {
            assert!(text.parse::<AllowedOrigins>().is_err(), "{text}");
        }
    }

    #[test]
    fn recognize_hosts_that_cannot_be_rebound() {
        for host in ["127.0.0.1:4437", "[::1]:4437", "LocalHost", "app.localhost:80", "localhost.:1"] {
            assert!(is_local_host(host.as_bytes()), "{host}");
        }
        for host in ["example.test", "127.0.0.1.example.test", "localhost.example.test:1", "notlocalhost", ""]
        {
            assert!(!is_local_host(host.as_bytes()), "{host}");
        }
    }
}
