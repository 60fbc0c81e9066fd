//! `api.json`, through which clients find a running node.
//!
//! The node holds a shared lock on the file. A file without one was left by a crash, and its port
//! may now belong to another user's program, which must not receive a search.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, ErrorKind, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::guard::Guard;
use crate::paths::stage_file;
use crate::run_files::{ENDPOINT_FILE_NAME, ENDPOINT_FILE_NAMES};

const FORMAT_VERSION: u32 = 1;

/// The address and the token of a running node's API.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    /// The version of the API.
    pub version: u32,
    /// The loopback address of the HTTP server.
    pub address: SocketAddr,
    /// The bearer token.
    pub token: String,
    /// The key with which the node answers a challenge. It is empty for a node of release 0.2.
    #[serde(default)]
    pub proof_key: String,
}

impl Endpoint {
    pub(super) fn new(address: SocketAddr, guard: &Guard) -> Self {
        let (token, proof_key) = (guard.token().to_owned(), guard.proof_key().to_owned());
        Self { version: FORMAT_VERSION, address, token, proof_key }
    }

    /// Returns the endpoint of the node that runs in `data_directory`.
    ///
    /// The error is of the kind [`ErrorKind::NotFound`] if none does.
    pub fn read(data_directory: &Path) -> io::Result<Self> {
        let file = File::open(data_directory.join(ENDPOINT_FILE_NAME))?;
        if !has_shared_lock(&file)? {
            return Err(ErrorKind::NotFound.into());
        }
        let endpoint: Self = serde_json::from_reader(BufReader::new(file))?;
        if endpoint.version != FORMAT_VERSION {
            return Err(io::Error::other(format!(
                "the node serves version {} of the API, and this program version {FORMAT_VERSION}",
                endpoint.version
            )));
        }
        Ok(endpoint)
    }

    /// Writes the file, which exists and is locked until the result is dropped.
    pub(super) fn publish(&self, data_directory: &Path) -> io::Result<EndpointFile> {
        let [path, spare_path] = ENDPOINT_FILE_NAMES.map(|name| data_directory.join(name));
        if path.exists() {
            fs::rename(&path, &spare_path)?;
        } else if !spare_path.exists() {
            stage_file(data_directory, &[])?.persist(&spare_path)?;
        }
        let contents = serde_json::to_vec(self)?;
        let mut file = File::options().read(true).write(true).open(&spare_path)?;
        file.write_all(&contents)?;
        file.set_len(contents.len() as u64)?;
        file.lock_shared()?;
        fs::rename(&spare_path, &path)?;
        Ok(EndpointFile { path, spare_path, _lock: file })
    }
}

/// Returns whether another process holds a shared lock on `file`.
fn has_shared_lock(file: &File) -> io::Result<bool> {
    // The second attempt tells the node's lock from that of a client making the first attempt.
    match file.try_lock() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(file.try_lock_shared().is_ok()),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// A published [`Endpoint`]. Dropping it withdraws the file.
pub(super) struct EndpointFile {
    path: PathBuf,
    spare_path: PathBuf,
    _lock: File,
}

impl Drop for EndpointFile {
    fn drop(&mut self) {
        // A file that remains is unlocked, and so ignored.
        let _ = fs::rename(&self.path, &self.spare_path);
    }
}
