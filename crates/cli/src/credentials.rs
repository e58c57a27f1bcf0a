//! How the client commands authenticate themselves and the node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tailwater_client::Credentials;
use ureq::http::header::AUTHORIZATION;
use ureq::http::{HeaderValue, Request};
use ureq::middleware::MiddlewareNext;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, SendBody};

/// The options of every command that calls a node.
#[derive(clap::Args)]
pub struct CredentialArgs {
    /// Access token, from `tailwater token`. Prefer the variable: other users can see arguments
    #[arg(
        long,
        global = true,
        env = "TAILWATER_TOKEN",
        hide_env_values = true,
        help_heading = "Credentials"
    )]
    token: Option<String>,
    /// PEM file with the certificate authorities to trust for https:// [default: the system's]
    #[arg(long, global = true, env = "TAILWATER_CA_FILE", value_name = "FILE", help_heading = "Credentials")]
    ca_file: Option<PathBuf>,
}

impl CredentialArgs {
    /// Reads the certificate authorities.
    pub fn load_credentials(&self) -> anyhow::Result<Credentials> {
        let token = self.token.as_deref().map(str::trim).filter(|token| !token.is_empty());
        let read_file = |path| std::fs::read(path).with_context(|| format!("cannot read --ca-file {path:?}"));
        Ok(Credentials {
            token: token.map(String::from),
            authorities: self.ca_file.as_ref().map(read_file).transpose()?,
        })
    }
}

/// Returns a blocking HTTP client that sends the token with every request, and returns every status.
pub fn build_agent(credentials: &Credentials, timeout: Duration) -> anyhow::Result<Agent> {
    let authorities = tailwater_tls::load_authorities(credentials.authorities.as_deref())?;
    let roots = authorities.iter().map(|authority| Certificate::from_der(authority).to_owned());
    let tls_config = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(tailwater_tls::build_provider())
        .root_certs(RootCerts::Specific(Arc::new(roots.collect())));
    let mut config = Agent::config_builder()
        .tls_config(tls_config.build())
        .timeout_global(Some(timeout))
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None);
    if let Some(token) = &credentials.token {
        let value = HeaderValue::try_from(format!("Bearer {token}")).context("--token is not a JWT")?;
        config = config.middleware(move |mut request: Request<SendBody>, next: MiddlewareNext| {
            request.headers_mut().insert(AUTHORIZATION, value.clone());
            next.handle(request)
        });
    }
    Ok(config.build().into())
}
