//! `tailwater token`: signs an access token.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use tailwater_access::{Action, KeySet, Scope, Selector};
use tailwater_types::StreamName;

/// Arguments of `tailwater token`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tailwater token --keys token-keys.json --stream chat/42 --allow read,close --ttl 10m
  tailwater token --keys token-keys.json --prefix chat/ --allow write,close
  tailwater token --keys token-keys.json --all --allow admin")]
pub struct Args {
    /// JWK Set whose first secret signs the token, from `tailwater keys generate`
    #[arg(long, env = "TAILWATER_AUTH_KEYS_FILE", value_name = "FILE")]
    keys: PathBuf,
    /// The token's iss claim, for nodes with auth.issuer
    #[arg(long, env = "TAILWATER_AUTH_ISSUER")]
    issuer: Option<String>,
    #[command(flatten)]
    selection: Selection,
    /// Operations, separated by commas: read, write, close, delete, admin, metrics, routes
    #[arg(long, required = true, value_name = "OPERATIONS", value_delimiter = ',')]
    allow: Vec<Action>,
    /// Time until the token expires
    #[arg(long, default_value = "1h", value_name = "DURATION", value_parser = tailwater_text::parse_duration)]
    ttl: Duration,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Selection {
    /// Cover this stream; repeatable
    #[arg(long = "stream", value_name = "NAME", value_parser = StreamName::parse)]
    streams: Vec<StreamName>,
    /// Cover the streams whose names start with this text, such as chat/; repeatable
    #[arg(long = "prefix", value_name = "PREFIX", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefixes: Vec<String>,
    /// Cover all streams and the cluster
    #[arg(long)]
    all: bool,
}

/// Prints the token.
pub fn print_token(args: Args) -> anyhow::Result<()> {
    let Selection { streams, prefixes, all } = args.selection;
    ensure!(all || !args.allow.contains(&Action::Metrics), "--allow metrics requires --all");
    ensure!(!args.ttl.is_zero(), "--ttl must be above zero");
    let streams = streams.iter().map(|name| Selector::Stream(name.as_str().to_owned()));
    let prefixes = prefixes.into_iter().chain(all.then(String::new)).map(Selector::Prefix);
    let scopes = streams.chain(prefixes).map(|selector| Scope { selector, actions: args.allow.clone() });
    Ok(writeln!(
        std::io::stdout(),
        "{}",
        sign_token(&args.keys, args.issuer.as_deref(), scopes.collect(), args.ttl)?
    )?)
}

/// Returns a token that is valid for at least `ttl`.
pub fn sign_token(
    keys_path: &Path,
    issuer: Option<&str>,
    scopes: Vec<Scope>,
    ttl: Duration,
) -> anyhow::Result<String> {
    let expiry_time =
        SystemTime::now().duration_since(UNIX_EPOCH)?.checked_add(ttl).context("--ttl is too long")?;
    let sign = || {
        let keys = KeySet::parse(&std::fs::read(keys_path)?)?.with_issuer(issuer);
        anyhow::Ok(keys.sign_token(scopes, expiry_time.as_secs_f64().ceil() as u64)?)
    };
    sign().with_context(|| format!("cannot sign with {keys_path:?}"))
}
