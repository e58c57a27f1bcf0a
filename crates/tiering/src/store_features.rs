//! Tests that an object store supports the requests that a cluster needs, before the cluster is created.

use futures::TryStreamExt;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tailwater_types::ClusterId;

use crate::bucket::{build_probe_path, find_http_response, send_request};
use crate::{CatalogError, RequestError, get_transfer_timeout, retry_with_limit};

const CREATE_FEATURE: &str = "create-only PUT (If-None-Match: *)";

/// Writes, lists and deletes a probe object. The error names the first feature that fails.
pub async fn verify_store_features(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<(), CatalogError> {
    let path = &build_probe_path(cluster_id);
    let (prefix, missing_path) = (&cluster_id.to_string().into(), &format!("{path}-missing").into());
    test_feature("PUT", || store.put(path, PutPayload::new())).await?;
    let is_replaced = || async {
        match store.put_opts(path, PutPayload::new(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    };
    let find_missing_key = || async {
        match store.head(missing_path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result.map(drop),
        }
    };
    let test_other_features = async {
        // An earlier attempt's late DELETE can make one of these PUTs succeed.
        if test_feature(CREATE_FEATURE, is_replaced).await?
            && test_feature(CREATE_FEATURE, is_replaced).await?
        {
            return Err(CatalogError::Refused(format!("{CREATE_FEATURE} has replaced an existing object")));
        }
        test_feature("HEAD of a missing key", find_missing_key).await?;
        test_feature("LIST", || async { store.list(Some(prefix)).try_next().await }).await
    };
    let result = test_other_features.await;
    result.and(test_feature("bulk DELETE", || store.delete(path)).await)
}

async fn test_feature<T, F: Future<Output = object_store::Result<T>>>(
    feature: &str,
    build_request: impl Fn() -> F,
) -> Result<T, CatalogError> {
    let classify_error = |error: RequestError| {
        let is_refusal = match &error {
            RequestError::Store(error) => {
                matches!(
                    error,
                    Error::NotFound { .. }
                        | Error::NotImplemented { .. }
                        | Error::PermissionDenied { .. }
                        | Error::Unauthenticated { .. }
                ) || matches!(find_http_response(error), Some((400 | 405 | 501, _)))
            }
            _ => false,
        };
        let cause = format!("{feature} failed: {error}");
        if is_refusal { CatalogError::Refused(cause) } else { CatalogError::Unavailable(cause) }
    };
    send_request(get_transfer_timeout(0), retry_with_limit(build_request)).await.map_err(classify_error)
}
