//! The mirror's slow disk work, in the order of its submission, off the event loop.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use vesna_proto::terms::extract_file_terms;

use super::catalog::{Catalog, Slot};
use super::copy_file::{CopyDirectory, CopyId, commit_file, is_damage};
use crate::directory::list_content_files;

type Job = Box<dyn FnOnce() + Send>;

/// A thread that ends, after its last job, when this is dropped.
pub(super) struct Worker {
    jobs: Option<mpsc::Sender<Job>>,
    thread: Option<JoinHandle<()>>,
    deleting_bytes: Arc<AtomicU64>,
}

impl Worker {
    pub(super) fn spawn() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Job>();
        let run_jobs = move || receiver.into_iter().for_each(|job| job());
        let thread = thread::Builder::new().name("mirror".into()).spawn(run_jobs)?;
        Ok(Self { jobs: Some(sender), thread: Some(thread), deleting_bytes: Arc::default() })
    }

    /// Fills `catalog` with the stored copies, and deletes incomplete and damaged ones. It stops
    /// early if `catalog` is dropped. No copy may be created until it is done.
    pub(super) fn load_copies(&self, directory: Arc<CopyDirectory>, catalog: Weak<Mutex<Catalog>>) {
        self.submit(move || _ = load_copies(&directory, &catalog));
    }

    /// Makes a complete copy survive a restart. After a failure the next start deletes it.
    pub(super) fn commit_copy(&self, path: PathBuf) {
        self.submit(move || _ = commit_file(&path));
    }

    /// Deletes a copy, whose `size` counts as free space until then.
    pub(super) fn delete_copy(&self, path: PathBuf, size: u64) {
        let deleting_bytes = self.deleting_bytes.clone();
        deleting_bytes.fetch_add(size, Ordering::Relaxed);
        self.submit(move || {
            let _ = fs::remove_file(path);
            deleting_bytes.fetch_sub(size, Ordering::Relaxed);
        });
    }

    /// Deletes every copy in the directory at `path`.
    pub(super) fn delete_all(&self, path: PathBuf) {
        self.submit(move || {
            list_content_files(&path).for_each(|path| _ = fs::remove_file(path));
        });
    }

    pub(super) fn get_deleting_bytes(&self) -> u64 {
        self.deleting_bytes.load(Ordering::Relaxed)
    }

    fn submit(&self, job: impl FnOnce() + Send + 'static) {
        if let Some(jobs) = &self.jobs {
            let _ = jobs.send(Box::new(job));
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.jobs = None;
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

fn load_copies(directory: &CopyDirectory, catalog: &Weak<Mutex<Catalog>>) -> Option<()> {
    for path in list_content_files(&directory.path) {
        let catalog = catalog.upgrade()?;
        if !load_copy(directory, &catalog, &path) {
            let _ = fs::remove_file(path);
        }
    }
    catalog.upgrade()?.lock().is_loaded = true;
    Some(())
}

/// Returns whether the file at `path` is to be kept.
fn load_copy(directory: &CopyDirectory, catalog: &Mutex<Catalog>, path: &Path) -> bool {
    let Some(id) = CopyId::from_path(path) else { return true };
    match directory.load(id) {
        Ok((file, lease_start)) => {
            let terms = extract_file_terms(&file);
            catalog.lock().insert(Slot::new(id, &file, lease_start), &terms)
        }
        Err(error) => !is_damage(&error),
    }
}
