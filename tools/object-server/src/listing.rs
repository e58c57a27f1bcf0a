//! Paged listing of a bucket.

use std::collections::BTreeMap;

use crate::object_file::{ObjectInfo, ObjectName};

pub struct ListQuery {
    pub bucket: String,
    pub prefix: String,
    pub delimiter: Option<String>,
    /// Only keys and common prefixes greater than this are listed.
    pub start_after: String,
    pub max_entries: usize,
}

#[derive(Default)]
pub struct ListPage {
    pub objects: Vec<(String, ObjectInfo)>,
    pub common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one.
    pub next_start_after: Option<String>,
}

impl ListQuery {
    /// Returns `key` up to and including the first delimiter after the prefix.
    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty())?;
        let index = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + index + delimiter.len()])
    }

    pub fn list_page(&self, index: &BTreeMap<ObjectName, ObjectInfo>) -> ListPage {
        let start = (self.bucket.clone(), self.prefix.clone().max(self.start_after.clone()));
        let matches = index
            .range(start..)
            .take_while(|((bucket, key), _)| *bucket == self.bucket && key.starts_with(&self.prefix));
        let mut page = ListPage::default();
        let mut last_entry = self.start_after.as_str();
        for ((_, key), info) in matches {
            let common_prefix = self.find_common_prefix(key);
            let entry = common_prefix.unwrap_or(key);
            if entry <= last_entry {
                continue;
            }
            if page.objects.len() + page.common_prefixes.len() == self.max_entries {
                page.next_start_after = (self.max_entries > 0).then(|| last_entry.to_owned());
                break;
            }
            match common_prefix {
                Some(prefix) => page.common_prefixes.push(prefix.to_owned()),
                None => page.objects.push((key.clone(), *info)),
            }
            last_entry = entry;
        }
        page
    }
}
