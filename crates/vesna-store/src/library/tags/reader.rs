//! Runs the parsers of tags in a child process, so that a file can cost only its own tags.
//!
//! A file in a share may be a stranger's, and nothing inside a process confines a parser's
//! recursion, memory or time. The child answers a request with two messages: that it has opened the
//! file, and the metadata. If it ends between them, the file has ended it.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Tags};

use super::{AudioSearch, Disclosure, DisclosureKind, read_metadata};
use crate::library::file_stat::{FileStat, StatKey};
use crate::regular_file::open_regular_file;

/// The libraries keep a few copies of a tag, which may have 16 MiB.
#[cfg(target_os = "linux")]
const MAX_MEMORY_BYTES: u64 = 128 << 20;

/// The time for one file, and the bytes that earn it one more second. A slow box needs a tenth.
const BASE_TIME_S: u64 = 5;
const BYTES_PER_SECOND: u64 = 10 << 20;

/// Without a limit on CPU time, the parent measures the elapsed time, which includes the disk's.
const ELAPSED_TIME_FACTOR: u64 = 6;

const POLL_COUNT_PER_SECOND: u64 = 10;
const MAX_MESSAGE_LEN: usize = 1 << 20;

/// A child may also be ended by a signal that was meant for the node, or by a lack of memory.
const ATTEMPT_COUNT: usize = 2;

static SUBCOMMAND: OnceLock<&str> = OnceLock::new();

/// Makes this process read tags by running its own program with `subcommand`, which must call
/// [`serve_tag_requests`]. A program that reads only its own files, such as a test, need not.
pub fn isolate_tag_parsers(subcommand: &'static str) {
    SUBCOMMAND.get_or_init(|| subcommand);
}

type Metadata = (Option<Box<Tags>>, Vec<Disclosure>);

#[derive(Serialize, Deserialize)]
struct Request {
    path: OsString,
    /// The state of the file that the parent has hashed or listed.
    state: StatKey,
    audio_search: AudioSearch,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Opened,
    /// The system's error code, or `None` for a file that has changed.
    NotOpened(Option<i32>),
    /// The serialized form of a disclosure lacks its digest.
    Parsed(Option<Box<Tags>>, Vec<(Disclosure, Option<ContentHash>)>),
}

impl Request {
    fn open_file(&self) -> io::Result<File> {
        let file = open_regular_file(Path::new(&self.path))?;
        if FileStat::new(&file.metadata()?).state() != self.state {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        Ok(file)
    }

    fn read_metadata(&self, file: &File) -> Metadata {
        read_metadata(file, Path::new(&self.path), self.audio_search)
    }
}

/// Reads the metadata of a batch of files. Its child starts with the first, and ends with it.
#[derive(Default)]
pub(in crate::library) struct TagReader {
    parser: Option<ParserProcess>,
}

impl TagReader {
    /// Returns the tags and the disclosures of `path`, or an error if it no longer has `stat`.
    ///
    /// A file that ends its parser has no tags, and is flagged.
    pub(in crate::library) fn read_metadata(
        &mut self,
        path: &Path,
        stat: FileStat,
        audio_search: AudioSearch,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<Metadata> {
        let request = Request { path: path.into(), state: stat.state(), audio_search };
        let Some(subcommand) = SUBCOMMAND.get() else {
            return Ok(request.read_metadata(&request.open_file()?));
        };
        let mut was_opened = false;
        for _ in 0..ATTEMPT_COUNT {
            let mut parser =
                self.parser.take().map_or_else(|| ParserProcess::start(subcommand), Ok)?;
            was_opened = false;
            // A child that has ended shows that by the end of its replies.
            let _ = write_message(&mut parser.requests, &request);
            while let Some(reply) = parser.receive_reply(stat.size, &is_cancelled)? {
                let result = match reply {
                    Reply::Opened => {
                        was_opened = true;
                        continue;
                    }
                    Reply::NotOpened(code) => Err(code
                        .map_or(io::ErrorKind::ResourceBusy.into(), io::Error::from_raw_os_error)),
                    Reply::Parsed(tags, disclosures) => {
                        let join = |(own, digest)| Disclosure { digest, ..own };
                        Ok((tags, disclosures.into_iter().map(join).collect()))
                    }
                };
                self.parser = Some(parser);
                return result;
            }
        }
        if !was_opened {
            return Err(io::Error::other("the process that reads tags does not start"));
        }
        let text = "malformed tags".into();
        Ok((None, vec![Disclosure { kind: DisclosureKind::Unchecked, text, digest: None }]))
    }
}

struct ParserProcess {
    child: Child,
    requests: ChildStdin,
    replies: Receiver<Reply>,
}

impl ParserProcess {
    fn start(subcommand: &str) -> io::Result<Self> {
        let start_program = |program: OsString| {
            let mut command = Command::new(program);
            #[cfg(windows)]
            {
                const CREATE_NO_WINDOW: u32 = 0x0800_0000;
                std::os::windows::process::CommandExt::creation_flags(
                    &mut command,
                    CREATE_NO_WINDOW,
                );
            }
            command.arg(subcommand).stdin(Stdio::piped()).stdout(Stdio::piped());
            command.stderr(Stdio::null()).spawn()
        };
        let mut child = cfg_select! {
            // This path still leads to the running program after an upgrade has replaced its file.
            // A chroot may lack it, and then only the name by which the program was started is known.
            target_os = "linux" => start_program("/proc/self/exe".into()).or_else(|error| {
                let name = std::env::args_os().next();
                name.filter(|_| error.kind() == io::ErrorKind::NotFound).map_or(Err(error), start_program)
            }),
            _ => start_program(std::env::current_exe()?.into()),
        }?;
        let pipes = child.stdin.take().zip(child.stdout.take());
        let (requests, mut output) = pipes.ok_or(io::ErrorKind::BrokenPipe)?;
        let (sender, replies) = mpsc::sync_channel(1);
        let parser = Self { child, requests, replies };
        thread::Builder::new().name("tags".into()).spawn(move || {
            std::iter::from_fn(|| read_message(&mut output)).try_for_each(|own| sender.send(own))
        })?;
        Ok(parser)
    }

    /// Returns `None` if the child has ended, or has used up the time for a file of `size` bytes.
    fn receive_reply(
        &self,
        size: u64,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<Option<Reply>> {
        // Polls are counted instead of seconds, so that a suspended computer uses up none.
        let poll_count = match cfg!(unix) {
            true => u64::MAX,
            false => compute_time_limit_s(size) * ELAPSED_TIME_FACTOR * POLL_COUNT_PER_SECOND,
        };
        for _ in 0..poll_count {
            match self.replies.recv_timeout(Duration::from_millis(1000 / POLL_COUNT_PER_SECOND)) {
                Err(RecvTimeoutError::Timeout) if is_cancelled() => {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result.ok()),
            }
        }
        Ok(None)
    }
}

impl Drop for ParserProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Answers the requests of the parent process on the standard streams, until it closes them.
pub fn serve_tag_requests() -> io::Result<()> {
    crate::install_panic_hook();
    #[cfg(target_os = "linux")]
    set_soft_limit(rustix::process::Resource::Data, MAX_MEMORY_BYTES)?;
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    while let Some(request) = read_message::<Request>(&mut input) {
        let reply = match request.open_file() {
            Ok(file) => {
                #[cfg(unix)]
                {
                    use rustix::time::{ClockId, clock_gettime};
                    let used_s = clock_gettime(ClockId::ProcessCPUTime).tv_sec.unsigned_abs();
                    let limit_s = used_s + 1 + compute_time_limit_s(file.metadata()?.len());
                    set_soft_limit(rustix::process::Resource::Cpu, limit_s)?;
                }
                write_message(&mut output, &Reply::Opened)?;
                let (tags, disclosures) = request.read_metadata(&file);
                let split = |own: Disclosure| (own.clone(), own.digest);
                Reply::Parsed(tags, disclosures.into_iter().map(split).collect())
            }
            Err(error) => Reply::NotOpened(error.raw_os_error()),
        };
        write_message(&mut output, &reply)?;
    }
    Ok(())
}

fn compute_time_limit_s(size: u64) -> u64 {
    BASE_TIME_S + size / BYTES_PER_SECOND
}

#[cfg(unix)]
fn set_soft_limit(resource: rustix::process::Resource, limit: u64) -> io::Result<()> {
    use rustix::process::{Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(resource).maximum;
    let current = Some(limit.min(maximum.unwrap_or(limit)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}

fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_vec(message).map_err(io::Error::other)?;
    output.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?;
    output.flush()
}

/// Returns `None` at the end of `input`, and for an invalid message.
fn read_message<T: for<'a> Deserialize<'a>>(input: &mut impl Read) -> Option<T> {
    let mut len = [0; 4];
    input.read_exact(&mut len).ok()?;
    let len = Some(u32::from_le_bytes(len) as usize).filter(|&len| len <= MAX_MESSAGE_LEN)?;
    let mut body = vec![0; len];
    input.read_exact(&mut body).ok()?;
    postcard::from_bytes(&body).ok()
}
