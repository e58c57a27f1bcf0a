//! The intact groups of a row store with an unreadable key range.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{ReplicaStore, StoreConfig, StoreStats, salvage_rows};
use tailwater_storage::{RowSnapshot, RowStore};
use tailwater_types::{Bytes, GroupId, UnixMillis};

use crate::harness::*;
use crate::model::GroupModel;

const GROUP_COUNT: u32 = 5;

/// Fails each read that overlaps `corrupt_keys`.
struct CorruptSnapshot {
    rows: Arc<dyn RowSnapshot>,
    corrupt_keys: Range<Bytes>,
}

impl RowSnapshot for CorruptSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.scan(key..&[key, &[0]].concat(), 1)?.pop().map(|(_, value)| value))
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        if range.start < &self.corrupt_keys.end[..] && &self.corrupt_keys.start[..] < range.end {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.rows.scan(range, limit)
    }
}

fn change_groups(store: &ReplicaStore, models: &mut BTreeMap<GroupId, GroupModel>, random: &mut StdRng) {
    for second in 0..12 {
        let change_group = |(group, model): (&GroupId, &mut GroupModel)| {
            model.change_randomly(random);
            model.take_checkpoint(*group)
        };
        write_groups(store, models.iter_mut().map(change_group).collect(), second * 1000);
    }
}

#[test]
fn keep_exactly_the_groups_without_a_row_in_the_corrupt_range() {
    let config = StoreConfig {
        hot_retention: Duration::from_secs(3),
        change_retention: Duration::from_secs(5),
        ..build_config()
    };
    let list_groups = || (0..GROUP_COUNT).map(GroupId);
    let mut corrupt_tables = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let (storage, mut random) = (Storage::default(), StdRng::seed_from_u64(seed));
        let mut models: BTreeMap<_, _> = list_groups().map(|group| (group, GroupModel::default())).collect();
        change_groups(&storage.open(config.clone()), &mut models, &mut random);
        let rows = storage.rows.snapshot();
        let keys = rows.scan(&[0][..]..&[0xff][..], usize::MAX).unwrap();
        let key = keys[random.random_range(0..keys.len())].0.clone();
        let table = key[0];
        corrupt_tables.insert(table);
        let source = CorruptSnapshot { rows, corrupt_keys: key.clone()..[&key[..], &[0]].concat().into() };

        let storage = Storage { disk: storage.disk, ..Storage::default() };
        let result = salvage_rows(&source, &storage, list_groups(), &"discarded".into(), UnixMillis(12_000));
        if table == b'm' {
            assert!(result.unwrap_err().is_corruption());
            continue;
        }
        let discarded_groups = result.unwrap();
        assert_eq!(discarded_groups.len(), usize::from(b"ghr".contains(&table)), "seed {seed}");
        let (store, recovered) = storage.try_open(config.clone()).unwrap();
        assert_eq!(recovered.groups.len(), models.len());
        for (saved, model) in recovered.groups.iter().zip(models.values_mut()) {
            if discarded_groups.contains(&saved.group) {
                assert_eq!((&saved.raft_state[..], &saved.header), (&b"discarded"[..], &None));
                *model = GroupModel::default();
            } else {
                assert_eq!(saved.raft_state, model.get_raft_state());
            }
            model.assert_matches(&store.open_view(saved.group));
        }

        // The derived tables must let maintenance move every fragment, and free every byte.
        finish_maintenance(&store, 500_000);
        change_groups(&store, &mut models, &mut random);
        models.iter().for_each(|(group, model)| model.assert_matches(&store.open_view(*group)));
        write_groups(&store, list_groups().map(build_removal).collect(), 0);
        finish_maintenance(&store, 1_000_000);
        assert_eq!((store.get_stats(), storage.list_hot_files()), (StoreStats::default(), vec![]));
        assert_eq!(storage.count_rows(), 1 + GROUP_COUNT as usize);
    }
    assert_eq!(Vec::from_iter(corrupt_tables), b"cfghimqr");
}
