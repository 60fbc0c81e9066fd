//! A document that any thread reads without waiting for the disk.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{DataDirectory, DocumentFormat};
use crate::Error;

pub(crate) struct SharedDocument<T> {
    directory: DataDirectory,
    format: DocumentFormat,
    /// Held while the document is changed and saved. Readers never take it.
    write_lock: Mutex<()>,
    current: RwLock<Arc<T>>,
}

impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned> SharedDocument<T> {
    pub(crate) fn load(directory: &DataDirectory, format: DocumentFormat) -> Result<Self, Error> {
        let current = RwLock::new(Arc::new(directory.load(format)?.unwrap_or_default()));
        Ok(Self { directory: directory.clone(), format, write_lock: Mutex::new(()), current })
    }

    /// Returns the document as it was last saved.
    pub(crate) fn get_snapshot(&self) -> Arc<T> {
        self.current.read().clone()
    }

    /// Saves what `change` makes of the document durably, and then applies it. After an error,
    /// nothing has changed.
    pub(crate) fn update<R>(
        &self,
        change: impl FnOnce(&mut T) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let _guard = self.write_lock.lock();
        let current = self.get_snapshot();
        let mut changed = T::clone(&current);
        let result = change(&mut changed)?;
        if changed != *current {
            self.directory.save(self.format, &changed)?;
            *self.current.write() = Arc::new(changed);
        }
        Ok(result)
    }
}
