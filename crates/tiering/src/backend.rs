//! Builds an object store client from settings.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::client::DnsResolver;
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use url::Url;

use crate::local_directory::LocalDirectory;
use crate::paced_put::PacingConnector;

/// Callers set shorter deadlines for each request. This one also covers credential requests.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Below the timeout of a read's first GET, so that its retry finds no connection that a NAT has forgotten since.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The default of `object_store` is private, so the client of paced uploads could not send it.
const USER_AGENT: &str = concat!("tailwater/", env!("CARGO_PKG_VERSION"));

/// The `object_store.*` settings.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ObjectStoreConfig {
    /// `s3://bucket/prefix`, `gs://bucket/prefix`, `az://container/prefix` or `file:///directory`.
    pub url: String,
    /// Replaces the provider's address. An `http://` endpoint turns TLS off.
    pub endpoint: Option<String>,
    /// The S3 region. Defaults to `us-east-1`.
    pub region: Option<String>,
    /// The S3 access key ID, or the Azure storage account name.
    pub access_key_id: Option<String>,
    /// The S3 secret key, the Azure account key, or the JSON text of a Google service account key.
    pub secret_access_key: Option<String>,
    /// Allows credentials from the provider's environment variables and instance metadata service.
    pub use_ambient_credentials: bool,
}

impl ObjectStoreConfig {
    /// Returns what selects the server of `url`: `endpoint`, else an endpoint from the environment, else the name of
    /// an Azure account.
    pub fn find_effective_endpoint(&self) -> Option<String> {
        let is_ambient = self.use_ambient_credentials;
        self.endpoint.clone().or_else(|| match Url::parse(&self.url).ok()?.scheme() {
            "s3" => {
                let builder = is_ambient.then(AmazonS3Builder::from_env)?;
                (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
                    .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint))
            }
            "gs" => is_ambient
                .then(GoogleCloudStorageBuilder::from_env)?
                .get_config_value(&GoogleConfigKey::BaseUrl),
            "az" => {
                let builder = is_ambient.then(MicrosoftAzureBuilder::from_env).unwrap_or_default();
                (builder.get_config_value(&AzureConfigKey::Endpoint))
                    .or_else(|| self.access_key_id.clone())
                    .or_else(|| builder.get_config_value(&AzureConfigKey::AccountName))
            }
            _ => None,
        })
    }
}

impl fmt::Debug for ObjectStoreConfig {
    /// Omits the credentials.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("ObjectStoreConfig");
        fields.field("url", &self.url).field("endpoint", &self.endpoint).finish_non_exhaustive()
    }
}

/// The settings do not describe a usable object store.
#[derive(Debug, thiserror::Error)]
pub enum BackendError {
    /// `url` is malformed or has an unknown scheme.
    #[error(
        "object_store.url {0:?} is invalid; expected s3://bucket/prefix, gs://bucket/prefix, \
         az://container/prefix or file:///directory"
    )]
    Url(String),
    /// `url` has a fragment or a query, which is not part of the prefix.
    #[error(
        "object_store.url {0:?} contains `#` or `?`; write them as %23 and %3F in a new prefix. An existing \
         cluster's prefix ends before them"
    )]
    UrlSuffix(String),
    /// `endpoint` is not an HTTP URL.
    #[error("object_store.endpoint {0:?} is invalid; expected http://host:port or https://host:port")]
    Endpoint(String),
    /// A key is absent, and ambient credentials are not allowed.
    #[error("object_store.{0} is not set; set it, or set object_store.use_ambient_credentials = true")]
    MissingCredential(&'static str),
    /// The local directory cannot be created.
    #[error("cannot create object store directory {path:?}: {cause}")]
    Directory {
        /// The directory.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// The provider's client rejected the settings.
    #[error("cannot configure the object store: {0}")]
    Client(#[from] object_store::Error),
}

/// Returns a client whose successful PUTs are durable and which never retries by itself.
/// Sends no request.
pub fn build_object_store(config: &ObjectStoreConfig) -> Result<Arc<dyn ObjectStore>, BackendError> {
    build_store_with_connector(config, PacingConnector { resolver: None })
}

/// Like [`build_object_store`], with `resolver` for host names.
pub fn build_store_with_resolver(
    config: &ObjectStoreConfig,
    resolver: Arc<dyn DnsResolver>,
) -> Result<Arc<dyn ObjectStore>, BackendError> {
    build_store_with_connector(config, PacingConnector { resolver: Some(resolver) })
}

fn build_store_with_connector(
    config: &ObjectStoreConfig,
    connector: PacingConnector,
) -> Result<Arc<dyn ObjectStore>, BackendError> {
    let invalid_url = || BackendError::Url(config.url.clone());
    let url = Url::parse(&config.url).map_err(|_| invalid_url())?;
    if url.fragment().or(url.query()).is_some() {
        return Err(BackendError::UrlSuffix(config.url.clone()));
    }
    if url.scheme() == "file" {
        return build_local(url.to_file_path().map_err(|()| invalid_url())?);
    }
    let bucket = url.host_str().ok_or_else(invalid_url)?;
    let prefix = Path::from_url_path(url.path()).map_err(|_| invalid_url())?;
    install_tls_provider();
    let store = match url.scheme() {
        "s3" => build_s3(config, bucket, connector)?,
        "gs" => build_gcs(config, bucket, connector)?,
        "az" => build_azure(config, bucket, connector)?,
        _ => return Err(invalid_url()),
    };
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}

/// Selects `ring` for TLS, unless the process has a provider already.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
fn install_tls_provider() {
    let _ = rustls::crypto::ring::default_provider().install_default();
}

fn build_local(path: PathBuf) -> Result<Arc<dyn ObjectStore>, BackendError> {
    let create_directory = || {
        let new_count = path.ancestors().take_while(|directory| !directory.exists()).count();
        std::fs::create_dir_all(&path)?;
        path.ancestors()
            .skip(1)
            .take(new_count)
            .try_for_each(|parent| std::fs::File::open(parent)?.sync_all())
    };
    create_directory().map_err(|cause| BackendError::Directory { path: path.clone(), cause })?;
    Ok(Arc::new(LocalDirectory::open(&path)?))
}

/// Passes an optional setting to a builder.
fn apply_setting<B>(builder: B, value: &Option<String>, setter: impl FnOnce(B, String) -> B) -> B {
    match value {
        Some(value) => setter(builder, value.clone()),
        None => builder,
    }
}

fn build_s3(
    config: &ObjectStoreConfig,
    bucket: &str,
    connector: PacingConnector,
) -> Result<Box<dyn ObjectStore>, BackendError> {
    require_credential(config, "access_key_id", &config.access_key_id)?;
    require_credential(config, "secret_access_key", &config.secret_access_key)?;
    let mut builder =
        if config.use_ambient_credentials { AmazonS3Builder::from_env() } else { AmazonS3Builder::new() };
    // `AWS_ENDPOINT_URL_S3` would override `with_endpoint`.
    builder = apply_setting(builder, &config.endpoint, |builder, endpoint| {
        builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
    });
    builder = apply_setting(builder, &config.region, AmazonS3Builder::with_region);
    builder = apply_setting(builder, &config.access_key_id, AmazonS3Builder::with_access_key_id);
    builder = apply_setting(builder, &config.secret_access_key, AmazonS3Builder::with_secret_access_key);
    builder = builder
        .with_client_options(build_client_options(config, "AWS_", &connector)?)
        .with_http_connector(connector)
        .with_retry(build_retry_config());
    Ok(Box::new(builder.with_bucket_name(bucket).build()?))
}

fn build_gcs(
    config: &ObjectStoreConfig,
    bucket: &str,
    connector: PacingConnector,
) -> Result<Box<dyn ObjectStore>, BackendError> {
    type Builder = GoogleCloudStorageBuilder;
    require_credential(config, "secret_access_key", &config.secret_access_key)?;
    let mut builder = if config.use_ambient_credentials { Builder::from_env() } else { Builder::new() };
    builder = apply_setting(builder, &config.endpoint, |builder, endpoint| builder.with_base_url(&endpoint));
    builder = apply_setting(builder, &config.secret_access_key, Builder::with_service_account_key);
    builder = builder
        .with_client_options(build_client_options(config, "GOOGLE_", &connector)?)
        .with_http_connector(connector)
        .with_retry(build_retry_config());
    Ok(Box::new(builder.with_bucket_name(bucket).build()?))
}

fn build_azure(
    config: &ObjectStoreConfig,
    container: &str,
    connector: PacingConnector,
) -> Result<Box<dyn ObjectStore>, BackendError> {
    type Builder = MicrosoftAzureBuilder;
    require_credential(config, "access_key_id", &config.access_key_id)?;
    require_credential(config, "secret_access_key", &config.secret_access_key)?;
    let mut builder = if config.use_ambient_credentials { Builder::from_env() } else { Builder::new() };
    builder = apply_setting(builder, &config.endpoint, Builder::with_endpoint);
    builder = apply_setting(builder, &config.access_key_id, Builder::with_account);
    builder = apply_setting(builder, &config.secret_access_key, Builder::with_access_key);
    builder = builder
        .with_client_options(build_client_options(config, "AZURE_", &connector)?)
        .with_http_connector(connector)
        .with_retry(build_retry_config());
    Ok(Box::new(builder.with_container_name(container).build()?))
}

/// Without static keys, every provider's client falls back to the instance metadata service.
fn require_credential(
    config: &ObjectStoreConfig,
    name: &'static str,
    value: &Option<String>,
) -> Result<(), BackendError> {
    if value.is_some() || config.use_ambient_credentials {
        Ok(())
    } else {
        Err(BackendError::MissingCredential(name))
    }
}

/// The result replaces all client options of a builder, so it must include those of the provider's variables.
fn build_client_options(
    config: &ObjectStoreConfig,
    variable_prefix: &str,
    connector: &PacingConnector,
) -> Result<ClientOptions, BackendError> {
    let mut options = ClientOptions::new()
        .with_timeout(CLIENT_TIMEOUT)
        .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .with_config(ClientConfigKey::UserAgent, USER_AGENT);
    options = connector.resolver.iter().cloned().fold(options, ClientOptions::with_dns_resolver);
    for (name, value) in std::env::vars_os().filter(|_| config.use_ambient_credentials) {
        if let Some(name) = name.to_str().and_then(|name| name.strip_prefix(variable_prefix))
            && let Ok(key) = name.to_ascii_lowercase().parse::<ClientConfigKey>()
        {
            options = options.with_config(key, value.to_string_lossy());
        }
    }
    let Some(endpoint) = &config.endpoint else { return Ok(options) };
    match Url::parse(endpoint).as_ref().map(Url::scheme) {
        Ok("https") => Ok(options),
        // A host without CA certificates can still use a cleartext endpoint.
        Ok("http") => {
            Ok(options.with_allow_http(true).with_no_system_certificates(!config.use_ambient_credentials))
        }
        _ => Err(BackendError::Endpoint(endpoint.clone())),
    }
}

fn build_retry_config() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}
