//! TLS configurations for clients, the client port and the peer port. All arguments are PEM text.

mod tickets;

use std::sync::Arc;

pub use rustls;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};

/// The DNS name in every peer certificate. Nodes authenticate each other as members of the cluster, so
/// that their addresses may change. The name is never resolved.
pub const PEER_NAME: &str = "peer.tailwater.internal";

/// Why a certificate or key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file lacks the expected PEM section.
    #[error("expected {0} in PEM format")]
    Pem(&'static str),
    /// The content is invalid, or the files do not belong together.
    #[error("{0}")]
    Invalid(#[from] rustls::Error),
}

/// Returns the cryptography of all connections.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
pub fn build_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // A client sends a key share only for its first group.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    Arc::new(provider)
}

/// A rustls server selects P-384 whenever both ends support it, even if the client's key share is for another
/// group. That costs a second ClientHello and twice the CPU time.
fn build_provider_without_p384() -> Arc<CryptoProvider> {
    let mut provider = build_provider();
    Arc::make_mut(&mut provider).kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    provider
}

/// Returns the certificates in `text`, of which there is at least one.
pub fn parse_certificates(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates =
        CertificateDer::pem_slice_iter(strip_byte_order_mark(text)).collect::<Result<Vec<_>, _>>();
    certificates.ok().filter(|list| !list.is_empty()).ok_or(TlsError::Pem("a certificate"))
}

fn parse_key(text: &[u8]) -> Result<PrivateKeyDer<'static>, TlsError> {
    PrivateKeyDer::from_pem_slice(strip_byte_order_mark(text))
        .map_err(|_| TlsError::Pem("an unencrypted private key"))
}

fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// Returns the certificates in `authorities`, or the operating system's if it is `None`.
pub fn load_authorities(authorities: Option<&[u8]>) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    authorities.map_or_else(|| Ok(rustls_native_certs::load_native_certs().certs), parse_certificates)
}

fn build_root_store(certificates: Vec<CertificateDer<'static>>) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Arc::new(roots)
}

/// Configures an HTTP client that trusts `authorities`.
pub fn build_client_config(authorities: Vec<CertificateDer<'static>>) -> Result<ClientConfig, TlsError> {
    Ok(ClientConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(build_root_store(authorities))
        .with_no_client_auth())
}

/// The client port's configurations, which differ only in their key exchange groups.
#[derive(Debug, Clone)]
pub struct HttpServerConfig {
    with_p384: Arc<ServerConfig>,
    without_p384: Arc<ServerConfig>,
}

impl HttpServerConfig {
    /// Returns the configuration that accepts the client's first supported group, for which it has sent a key share.
    pub fn select_config(&self, hello: &ClientHello<'_>) -> Arc<ServerConfig> {
        let supported_groups = &self.with_p384.crypto_provider().kx_groups;
        let is_supported = |name: &&NamedGroup| supported_groups.iter().any(|group| group.name() == **name);
        match hello.named_groups().unwrap_or_default().iter().find(is_supported) {
            Some(NamedGroup::secp384r1) => self.with_p384.clone(),
            _ => self.without_p384.clone(),
        }
    }
}

/// Configures the client port, for TLS 1.2 and 1.3.
pub fn build_http_server_config(certificate_chain: &[u8], key: &[u8]) -> Result<HttpServerConfig, TlsError> {
    let ticketer = Arc::new(tickets::Ticketer::new(&parse_key(key)?)?);
    let build_config = |provider| -> Result<_, TlsError> {
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(parse_certificates(certificate_chain)?, parse_key(key)?)?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        config.ticketer = ticketer.clone();
        Ok(Arc::new(config))
    };
    Ok(HttpServerConfig {
        with_p384: build_config(build_provider())?,
        without_p384: build_config(build_provider_without_p384())?,
    })
}

/// Both ends of mutual TLS 1.3 between nodes.
#[derive(Debug, Clone)]
pub struct PeerConfig {
    /// For outgoing connections, which must name [`PEER_NAME`].
    pub client: Arc<ClientConfig>,
    /// For the peer port.
    pub server: Arc<ServerConfig>,
}

impl PeerConfig {
    /// Fails unless a peer with the same `authorities` would accept `certificate_chain` now, at either end.
    pub fn new(certificate_chain: &[u8], key: &[u8], authorities: &[u8]) -> Result<Self, TlsError> {
        let (chain, key) = (parse_certificates(certificate_chain)?, parse_key(key)?);
        let roots = build_root_store(parse_certificates(authorities)?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), build_provider())
            .build()
            .map_err(|_| TlsError::Pem("a certificate authority"))?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        WebPkiServerVerifier::builder_with_provider(roots.clone(), build_provider())
            .build()
            .map_err(|_| TlsError::Pem("a certificate authority"))?
            .verify_server_cert(&chain[0], &chain[1..], &get_peer_name(), &[], UnixTime::now())?;

        let mut server = ServerConfig::builder_with_provider(build_provider_without_p384())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // Without resumption, every connection checks the certificates that are current.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// Returns [`PEER_NAME`].
pub fn get_peer_name() -> ServerName<'static> {
    ServerName::try_from(PEER_NAME).expect("PEER_NAME is a DNS name")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_both_authentication_purposes_of_peer_certificate() {
        use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let mut authority = rcgen::CertificateParams::default();
        authority.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let authority =
            rcgen::CertifiedIssuer::self_signed(authority, rcgen::KeyPair::generate().unwrap()).unwrap();
        for purposes in [vec![ClientAuth], vec![ServerAuth], vec![ClientAuth, ServerAuth]] {
            let mut parameters = rcgen::CertificateParams::new([PEER_NAME.into()]).unwrap();
            parameters.extended_key_usages = purposes.clone();
            let key = rcgen::KeyPair::generate().unwrap();
            let chain = parameters.signed_by(&key, &authority).unwrap().pem();
            let result =
                PeerConfig::new(chain.as_bytes(), key.serialize_pem().as_bytes(), authority.pem().as_bytes());
            assert_eq!(result.is_ok(), purposes.len() == 2, "{purposes:?}");
        }
    }

    #[test]
    fn accept_first_key_share_of_any_group() {
        let identity = rcgen::generate_simple_self_signed([PEER_NAME.into()]).unwrap();
        let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
        let server_config = build_http_server_config(certificate.as_bytes(), key.as_bytes()).unwrap();
        for group in [NamedGroup::X25519, NamedGroup::secp256r1, NamedGroup::secp384r1] {
            let mut provider = build_provider();
            Arc::make_mut(&mut provider).kx_groups.sort_by_key(|supported| supported.name() != group);
            let builder =
                ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
            let client_config = builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
            let mut client = rustls::ClientConnection::new(client_config.into(), get_peer_name()).unwrap();
            let (mut acceptor, mut hello) = (rustls::server::Acceptor::default(), Vec::new());
            client.write_tls(&mut hello).unwrap();
            acceptor.read_tls(&mut &hello[..]).unwrap();
            let accepted = acceptor.accept().unwrap().unwrap();
            let selected_config = server_config.select_config(&accepted.client_hello());
            let server = accepted.into_connection(selected_config).unwrap();
            assert_eq!(server.handshake_kind(), Some(rustls::HandshakeKind::Full));
            assert_eq!(server.negotiated_key_exchange_group().unwrap().name(), group);
        }
    }
}
