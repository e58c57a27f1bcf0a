//! Object store settings and clients.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use tailwater_object_server::ObjectServer;
use tailwater_tiering::{
    BackendError, ObjectStoreConfig, build_object_store, create_catalog, format_object_path,
};
use tailwater_types::{ClusterId, GroupId, ObjectKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn build_config(url: &str) -> ObjectStoreConfig {
    ObjectStoreConfig { url: url.into(), endpoint: Some("http://127.0.0.1:1".into()), ..Default::default() }
}

#[test]
fn require_static_keys_by_default() {
    for url in ["s3://bucket/prefix", "gs://bucket", "az://container/"] {
        assert!(
            matches!(build_object_store(&build_config(url)), Err(BackendError::MissingCredential(_))),
            "{url}"
        );
    }
}

#[test]
fn accept_static_keys_and_reject_malformed_addresses() {
    let add_keys = |config| ObjectStoreConfig {
        access_key_id: Some("account".into()),
        secret_access_key: Some("c2VjcmV0".into()),
        ..config
    };
    for url in ["s3://bucket", "S3://bucket/a/b/", "az://container/prefix"] {
        build_object_store(&add_keys(build_config(url))).unwrap();
    }
    for url in ["bucket", "s3:///prefix", "ftp://bucket", "file://relative/path"] {
        assert!(
            matches!(build_object_store(&add_keys(build_config(url))), Err(BackendError::Url(_))),
            "{url}"
        );
    }
    for url in ["s3://bucket/team#1", "s3://bucket/team?1"] {
        let result = build_object_store(&add_keys(build_config(url)));
        assert!(matches!(result, Err(BackendError::UrlSuffix(_))), "{url}");
    }
    let config = add_keys(ObjectStoreConfig {
        endpoint: Some("localhost:9000".into()),
        ..build_config("s3://bucket")
    });
    assert!(matches!(build_object_store(&config), Err(BackendError::Endpoint(_))));
    assert!(!format!("{config:?}").contains("c2VjcmV0"));
}

#[tokio::test]
async fn create_local_directory() {
    let directory = tempfile::tempdir().unwrap();
    let store =
        build_object_store(&build_config(&format!("file://{}/a/b", directory.path().display()))).unwrap();
    store.put(&"group/object".into(), "content".into()).await.unwrap();
    assert_eq!(std::fs::read(directory.path().join("a/b/group/object")).unwrap(), b"content");
}

#[tokio::test]
async fn refuse_upload_after_local_directory_is_unmounted() {
    let directory = tempfile::tempdir().unwrap();
    let store = build_object_store(&build_config(&format!("file://{}", directory.path().display()))).unwrap();
    let path = format_object_path(ClusterId(1), GroupId(0), ObjectKey::default());
    create_catalog(&*store, ClusterId(1), 1.into(), None).await.unwrap();
    store.put(&path, "content".into()).await.unwrap();
    std::fs::remove_dir_all(directory.path().join(ClusterId(1).to_string())).unwrap();
    store.put(&path, "content".into()).await.unwrap_err();
    assert_eq!(store.list(None).count().await, 0);
}

#[tokio::test]
async fn put_and_get_range_below_s3_prefix() {
    let directory = tempfile::tempdir().unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(ObjectServer::open(directory.path()).unwrap().serve_listener(listener));
    let build_store = |url: &str| {
        let key = Some("test".to_owned());
        let config =
            ObjectStoreConfig { access_key_id: key.clone(), secret_access_key: key, ..build_config(url) };
        build_object_store(&ObjectStoreConfig { endpoint: Some(endpoint.clone()), ..config }).unwrap()
    };
    build_store("s3://bucket/prefix/").put(&"object".into(), "content".into()).await.unwrap();
    let store = build_store("s3://bucket");
    assert_eq!(store.get_range(&"prefix/object".into(), 3..6).await.unwrap(), "ten");
    assert!(matches!(
        store.get_range(&"object".into(), 3..6).await,
        Err(object_store::Error::NotFound { .. })
    ));
}

#[tokio::test]
async fn list_local_directory_in_ascending_order() {
    let directory = tempfile::tempdir().unwrap();
    let store = build_object_store(&build_config(&format!("file://{}", directory.path().display()))).unwrap();
    std::fs::create_dir(directory.path().join("group")).unwrap();
    for index in 0..100 {
        std::fs::write(directory.path().join(format!("group/{:02}", index * 37 % 100)), "").unwrap();
    }
    let (prefix, offset) = ("group".into(), "group/49".into());
    for (listing, first_index) in
        [(store.list(Some(&prefix)), 0), (store.list_with_offset(Some(&prefix), &offset), 50)]
    {
        let paths: Vec<_> = listing.map_ok(|object| object.location.to_string()).try_collect().await.unwrap();
        assert_eq!(paths, (first_index..100).map(|index| format!("group/{index:02}")).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn remove_only_abandoned_staging_files_when_listing() {
    let directory = tempfile::tempdir().unwrap();
    let store = build_object_store(&build_config(&format!("file://{}", directory.path().display()))).unwrap();
    let (group_directory, now) = (directory.path().join("group"), SystemTime::now());
    std::fs::create_dir(&group_directory).unwrap();
    let files =
        [("abandoned#1", now - Duration::from_hours(1)), ("in-progress#1", now), ("object", UNIX_EPOCH)];
    for (name, time) in files {
        std::fs::File::create(group_directory.join(name)).unwrap().set_modified(time).unwrap();
    }
    assert_eq!(store.list(Some(&"group".into())).count().await, 1);
    assert_eq!(files.map(|(name, _)| group_directory.join(name).exists()), [false, true, true]);
}

/// Returns settings with static keys if this process has `variables`. Otherwise runs the test `test_name` in a child
/// process that has them, because they must not affect other tests.
fn build_ambient_config(test_name: &str, variables: &[(&str, &str)]) -> Option<ObjectStoreConfig> {
    if variables.iter().any(|&(name, value)| std::env::var(name).ok().as_deref() != Some(value)) {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command.arg(test_name).envs(variables.iter().copied()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
        return None;
    }
    let key = Some("test".to_owned());
    Some(ObjectStoreConfig {
        access_key_id: key.clone(),
        secret_access_key: key,
        use_ambient_credentials: true,
        ..build_config("s3://bucket")
    })
}

#[test]
fn prefer_configured_endpoint_to_ambient_one() {
    let variables = [("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:2")];
    let Some(config) = build_ambient_config("prefer_configured_endpoint_to_ambient_one", &variables) else {
        return;
    };
    let description = format!("{:?}", build_object_store(&config).unwrap());
    assert!(description.contains("http://127.0.0.1:1/bucket"), "{description}");
}

#[test]
fn find_effective_endpoint_of_each_provider() {
    let variables = [
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:2"),
        ("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:3"),
        ("GOOGLE_BASE_URL", "http://127.0.0.1:4"),
        ("AZURE_STORAGE_ENDPOINT", "http://127.0.0.1:5"),
    ];
    let Some(config) = build_ambient_config("find_effective_endpoint", &variables) else { return };
    assert_eq!(config.find_effective_endpoint(), config.endpoint);
    for (url, expected_if_ambient, expected_otherwise) in [
        ("s3://bucket", Some(variables[1].1), None),
        ("gs://bucket", Some(variables[2].1), None),
        ("az://container", Some(variables[3].1), config.access_key_id.as_deref()),
        ("file:///directory", None, None),
    ] {
        let mut config = ObjectStoreConfig { url: url.into(), endpoint: None, ..config.clone() };
        assert_eq!(config.find_effective_endpoint().as_deref(), expected_if_ambient, "{url}");
        config.use_ambient_credentials = false;
        assert_eq!(config.find_effective_endpoint().as_deref(), expected_otherwise, "{url}");
    }
}

#[test]
fn apply_ambient_client_options_only_with_ambient_credentials() {
    let variables = [("AWS_ALLOW_HTTP", "maybe")];
    let Some(config) = build_ambient_config("apply_ambient_client_options", &variables) else { return };
    let config = ObjectStoreConfig { endpoint: Some("https://127.0.0.1:1".into()), ..config };
    assert!(build_object_store(&config).unwrap_err().to_string().contains("maybe"));
    build_object_store(&ObjectStoreConfig { use_ambient_credentials: false, ..config }).unwrap();
}

/// A NAT that has forgotten an idle connection drops its packets, so a retry must not find another one.
#[tokio::test]
async fn close_idle_connection_before_a_read_would_be_retried() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (endpoint, key) = (format!("http://{}", listener.local_addr().unwrap()), Some("test".to_owned()));
    let config = ObjectStoreConfig { endpoint: Some(endpoint), ..build_config("s3://bucket") };
    let config = ObjectStoreConfig { access_key_id: key.clone(), secret_access_key: key, ..config };
    let store = build_object_store(&config).unwrap();
    let serve_request = async {
        let (mut connection, _) = listener.accept().await.unwrap();
        assert!(connection.read(&mut [0; 4096]).await.unwrap() > 0);
        connection.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        connection
    };
    let path = "object".into();
    let (mut connection, result) = tokio::join!(serve_request, store.head(&path));
    result.unwrap_err();
    let mut remaining_bytes = Vec::new();
    let closure = tokio::time::timeout(Duration::from_secs(30), connection.read_to_end(&mut remaining_bytes));
    closure.await.unwrap().unwrap();
}
