//! Protects this process's memory, and lets a wipe end a node that does not respond.
//!
//! A node holds a POSIX record lock on an empty file. The kernel names the holder of such a lock, so
//! the process ID is never stale, and is right across PID namespaces.

use std::fs::File;
use std::io;
use std::path::Path;

pub(crate) const FILE_NAME: &str = "process.lock";

/// Keeps keys, passphrases and queries out of core dumps, and on Linux out of reach of the user's
/// other programs.
pub(crate) fn forbid_memory_dumps() -> io::Result<()> {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, setrlimit};
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    }
    // The limit does not apply to a dump that is piped to a crash reporter.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

/// Registers this process as the node of `data_directory`, until the result is dropped.
pub(crate) fn register_node(data_directory: &Path) -> io::Result<File> {
    let file = File::create(data_directory.join(FILE_NAME))?;
    #[cfg(unix)]
    rustix::fs::fcntl_lock(&file, rustix::fs::FlockOperation::NonBlockingLockExclusive)?;
    Ok(file)
}

/// What [`signal_node`] does.
#[derive(Clone, Copy)]
pub(crate) enum NodeSignal {
    /// Continues a suspended process.
    Resume,
    Kill,
}

/// Signals the node of `data_directory`, if one is registered and the system has signals.
pub(crate) fn signal_node(data_directory: &Path, signal: NodeSignal) -> io::Result<()> {
    cfg_select! {
        unix => {
            use rustix::process::{FlockType, Signal, fcntl_getlk, kill_process};
            let file = File::open(data_directory.join(FILE_NAME))?;
            let holder = fcntl_getlk(&file, &FlockType::WriteLock.into())?.and_then(|lock| lock.pid);
            let signal = match signal {
                NodeSignal::Resume => Signal::CONT,
                NodeSignal::Kill => Signal::KILL,
            };
            Ok(holder.map_or(Ok(()), |process_id| kill_process(process_id, signal))?)
        }
        _ => {
            let _ = (data_directory, signal);
            Ok(())
        }
    }
}
