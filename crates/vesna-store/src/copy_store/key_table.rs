//! A multimap from uniformly distributed keys to identifiers, in 8 bytes for each.

/// At 3 million keys, an insertion moves 50 kB, and listing a bucket takes milliseconds.
pub(super) const BUCKET_COUNT: usize = 256;

/// It keeps 5 bytes of a key, so its caller compares the values that it finds.
pub(super) struct KeyTable {
    /// By the key's first byte: its next four and the identifier, sorted.
    buckets: Vec<Vec<(u32, u32)>>,
}

impl Default for KeyTable {
    fn default() -> Self {
        Self { buckets: vec![Vec::new(); BUCKET_COUNT] }
    }
}

fn split_key(key: &[u8]) -> (usize, u32) {
    (key[0].into(), u32::from_le_bytes([key[1], key[2], key[3], key[4]]))
}

impl KeyTable {
    pub(super) fn insert(&mut self, key: &[u8], id: u32) {
        let (bucket, prefix) = split_key(key);
        let entries = &mut self.buckets[bucket];
        if entries.len() == entries.capacity() {
            entries.reserve_exact(2 + entries.len() / 8);
        }
        entries.insert(entries.partition_point(|&entry| entry < (prefix, id)), (prefix, id));
    }

    pub(super) fn remove(&mut self, key: &[u8], id: u32) {
        let (bucket, prefix) = split_key(key);
        if let Ok(index) = self.buckets[bucket].binary_search(&(prefix, id)) {
            self.buckets[bucket].remove(index);
        }
    }

    /// Returns the identifiers of the keys that have the first 5 bytes of `key`.
    pub(super) fn find_ids(&self, key: &[u8]) -> impl Iterator<Item = u32> + use<'_> {
        let (bucket, prefix) = split_key(key);
        let entries = &self.buckets[bucket];
        let entries = &entries[entries.partition_point(|entry| entry.0 < prefix)..];
        entries.iter().take_while(move |entry| entry.0 == prefix).map(|entry| entry.1)
    }

    pub(super) fn iter_bucket(&self, bucket: usize) -> impl Iterator<Item = u32> {
        self.buckets[bucket].iter().map(|entry| entry.1)
    }
}
