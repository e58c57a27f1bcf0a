//! `tailwater keys`: generates token keys and certificates.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tailwater_access::rotate_keys;
use tailwater_tls::{PEER_NAME, parse_certificates};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{AuthorityKeyIdentifier, SubjectAltName, SubjectKeyIdentifier};

use crate::terminal::print_notice;

const TOKEN_KEYS_FILE: &str = "token-keys.json";
const AUTHORITY_FILE: &str = "ca.pem";
const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
const PORT_NAMES: [&str; 2] = ["http", "peer"];
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(10 * 365 * 24);
/// The longest that Apple's systems accept.
const CERTIFICATE_VALIDITY: Duration = Duration::from_hours(825 * 24);
/// Certificates start this long ago, for machines whose clock is behind.
const CLOCK_SKEW: Duration = Duration::from_hours(24);

/// Arguments of `tailwater keys`.
#[derive(clap::Args)]
pub struct Args {
    /// Directory of the keys and certificates
    #[arg(long, global = true, value_name = "DIR", default_value = "tailwater-keys")]
    directory: PathBuf,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Create a token key, a certificate authority and the nodes' certificates, and print their settings
    Generate(HostArgs),
    /// Replace the nodes' certificates with new ones from the same authority. Without --host, they keep their names
    Renew(HostArgs),
    /// Add a new signing key to token-keys.json
    Rotate {
        /// How many previous keys stay valid. 0 revokes every token
        #[arg(long, default_value_t = 1, value_name = "COUNT")]
        keep: usize,
    },
}

#[derive(clap::Args)]
struct HostArgs {
    /// DNS name or IP address that clients connect to; repeatable. Loopback is always included
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<String>,
}

fn parse_host(text: &str) -> anyhow::Result<String> {
    let name =
        tailwater_tls::rustls::pki_types::ServerName::try_from(text.strip_prefix("*.").unwrap_or(text));
    name.map(|_| text.to_owned()).ok().context("expected a DNS name or an IP address, without scheme or port")
}

/// Runs the operation.
pub fn run_keys_command(args: Args) -> anyhow::Result<()> {
    let directory = std::path::absolute(&args.directory)?;
    match args.operation {
        Operation::Generate(HostArgs { hosts }) => generate_files(&directory, hosts),
        Operation::Renew(HostArgs { hosts }) => renew_certificates(&directory, hosts),
        Operation::Rotate { keep } => {
            let path = directory.join(TOKEN_KEYS_FILE);
            let text = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
            write_private_file(&path, &rotate_keys(Some(&text), keep)?)
        }
    }
}

fn renew_certificates(directory: &Path, mut hosts: Vec<String>) -> anyhow::Result<()> {
    let path = directory.join(AUTHORITY_KEY_FILE);
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
    let authority_key = KeyPair::from_pem(&text)?;
    let authorities = load_authorities(&directory.join(AUTHORITY_FILE), &authority_key)?;
    let mut port_names = Vec::new();
    for port_name in PORT_NAMES {
        let [path, key_path] = list_port_files(port_name).map(|name| directory.join(name));
        let is_renewable = !(path.exists() || key_path.exists())
            || has_own_issuer(&path, &authorities).with_context(|| {
                format!("cannot read the issuer of {path:?}; to replace it, remove it and {key_path:?}")
            })?;
        match is_renewable {
            true => port_names.push(port_name),
            false => print_notice!("{path:?} is from another authority, and stays unchanged"),
        }
    }
    ensure!(!port_names.is_empty(), "{directory:?} has no certificate to renew");
    if !port_names.contains(&"http") {
        ensure!(
            hosts.is_empty(),
            "--host cannot apply to http.pem, which is from another authority; no file was changed"
        );
    } else if hosts.is_empty() {
        let path = directory.join("http.pem");
        hosts =
            read_hosts(&path).with_context(|| format!("cannot read the names in {path:?}; pass --host"))?;
    }
    issue_certificates(directory, authority_key, &port_names, hosts)
}

fn list_port_files(port_name: &str) -> [String; 2] {
    [format!("{port_name}.pem"), format!("{port_name}-key.pem")]
}

/// Returns whether the certificate at `path` is from one of `authorities` that has the name of the first.
fn has_own_issuer(path: &Path, authorities: &[Certificate]) -> anyhow::Result<bool> {
    let certificate = Certificate::from_der(&parse_certificates(&fs::read(path)?)?[0])?;
    let fields = certificate.tbs_certificate();
    let key_id = fields.get_extension::<AuthorityKeyIdentifier>()?.and_then(|(_, id)| id.key_identifier);
    let has_key = |authority: &Certificate| {
        let extension = authority.tbs_certificate().get_extension::<SubjectKeyIdentifier>();
        key_id.is_none() || key_id == extension.ok().flatten().map(|(_, id)| id.0)
    };
    Ok(fields.issuer() == authorities[0].tbs_certificate().subject() && authorities.iter().any(has_key))
}

/// Returns the authority of `authority_key`, and then those in the file at `path`, such as its predecessor.
/// Fails if that file exists, and would not verify the certificates that `authority_key` issues.
fn load_authorities(path: &Path, authority_key: &KeyPair) -> anyhow::Result<Vec<Certificate>> {
    let issuer = Certificate::from_der(build_authority_parameters().self_signed(authority_key)?.der())?;
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(vec![issuer]),
        result => result.with_context(|| format!("cannot read {path:?}"))?,
    };
    let get_identity = |certificate: &Certificate| {
        let fields = certificate.tbs_certificate();
        (fields.subject().clone(), fields.subject_public_key_info().clone())
    };
    let encodings = parse_certificates(&text).with_context(|| format!("cannot parse {path:?}"))?;
    let authorities: Vec<_> = encodings.iter().filter_map(|der| Certificate::from_der(der).ok()).collect();
    ensure!(
        authorities.iter().any(|authority| get_identity(authority) == get_identity(&issuer)),
        "{path:?} has no authority that `keys generate` created with the key in {AUTHORITY_KEY_FILE}"
    );
    Ok([vec![issuer], authorities].concat())
}

/// Returns the DNS names and IP addresses of the certificate at `path`.
fn read_hosts(path: &Path) -> anyhow::Result<Vec<String>> {
    let chain = parse_certificates(&fs::read(path)?)?;
    let names = Certificate::from_der(&chain[0])?.tbs_certificate().get_extension::<SubjectAltName>()?;
    let (_, SubjectAltName(names)) = names.context("the certificate has no names")?;
    let format_name = |name: &GeneralName| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(octets) => {
            let bytes = octets.as_bytes();
            let address = <[u8; 4]>::try_from(bytes)
                .map(IpAddr::from)
                .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
            Some(address.ok()?.to_string())
        }
        _ => None,
    };
    Ok(names.iter().filter_map(format_name).collect())
}

fn generate_files(directory: &Path, hosts: Vec<String>) -> anyhow::Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    let names = [TOKEN_KEYS_FILE, AUTHORITY_FILE, AUTHORITY_KEY_FILE].map(String::from);
    for name in names.into_iter().chain(PORT_NAMES.into_iter().flat_map(list_port_files)) {
        let path = directory.join(name);
        ensure!(!path.exists(), "{path:?} exists; use `keys renew`, `keys rotate` or another --directory");
    }
    let authority_key = generate_key()?;
    let authority = build_authority_parameters().self_signed(&authority_key)?;
    write_private_file(&directory.join(AUTHORITY_KEY_FILE), &authority_key.serialize_pem())?;
    write_private_file(&directory.join(AUTHORITY_FILE), &authority.pem())?;
    write_private_file(&directory.join(TOKEN_KEYS_FILE), &rotate_keys(None, 0)?)?;
    issue_certificates(directory, authority_key, &PORT_NAMES, hosts)?;

    let [keys, authority, http, http_key, peer, peer_key] =
        [TOKEN_KEYS_FILE, AUTHORITY_FILE, "http.pem", "http-key.pem", "peer.pem", "peer-key.pem"]
            .map(|name| directory.join(name).display().to_string());
    let settings = toml::toml! {
        [auth]
        keys_file = keys
        [http]
        tls_certificate = http
        tls_key = http_key
        [peer]
        tls_certificate = peer
        tls_key = peer_key
        tls_ca = authority
    };
    print_notice!("Copy every file except {AUTHORITY_KEY_FILE} to each node, and add these settings:");
    Ok(write!(std::io::stdout(), "{settings}")?)
}

/// A handshake with the library's default, P-384, takes several times the CPU time.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_parameters(common_name: &str, validity: Duration) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let start_time = SystemTime::now() - CLOCK_SKEW;
    (parameters.not_before, parameters.not_after) = (start_time.into(), (start_time + validity).into());
    parameters
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = build_parameters("Tailwater cluster authority", AUTHORITY_VALIDITY);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// Only the peer certificate can authenticate a TLS client, so the other one gives no access to the cluster.
fn issue_certificates(
    directory: &Path,
    authority_key: KeyPair,
    port_names: &[&str],
    mut hosts: Vec<String>,
) -> anyhow::Result<()> {
    use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    let issuer = Issuer::new(build_authority_parameters(), authority_key);
    hosts.retain(|host| !LOOPBACK_HOSTS.contains(&host.as_str()));
    hosts.extend(LOOPBACK_HOSTS.map(String::from));
    for (port_name, names, purposes) in [
        ("http", hosts, vec![ServerAuth]),
        ("peer", vec![PEER_NAME.to_owned()], vec![ServerAuth, ClientAuth]),
    ] {
        if !port_names.contains(&port_name) {
            continue;
        }
        let mut parameters = build_parameters(&format!("Tailwater {port_name} port"), CERTIFICATE_VALIDITY);
        parameters.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = purposes;
        parameters.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &issuer)?;
        let [path, key_path] = list_port_files(port_name).map(|name| directory.join(name));
        write_private_file(&key_path, &key.serialize_pem())?;
        write_private_file(&path, &certificate.pem())?;
    }
    Ok(())
}

/// Replaces `path` atomically. A new file is readable only by its owner; a replaced one keeps its owner and mode.
fn write_private_file(path: &Path, text: &str) -> anyhow::Result<()> {
    use std::os::unix::fs::{MetadataExt, fchown};
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("path has a directory"))?;
        if let Ok(previous) = fs::metadata(path) {
            fchown(file.as_file(), Some(previous.uid()), Some(previous.gid()))?;
            file.as_file().set_permissions(previous.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}
