//! Each fault has its documented error and effect.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_faulty_store::{FaultyStore, StoreState};
use tokio::time::{sleep, timeout};

const LONG_TIME: Duration = Duration::from_secs(60);

fn create_store(faults: StoreState) -> FaultyStore {
    let store = FaultyStore::default();
    *store.state.lock() = faults;
    store
}

async fn has_object(store: &FaultyStore) -> bool {
    store.objects.head(&Path::from("a")).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn fail_put_before_or_after_its_effect() {
    let none = StoreState::default;
    for (faults, expected_effects) in [
        (StoreState { is_down: true, ..none() }, [false, false]),
        (StoreState { is_forbidden: true, ..none() }, [false, false]),
        (StoreState { max_put_bytes: Some(2), ..none() }, [false, false]),
        (StoreState { error_probability: 1.0, ..none() }, [false, false]),
        (StoreState { late_probability: 1.0, ..none() }, [false, true]),
        (StoreState { ambiguous_probability: 1.0, ..none() }, [true, true]),
        (StoreState { ambiguous_put_count: 1, ..none() }, [true, true]),
    ] {
        let store = create_store(faults.clone());
        store.put(&Path::from("a"), "abc".into()).await.unwrap_err();
        let has_effect_at_error = has_object(&store).await;
        sleep(LONG_TIME).await;
        assert_eq!([has_effect_at_error, has_object(&store).await], expected_effects, "{faults:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn resume_paused_request_but_not_stalled_request() {
    for is_paused in [false, true] {
        let store = create_store(StoreState { is_paused, is_stalled: !is_paused, ..StoreState::default() });
        let path = Path::from("a");
        let mut put = Box::pin(store.put(&path, "abc".into()));
        timeout(LONG_TIME, &mut put).await.unwrap_err();
        *store.state.lock() = StoreState::default();
        assert_eq!(timeout(LONG_TIME, put).await.is_ok(), is_paused);
    }
}

#[tokio::test]
async fn fail_and_corrupt_the_given_numbers_of_gets() {
    let store =
        create_store(StoreState { failed_get_count: 1, corrupt_get_count: 1, ..StoreState::default() });
    let path = Path::from("a");
    store.put(&path, "abc".into()).await.unwrap();
    store.get(&path).await.unwrap_err();
    for expected in ["acc", "abc"] {
        assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), expected);
    }
}
