//! A small cache of open files.

use vesna_proto::ContentHash;

/// The most files that one cache keeps open. Each takes two descriptors, and two caches must fit
/// well within the 256 that macOS allows by default.
const CAPACITY: usize = 32;

/// Values by content hash, the most recently used one last.
pub(crate) struct Lru<T>(Vec<(ContentHash, Box<T>)>);

impl<T> Lru<T> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    /// Returns the value for `hash`, which `open` creates if it is not cached.
    pub(crate) fn get_or_open<E>(
        &mut self,
        hash: &ContentHash,
        open: impl FnOnce() -> Result<T, E>,
    ) -> Result<&mut T, E> {
        let item = match self.0.iter().rposition(|(key, _)| key == hash) {
            Some(index) => self.0.remove(index),
            None => (*hash, Box::new(open()?)),
        };
        if self.0.len() == CAPACITY {
            self.0.remove(0);
        }
        Ok(&mut self.0.push_mut(item).1)
    }

    pub(crate) fn remove(&mut self, hash: &ContentHash) {
        self.0.retain(|(key, _)| key != hash);
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }
}
