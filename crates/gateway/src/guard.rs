//! Decides who a request is from: its origin and its token.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustc_hash::FxHashMap;
use tailwater_access::{
    Action, AllowedOrigins, Denial, Grant, ResumeTicket, SharedKeys, TicketUse, TokenValidity, TokenVerifier,
    is_local_host,
};
use tailwater_types::ByteString;
use tokio::time::Instant;

use crate::GatewayMetrics;
use crate::protocol::event_source::split_event_id;
use crate::protocol::problem::{ErrorCode, Problem};

/// A tail ends after this long even if its token is valid for longer, which keeps timers in range.
const MAX_TAIL_DURATION: Duration = Duration::from_hours(365 * 24);

/// Who may use a node.
#[derive(Debug, Clone)]
pub struct AccessConfig {
    /// The keys that verify tokens. Without keys, requests need no token.
    pub keys: Option<Arc<SharedKeys>>,
    /// Memory for one worker's verified tokens.
    pub token_cache_bytes: usize,
    /// The origins whose pages may call the node.
    pub allowed_origins: AllowedOrigins,
    /// Whether a node without keys answers to host names other than `localhost`.
    pub allows_any_host: bool,
}

impl Default for AccessConfig {
    fn default() -> Self {
        let allowed_origins = AllowedOrigins::default();
        Self { keys: None, token_cache_bytes: 1 << 20, allowed_origins, allows_any_host: false }
    }
}

/// The parts of a request head that identify its sender.
#[derive(Default)]
pub struct Credentials<'a> {
    authorization: Option<&'a [u8]>,
    origin: Option<&'a [u8]>,
    fetch_site: Option<&'a [u8]>,
    host: Option<&'a [u8]>,
    resume_ticket: Option<&'a [u8]>,
    last_event_id: Option<&'a [u8]>,
    query: &'a str,
}

impl<'a> Credentials<'a> {
    /// The names in `headers` are in lower case. `authority` overrides `Host`.
    pub fn collect(
        authority: Option<&'a [u8]>,
        query: &'a str,
        headers: impl Iterator<Item = (&'a str, &'a [u8])>,
    ) -> Self {
        let mut credentials = Self { host: authority, query, ..Self::default() };
        for (name, value) in headers {
            let field = match name {
                "authorization" => &mut credentials.authorization,
                "origin" => &mut credentials.origin,
                "sec-fetch-site" => &mut credentials.fetch_site,
                "host" => &mut credentials.host,
                "stream-resume-ticket" => &mut credentials.resume_ticket,
                "last-event-id" => &mut credentials.last_event_id,
                _ => continue,
            };
            field.get_or_insert(value.trim_ascii());
        }
        credentials
    }

    /// A JWT has only characters that a query leaves unescaped.
    fn find_token(&self) -> Option<&'a [u8]> {
        let header_token = self.authorization.and_then(|value| value.split_at_checked("bearer ".len()));
        match header_token {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"bearer ") => {
                Some(token.trim_ascii_start())
            }
            _ => self.query.split('&').find_map(|pair| pair.strip_prefix("token=")).map(str::as_bytes),
        }
    }

    /// A malformed ticket counts as absent.
    fn find_ticket(&self) -> Option<ResumeTicket> {
        ResumeTicket::parse(self.resume_ticket.or_else(|| split_event_id(self.last_event_id?).1)?)
    }

    /// Returns whether the sender can set request headers.
    pub(crate) fn has_authorization_header(&self) -> bool {
        self.authorization.is_some()
    }

    /// Returns whether a browser sent the request for a page of another origin.
    fn is_cross_origin(&self) -> bool {
        let Some(origin) = self.origin else {
            return self.fetch_site.is_some_and(|site| site != b"same-origin" && site != b"none");
        };
        let authority = origin.strip_prefix(b"http://").or_else(|| origin.strip_prefix(b"https://"));
        !authority.zip(self.host).is_some_and(|(authority, host)| authority.eq_ignore_ascii_case(host))
    }
}

pub(crate) enum Authentication<'a> {
    Complete(Result<Rc<Grant>, Problem>),
    /// This token needs [`AccessGuard::verify_token`].
    Deferred(&'a [u8]),
}

/// One thread's checks of origins and tokens.
pub struct AccessGuard {
    verifier: Option<RefCell<TokenVerifier>>,
    unrestricted_grant: Rc<Grant>,
    allowed_origins: AllowedOrigins,
    allows_any_host: bool,
    metrics: Arc<GatewayMetrics>,
}

impl AccessGuard {
    /// Creates a guard with an empty cache.
    pub fn new(config: &AccessConfig) -> Self {
        Self::with_metrics(config, Arc::default())
    }

    pub(crate) fn with_metrics(config: &AccessConfig, metrics: Arc<GatewayMetrics>) -> Self {
        let create_verifier = |keys| RefCell::new(TokenVerifier::new(keys, config.token_cache_bytes));
        Self {
            verifier: config.keys.clone().map(create_verifier),
            unrestricted_grant: Rc::new(Grant::build_unrestricted()),
            allowed_origins: config.allowed_origins.clone(),
            allows_any_host: config.allows_any_host,
            metrics,
        }
    }

    /// Returns who has sent a request, unless that takes a public-key operation.
    pub(crate) fn authenticate_request<'a>(&self, credentials: &Credentials<'a>) -> Authentication<'a> {
        let result = match (&self.verifier, credentials.find_token()) {
            // A browser attaches no token by itself, so only a node without keys must refuse foreign pages.
            (None, _) => self.refuse_foreign_page(credentials).map(|()| self.unrestricted_grant.clone()),
            (Some(_), None) => Err(Denial::Missing.into()),
            (Some(verifier), Some(token)) => {
                let (result, ticket_use) = verifier.borrow_mut().try_verify_token(
                    token,
                    credentials.find_ticket(),
                    read_unix_time_ms(),
                );
                match ticket_use {
                    TicketUse::Unused => {}
                    TicketUse::Accepted => self.metrics.accepted_tickets.add(1),
                    TicketUse::Rejected => self.metrics.rejected_tickets.add(1),
                }
                match result {
                    Some(result) => result.map_err(Problem::from),
                    None => return Authentication::Deferred(token),
                }
            }
        };
        Authentication::Complete(result)
    }

    /// Completes an [`Authentication::Deferred`].
    pub(crate) fn verify_token(&self, token: &[u8]) -> Result<Rc<Grant>, Problem> {
        let verifier = self.verifier.as_ref().ok_or(Denial::Missing)?;
        self.metrics.queued_verifications.add(1);
        Ok(verifier.borrow_mut().verify_token(token, read_unix_time_ms())?)
    }

    /// Completes an [`Authentication::Deferred`] if `token` may read `name`, and has no effect otherwise.
    pub(crate) fn verify_reader(&self, token: &[u8], name: &str) -> Option<Rc<Grant>> {
        self.metrics.queued_verifications.add(1);
        self.verifier.as_ref()?.borrow_mut().verify_reader(token, name, read_unix_time_ms())
    }

    /// Returns the names of the subjects with a cached token whose hash `is_requested`.
    pub(crate) fn find_subject_names(&self, is_requested: impl Fn(u64) -> bool) -> FxHashMap<u64, String> {
        let (mut names, verifier) = (FxHashMap::default(), self.verifier.as_ref().map(RefCell::borrow));
        for grant in verifier.iter().flat_map(|verifier| verifier.iter_grants()) {
            if let Some(hash) = grant.subject_hash.filter(|&hash| is_requested(hash)) {
                names.entry(hash).or_insert_with(|| grant.describe_subject());
            }
        }
        names
    }

    fn refuse_foreign_page(&self, credentials: &Credentials<'_>) -> Result<(), Problem> {
        if !self.allows_any_host && !credentials.host.is_none_or(is_local_host) {
            let detail = "without auth.keys_file or --insecure, Host must be localhost or an IP address";
            return Err(Problem::new(ErrorCode::HostNotAllowed, detail));
        }
        if credentials.is_cross_origin() && self.find_origin(credentials).is_none() {
            return Err(Problem::new(
                ErrorCode::OriginNotAllowed,
                "the page's origin is not in http.cors_origins",
            ));
        }
        Ok(())
    }

    /// Returns the index of the request's origin, if it is allowed.
    pub(crate) fn find_origin(&self, credentials: &Credentials<'_>) -> Option<usize> {
        self.allowed_origins.find_origin(credentials.origin?)
    }

    pub(crate) fn get_origin(&self, index: usize) -> ByteString {
        self.allowed_origins.get_origins()[index].as_str().into()
    }
}

/// Returns whether `path` is a health check, which needs no token.
pub(crate) fn is_health_path(path: &str) -> bool {
    matches!(path.trim_end_matches('/'), "/healthz" | "/readyz")
}

/// Every path but a health check needs `admin` on the whole cluster. `metrics` also allows `/metrics`.
pub(crate) fn authorize_admin_path(grant: &Grant, path: &str) -> Result<(), Denial> {
    if path.trim_end_matches('/') == "/metrics" && grant.authorize_prefix("", Action::Metrics).is_ok() {
        return Ok(());
    }
    grant.authorize_prefix("", Action::Admin)
}

/// Refuses a token that has expired or been revoked since its verification. If it passes, it may receive every byte
/// that this worker knows of.
pub(crate) fn recheck_token(validity: &TokenValidity) -> Result<(), Denial> {
    validity.check_token(read_unix_time_ms)
}

/// Returns when a tail must end for its token's expiry.
pub(crate) fn get_tail_deadline(&TokenValidity { expiry_time_ms, .. }: &TokenValidity) -> Option<Instant> {
    (expiry_time_ms != u64::MAX).then(|| {
        let remaining_time = Duration::from_millis(expiry_time_ms.saturating_sub(read_unix_time_ms()));
        Instant::now() + remaining_time.min(MAX_TAIL_DURATION)
    })
}

fn read_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(u64::MAX, |elapsed| elapsed.as_millis() as u64)
}

/// Never 403: the official producers take that for fencing, and claim a new epoch in a loop.
impl From<Denial> for Problem {
    fn from(denial: Denial) -> Self {
        let code = match denial {
            Denial::Missing => ErrorCode::TokenMissing,
            Denial::Invalid(_) => ErrorCode::TokenInvalid,
            Denial::Expired => ErrorCode::TokenExpired,
            Denial::Insufficient(_) => ErrorCode::TokenInsufficient,
            // A stale ticket is no error, and the next attempt has the token's signature verified.
            Denial::TicketRevoked => ErrorCode::Overloaded,
        };
        Self::new(code, denial.to_string())
    }
}
