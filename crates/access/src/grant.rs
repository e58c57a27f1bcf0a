//! What a token allows.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{ResumeTicket, TokenValidity};

/// An operation that a token can allow. None implies another, except that `admin` implies `metrics`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// Read, tail, list and fork from.
    Read,
    /// Create, append and change metadata.
    Write,
    /// Close.
    Close,
    /// Delete, purge and trim; with `write`, also make an expiry earlier.
    Delete,
    /// Inspect streams; with the empty prefix, also operate the cluster.
    Admin,
    /// With the empty prefix, read `/metrics`.
    Metrics,
    /// In any scope, learn the URLs of the nodes: the route map and `Stream-Preferred-Endpoint`.
    Routes,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Action {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.to_ascii_lowercase().into_deserializer())
    }
}

/// The streams that a [`Scope`] covers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Selector {
    /// The stream with this name.
    Stream(String),
    /// The streams whose names start with these bytes.
    Prefix(String),
}

/// One element of the `tailwater` claim.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "ScopeFields", into = "ScopeFields")]
pub struct Scope {
    /// The streams.
    pub selector: Selector,
    /// What is allowed on them.
    pub actions: Vec<Action>,
}

/// An unknown field could be a restriction that the issuer relies on, so it invalidates the token.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScopeFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    stream: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<String>,
    operations: Vec<Action>,
}

impl TryFrom<ScopeFields> for Scope {
    type Error = &'static str;

    fn try_from(fields: ScopeFields) -> Result<Self, Self::Error> {
        let selector = match (fields.stream, fields.prefix) {
            (Some(name), None) => Selector::Stream(name),
            (None, Some(prefix)) => Selector::Prefix(prefix),
            _ => return Err("a scope must have either stream or prefix"),
        };
        Ok(Self { selector, actions: fields.operations })
    }
}

impl From<Scope> for ScopeFields {
    fn from(scope: Scope) -> Self {
        let (stream, prefix) = match scope.selector {
            Selector::Stream(name) => (Some(name), None),
            Selector::Prefix(prefix) => (None, Some(prefix)),
        };
        Self { stream, prefix, operations: scope.actions }
    }
}

/// Why a request is not authorized. No message contains the token.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    /// The request has no token.
    #[error("a token is required, in `Authorization: Bearer` or in the query parameter `token`")]
    Missing,
    /// The token is malformed, or no key verifies it.
    #[error("the token is invalid: {0}")]
    Invalid(String),
    /// The token's `exp` has passed.
    #[error("the token has expired")]
    Expired,
    /// The token is valid, but has no scope for the request.
    #[error("the token has no scope that allows `{0}` for this request")]
    Insufficient(Action),
    /// A key of the ticket that has replaced the signature check has been removed. The token itself may be valid.
    #[error("a key of the token's resume ticket has been removed; repeat the request")]
    TicketRevoked,
}

/// The permissions of one verified token.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grant {
    /// What the token allows.
    pub scopes: Vec<Scope>,
    /// When the token ends.
    pub validity: TokenValidity,
    /// A hash of the `sub` claim, or of the token if it has none. Absent on a node that has no keys.
    pub subject_hash: Option<u64>,
    /// The `sub` claim.
    pub subject: Option<Box<str>>,
    /// Present if the token has a public-key signature, and the key set has a secret.
    pub resume_ticket: Option<ResumeTicket>,
}

impl Grant {
    /// Returns the grant of every request to a node that has no keys.
    pub fn build_unrestricted() -> Self {
        let actions =
            vec![Action::Read, Action::Write, Action::Close, Action::Delete, Action::Admin, Action::Routes];
        let scope = Scope { selector: Selector::Prefix(String::new()), actions };
        Self {
            scopes: vec![scope],
            validity: TokenValidity::default(),
            subject_hash: None,
            subject: None,
            resume_ticket: None,
        }
    }

    /// Returns the `sub` claim, or else the first scope and a hash of the token, from which the token cannot be derived.
    pub fn describe_subject(&self) -> String {
        let scope = match self.scopes.first().map(|scope| &scope.selector) {
            Some(Selector::Stream(name)) => format!("stream {name}"),
            Some(Selector::Prefix(prefix)) => format!("prefix {prefix}*"),
            None => "nothing".into(),
        };
        let hash = self.subject_hash.unwrap_or_default() as u32;
        self.subject.as_deref().map_or_else(|| format!("(token {hash:08x} for {scope})"), String::from)
    }

    /// Authorizes `action` on the stream `name`.
    pub fn authorize_action(&self, name: &str, action: Action) -> Result<(), Denial> {
        self.find_scope(action, |selector| match selector {
            Selector::Stream(allowed_name) => name == allowed_name,
            // `memcmp` takes a slow path at the dangling address of an empty string.
            Selector::Prefix(prefix) => prefix.is_empty() || name.starts_with(prefix),
        })
    }

    /// Authorizes `action` on every stream whose name starts with `prefix`. The empty prefix is the cluster.
    pub fn authorize_prefix(&self, prefix: &str, action: Action) -> Result<(), Denial> {
        self.find_scope(
            action,
            |selector| matches!(selector, Selector::Prefix(own) if prefix.starts_with(own)),
        )
    }

    /// Authorizes [`Action::Routes`].
    pub fn authorize_routes(&self) -> Result<(), Denial> {
        self.find_scope(Action::Routes, |_| true)
    }

    fn find_scope(&self, action: Action, is_match: impl Fn(&Selector) -> bool) -> Result<(), Denial> {
        let is_allowed = |scope: &Scope| scope.actions.contains(&action) && is_match(&scope.selector);
        if self.scopes.iter().any(is_allowed) { Ok(()) } else { Err(Denial::Insufficient(action)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_names_prefixes_and_actions() {
        let scopes =
            r#"[{"stream":"a/1","operations":["read"]},{"prefix":"b/","operations":["write","read"]}]"#;
        let grant = Grant {
            scopes: serde_json::from_str(scopes).unwrap(),
            validity: TokenValidity::default(),
            subject_hash: None,
            subject: None,
            resume_ticket: None,
        };
        for (name, action, is_allowed) in [
            ("a/1", Action::Read, true),
            ("a/1", Action::Write, false),
            ("a/10", Action::Read, false),
            ("b/1", Action::Write, true),
            ("b/1", Action::Close, false),
            ("b", Action::Read, false),
            ("B/1", Action::Read, false),
        ] {
            assert_eq!(grant.authorize_action(name, action).is_ok(), is_allowed, "{action} {name}");
        }
        for (prefix, is_allowed) in [("b/", true), ("b/x", true), ("b", false), ("", false), ("a/1", false)] {
            assert_eq!(grant.authorize_prefix(prefix, Action::Read).is_ok(), is_allowed, "{prefix}");
        }
    }

    #[test]
    fn reject_ambiguous_scopes() {
        for scope in [
            r#"{"operations":["read"]}"#,
            r#"{"stream":"a","prefix":"","operations":["read"]}"#,
            r#"{"prefix":"","operations":["read"],"except":"a"}"#,
            r#"{"prefix":"","operations":["all"]}"#,
        ] {
            assert!(serde_json::from_str::<Scope>(scope).is_err(), "{scope}");
        }
    }
}
