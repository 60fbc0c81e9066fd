//! Creating, starting and stopping a node.

use std::net::SocketAddr;
use std::path::Path;
use std::thread::{self, JoinHandle};

use vesna_link::{Identity, Socket, UdpTcpSocket};
use vesna_store::{DataDirectory, EventQueue, PassphraseVerifier, StateReader};

use crate::channel::create_reply;
use crate::command::{Command, CommandSender};
use crate::context::create_rng;
use crate::error::system::SystemError;
use crate::event_loop::EventLoop;
use crate::lifetime::Lifetime;
use crate::{Config, Error, Handle};

/// Creates a data directory with a new identity, encrypted if there is a `passphrase`.
pub fn init(data_directory: &Path, passphrase: Option<&str>) -> Result<(), Error> {
    create_identity(&DataDirectory::create(data_directory, passphrase)?)
}

/// Saves a new identity in the newly created `directory`, which commits its creation.
pub fn create_identity(directory: &DataDirectory) -> Result<(), Error> {
    let identity = Identity::generate(&mut create_rng()?);
    Ok(directory.save(vesna_store::IDENTITY_FORMAT, &identity)?)
}

/// Encrypts the data directory of a stopped node.
pub fn add_passphrase(data_directory: &Path, passphrase: &str) -> Result<(), Error> {
    if !vesna_store::has_passphrase(data_directory) {
        import_old_files(data_directory, None)?;
    }
    Ok(vesna_store::add_passphrase(data_directory, passphrase)?)
}

/// Imports what an earlier release has left in `data_directory`. That fails while its node runs.
pub(crate) fn import_old_files(
    data_directory: &Path,
    passphrase: Option<&str>,
) -> Result<(), Error> {
    if vesna_migrate::has_old_files(data_directory) {
        vesna_migrate::import(&DataDirectory::open(data_directory, passphrase)?)?;
    }
    Ok(())
}

/// Fails if a node could not bind `listen`.
pub fn check_listen_address(listen: SocketAddr) -> Result<(), Error> {
    let socket = UdpTcpSocket::bind(listen);
    Ok(socket.map(drop).map_err(|error| SystemError::from_bind_failure(listen, error))?)
}

/// Destroys the identity, friends, keys, index and partial downloads of a stopped node.
pub fn wipe(data_directory: &Path) -> Result<(), Error> {
    Ok(vesna_store::wipe(data_directory)?)
}

/// A running node. Dropping it shuts the node down and waits for that.
pub struct Node {
    handle: Handle,
    thread: Option<JoinHandle<Result<(), Error>>>,
}

impl Node {
    /// Opens `data_directory`, binds `config.listen` and starts the loop on a new thread.
    pub fn start(
        data_directory: &Path,
        passphrase: Option<&str>,
        config: Config,
    ) -> Result<Self, Error> {
        // The directory comes first: "a node is running" explains more than "address in use".
        let directory = open_directories(data_directory, passphrase, &config)?;
        let socket = UdpTcpSocket::bind(config.listen)
            .map_err(|error| SystemError::from_bind_failure(config.listen, error))?;
        Self::spawn_loop(directory, config, socket)
    }

    /// Fails if [`Self::start`] would refuse the address or the download directory in `config` once
    /// the node of `handle` has stopped. It blocks.
    pub fn check_restart(handle: &Handle, config: &Config) -> Result<(), Error> {
        let mut listen = config.listen;
        // The running node holds the port.
        listen.set_port(0);
        check_listen_address(listen)?;
        let directory =
            handle.call(Command::Friends, |_, context| Ok(context.documents.directory.clone()));
        check_download_directory(&directory.wait()?, config)
    }

    /// Like [`Self::start`], for a node that has stopped since it gave out `reader`.
    pub fn restart(reader: &StateReader, config: Config) -> Result<Self, Error> {
        let directory = DataDirectory::reopen(reader)?;
        let socket = UdpTcpSocket::bind(config.listen)
            .map_err(|error| SystemError::from_bind_failure(config.listen, error))?;
        Self::spawn_loop(directory, config, socket)
    }

    /// Like [`Self::start`], on a socket of the caller's, such as an emulated line.
    pub fn start_with_socket(
        data_directory: &Path,
        passphrase: Option<&str>,
        config: Config,
        socket: impl Socket + Send + 'static,
    ) -> Result<Self, Error> {
        let directory = open_directories(data_directory, passphrase, &config)?;
        Self::spawn_loop(directory, config, socket)
    }

    /// Returns a handle for commands.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Blocks until the loop ends, after [`Handle::shut_down`] or a fatal error.
    pub fn join(mut self) -> Result<(), Error> {
        self.join_thread()
    }

    fn spawn_loop(
        directory: DataDirectory,
        config: Config,
        socket: impl Socket + Send + 'static,
    ) -> Result<Self, Error> {
        #[cfg(unix)]
        raise_descriptor_limit();
        let waker = socket.create_waker();
        let commands = EventQueue::from_waker(waker.clone());
        let (lifetime, lifetime_guard) = Lifetime::new(&directory);
        let handle = Handle::new(
            CommandSender::new(&commands),
            lifetime,
            PassphraseVerifier::new(&directory),
        );
        let starts_discovery = config.lan_discovery;
        let (responder, start_reply) = create_reply();
        let run_loop = move || {
            let _lifetime_guard = lifetime_guard;
            let listen = socket.get_local_address();
            let event_loop = EventLoop::load(directory, config, listen, waker, commands);
            responder.send(event_loop.as_ref().map(drop).map_err(Error::clone));
            event_loop?.run(socket)
        };
        let thread = thread::Builder::new()
            .name("loop".into())
            .spawn(run_loop)
            .map_err(|error| SystemError::from_failure("start the event loop's thread", error))?;
        let node = Self { handle, thread: Some(thread) };
        start_reply.wait()?;
        if starts_discovery {
            drop(node.handle.discover_friends());
        }
        let (handle, rng) = (node.handle.clone(), create_rng()?);
        (thread::Builder::new().name("follow".into()))
            .spawn(move || crate::follow_polling::poll_follows(&handle, rng))
            .map_err(|error| SystemError::from_failure("start the polling thread", error))?;
        Ok(node)
    }

    fn join_thread(&mut self) -> Result<(), Error> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|_| Err(SystemError::Panicked.into()))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        drop(self.handle.shut_down());
        // A caller that needs the result calls `join`.
        let _ = self.join_thread();
    }
}

/// Opens `data_directory`, and refuses an unusable `config.download_directory`.
fn open_directories(
    data_directory: &Path,
    passphrase: Option<&str>,
    config: &Config,
) -> Result<DataDirectory, Error> {
    let mut directory = DataDirectory::open(data_directory, passphrase)?;
    vesna_migrate::import(&directory)?;
    if let Some(passphrase) = passphrase {
        directory = vesna_store::renew_master_key(directory, passphrase)?;
    }
    check_download_directory(&directory, config)?;
    Ok(directory)
}

fn check_download_directory(directory: &DataDirectory, config: &Config) -> Result<(), Error> {
    // A directory that is absent may be on a disk that is attached later.
    if config.download_directory.exists() {
        vesna_store::check_download_directory(directory, &config.download_directory)?;
    }
    Ok(())
}

/// Raises the soft limit, which is 256 on macOS and too low for many links on TCP.
#[cfg(unix)]
fn raise_descriptor_limit() {
    use rustix::process::{Resource, getrlimit, setrlimit};

    /// What 200 friends on TCP, the open files and the API need together, and a margin.
    const MIN_LIMIT: u64 = 1024;
    const PREFERRED_LIMIT: u64 = 4096;

    let mut limits = getrlimit(Resource::Nofile);
    let limit = limits.maximum.map_or(PREFERRED_LIMIT, |maximum| maximum.min(PREFERRED_LIMIT));
    limits.current = limits.current.map(|current| current.max(limit));
    if setrlimit(Resource::Nofile, limits).is_err() || limit < MIN_LIMIT {
        tracing::warn!("cannot raise the limit on open files to {MIN_LIMIT}; TCP links may fail");
    }
}
