//! A slab that releases its memory after a burst, although its keys cannot change.
//!
//! It consists of pages. A new value enters the first page with a free slot, so later pages empty and are freed.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use slab::Slab;

const PAGE_LENGTH: usize = 256;

pub(super) struct PagedSlab<T> {
    pages: Vec<Slab<T>>,
    /// The indexes of the pages with a free slot.
    open_pages: BTreeSet<usize>,
    length: usize,
}

impl<T> PagedSlab<T> {
    pub fn new() -> Self {
        Self { pages: Vec::new(), open_pages: BTreeSet::new(), length: 0 }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.pages.iter().map(Slab::capacity).sum()
    }

    pub fn insert(&mut self, value: T) -> usize {
        let page_index = self.open_pages.first().copied().unwrap_or(self.pages.len());
        if page_index == self.pages.len() {
            self.pages.push(Slab::new());
            self.open_pages.insert(page_index);
        }
        let page = &mut self.pages[page_index];
        let slot = page.insert(value);
        if page.len() == PAGE_LENGTH {
            self.open_pages.remove(&page_index);
        }
        self.length += 1;
        page_index * PAGE_LENGTH + slot
    }

    pub fn remove(&mut self, key: usize) -> T {
        let page = &mut self.pages[key / PAGE_LENGTH];
        if page.len() == PAGE_LENGTH {
            self.open_pages.insert(key / PAGE_LENGTH);
        }
        let value = page.remove(key % PAGE_LENGTH);
        if page.is_empty() {
            *page = Slab::new();
        }
        self.length -= 1;
        value
    }

    pub fn get(&self, key: usize) -> Option<&T> {
        self.pages.get(key / PAGE_LENGTH)?.get(key % PAGE_LENGTH)
    }

    pub fn get_mut(&mut self, key: usize) -> Option<&mut T> {
        self.pages.get_mut(key / PAGE_LENGTH)?.get_mut(key % PAGE_LENGTH)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.pages.iter().enumerate().flat_map(|(page_index, page)| {
            page.iter().map(move |(slot, value)| (page_index * PAGE_LENGTH + slot, value))
        })
    }
}

impl<T> Index<usize> for PagedSlab<T> {
    type Output = T;

    fn index(&self, key: usize) -> &T {
        &self.pages[key / PAGE_LENGTH][key % PAGE_LENGTH]
    }
}

impl<T> IndexMut<usize> for PagedSlab<T> {
    fn index_mut(&mut self, key: usize) -> &mut T {
        &mut self.pages[key / PAGE_LENGTH][key % PAGE_LENGTH]
    }
}
