//! Runs nodes and commands as a user would.

mod ports;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use vesna::api::Endpoint;

use self::ports::PortAllocator;

/// Bounds a hung test. It is far above what any step takes on a loaded machine.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// A home directory with a data directory in it, and perhaps a running node.
pub(crate) struct TestNode {
    process: Option<Child>,
    home: PathBuf,
    clock_offset_s: i64,
}

impl TestNode {
    /// Creates a home directory only.
    pub(crate) fn new() -> Self {
        Self::adopt(TempDir::new().unwrap().keep())
    }

    /// Takes over the directory `home`, which is deleted when the node is dropped.
    pub(crate) fn adopt(home: PathBuf) -> Self {
        Self { process: None, home, clock_offset_s: 0 }
    }

    /// Creates and starts a node.
    pub(crate) fn start() -> Self {
        let mut node = Self::new();
        node.init(&[]);
        node.run(&[]);
        node
    }

    pub(crate) fn init(&self, options: &[&str]) {
        let address = format!("127.0.0.1:{}", allocate_port());
        self.expect_success(&[&["init", "--listen", &address], options].concat());
    }

    /// Starts `vesna run`, and waits until it has published its endpoint.
    pub(crate) fn run(&mut self, options: &[&str]) {
        self.run_with_stderr(options, Stdio::inherit());
    }

    pub(crate) fn run_with_stderr(&mut self, options: &[&str], stderr: impl Into<Stdio>) {
        let mut command = self.build_command(&["run"]);
        self.apply_clock_offset(&mut command);
        self.process = Some(command.args(options).stderr(stderr).spawn().unwrap());
        self.wait_for_endpoint();
    }

    /// Starts the background process of `vesna start`, which takes the passphrase from the page.
    pub(crate) fn run_from_page(&mut self) {
        let mut command = self.build_command(&["start", "--background"]);
        self.apply_clock_offset(&mut command);
        self.process = Some(command.spawn().unwrap());
        self.wait_for_endpoint();
    }

    fn wait_for_endpoint(&mut self) {
        wait_until(|| {
            let exit_status = self.process.as_mut().unwrap().try_wait().unwrap();
            let is_published = Endpoint::read(&self.resolve_path("data")).is_ok();
            assert!(is_published || exit_status.is_none(), "`vesna run` exited: {exit_status:?}");
            is_published
        });
    }

    /// Starts a node on which [`Self::set_writes_failing`] works.
    #[cfg(target_os = "linux")]
    pub(crate) fn run_with_faulty_disk(&mut self) {
        self.run_with_faulty_disk_and_options(&[]);
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn run_with_faulty_disk_and_options(&mut self, options: &[&str]) {
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"trap '' XFSZ; exec "$0" --data-dir data run "$@""#])
            .arg(get_binary_path())
            .args(options);
        self.apply_clock_offset(&mut command);
        command.current_dir(&self.home).env("HOME", &self.home).stdin(Stdio::null());
        self.process = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        self.wait_for_endpoint();
        // The endpoint precedes the start, which fails if it cannot save the route keys.
        self.expect_success(&["status"]);
    }

    /// Makes every write of the node's to a file fail, or work again. `prlimit` is in util-linux.
    #[cfg(target_os = "linux")]
    pub(crate) fn set_writes_failing(&self, is_failing: bool) {
        let limit = if is_failing { "--fsize=0:" } else { "--fsize=unlimited:" };
        let process_id = self.get_process_id().to_string();
        assert!(
            Command::new("prlimit").args(["--pid", &process_id, limit]).status().unwrap().success()
        );
    }

    /// Moves the directory `path` to `destination`, and in the same step leaves an empty one there,
    /// as the mount point of an absent disk is. A plain rename would count as a deletion.
    #[cfg(target_os = "linux")]
    pub(crate) fn unplug_disk(&self, path: &str, destination: &str) {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        let [path, destination] = [path, destination].map(|path| self.resolve_path(path));
        fs::create_dir(&destination).unwrap();
        renameat_with(CWD, path, CWD, destination, RenameFlags::EXCHANGE).unwrap();
    }

    /// Shifts the node's wall clock by `offset_days` from its next start. It needs libfaketime.
    #[cfg(target_os = "linux")]
    pub(crate) fn set_clock_offset(&mut self, offset_days: i32) {
        self.set_clock_offset_s(i64::from(offset_days) * 86_400);
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn set_clock_offset_s(&mut self, offset_s: i64) {
        self.clock_offset_s = offset_s;
        let mut command = Command::new("true");
        self.apply_clock_offset(&mut command);
        assert!(command.output().unwrap().stderr.is_empty(), "libfaketime is not installed");
    }

    pub(crate) fn apply_clock_offset(&self, command: &mut Command) {
        if self.clock_offset_s != 0 {
            command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
            command.env("FAKETIME", format!("{:+}", self.clock_offset_s));
            command.envs([("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("NO_FAKE_STAT", "1")]);
        }
    }

    pub(crate) fn wait_for_indexing(&self) {
        wait_until(|| self.query_json(&["status"])[0]["is_indexing"] == false);
    }

    /// Ends the node as a crash would.
    pub(crate) fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Runs `vesna stop`, and waits for a clean exit.
    pub(crate) fn stop_process(&mut self) {
        self.expect_success(&["stop"]);
        self.expect_clean_exit();
    }

    pub(crate) fn expect_clean_exit(&mut self) {
        assert!(self.wait_for_exit().success());
    }

    pub(crate) fn wait_for_exit(&mut self) -> ExitStatus {
        self.process.take().unwrap().wait().unwrap()
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn get_process_id(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    /// Returns the absolute form of a path in the home directory, where commands run.
    pub(crate) fn resolve_path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.home.canonicalize().unwrap().join(path)
    }

    pub(crate) fn write_file(&self, path: &str, content: &[u8]) {
        let path = self.resolve_path(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub(crate) fn read_file(&self, path: &str) -> Vec<u8> {
        fs::read(self.resolve_path(path)).unwrap()
    }

    /// Shares one file in the directory `radio`, and returns its hash.
    pub(crate) fn share_file(&self, name: &str, content: &[u8]) -> String {
        self.write_file(&format!("radio/{name}"), content);
        self.expect_success(&["share", "add", "radio", "--all-files"]);
        blake3::hash(content).to_string()
    }

    pub(crate) fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_binary_command();
        command.args(["--data-dir", "data"]).args(arguments);
        command.current_dir(&self.home).env("HOME", &self.home).env_remove("XDG_CONFIG_HOME");
        command.env_remove("XDG_DATA_HOME");
        command
    }

    /// Runs a command that must succeed, and returns its stdout.
    pub(crate) fn expect_success(&self, arguments: &[&str]) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// Runs a command that must fail with one line on stderr, which contains `expected`.
    pub(crate) fn expect_failure(&self, arguments: &[&str], expected: &str) {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8(stderr).unwrap();
        assert!(matches!(status.code(), Some(1 | 2)), "{arguments:?}: {status}: {stderr}");
        assert!(stderr.contains(expected), "{arguments:?}: {stderr}");
        assert_eq!((stderr.lines().count(), stdout.len()), (1, 0), "{arguments:?}: {stderr}");
    }

    /// Runs a command with `--json`, and returns its objects.
    pub(crate) fn query_json(&self, arguments: &[&str]) -> Vec<Value> {
        let stdout = self.expect_success(&[arguments, &["--json"]].concat());
        stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Returns the first line that a search prints, without waiting for its timeout.
    pub(crate) fn search_first_line(&self, arguments: &[&str]) -> String {
        let mut command = self.build_command(&["search", "--timeout", "60"]);
        let mut process = command.args(arguments).stdout(Stdio::piped()).spawn().unwrap();
        let stdout = std::io::BufReader::new(process.stdout.take().unwrap());
        let line = std::io::BufRead::lines(stdout).next();
        process.kill().unwrap();
        process.wait().unwrap();
        line.expect("the search found nothing").unwrap()
    }

    pub(crate) fn wait_for_friends(&self) {
        wait_until(|| self.query_json(&["friend", "list"]).iter().all(|row| row["online"] == true));
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.kill();
        let _ = fs::remove_dir_all(&self.home);
    }
}

/// Returns the binary under test. `VESNA` may hold the absolute path of an earlier release.
pub(crate) fn get_binary_path() -> PathBuf {
    std::env::var_os("VESNA").unwrap_or(env!("CARGO_BIN_EXE_vesna").into()).into()
}

/// Returns a command for the binary that has no terminal and none of the caller's settings.
pub(crate) fn build_binary_command() -> Command {
    let mut command = Command::new(get_binary_path());
    command.stdin(Stdio::null()).env_remove("VESNA_PASSPHRASE_FILE").env("VESNA_LOG_LEVEL", "warn");
    command
}

/// Starts nodes in a line. Each knows its neighbours as `previous` and `next`.
pub(crate) fn start_line<const NODE_COUNT: usize>() -> [TestNode; NODE_COUNT] {
    let nodes = std::array::from_fn(|_| TestNode::start());
    for pair in nodes.windows(2) {
        let code = pair[0].expect_success(&["friend", "invite", "next"]);
        pair[1].expect_success(&["friend", "accept", "previous", code.trim()]);
    }
    nodes.iter().for_each(TestNode::wait_for_friends);
    nodes
}

/// Returns a free port that no other node of any test process has. `init` would choose one that is
/// only unbound, as is that of a node which is starting or stopped.
pub(crate) fn allocate_port() -> u16 {
    static ALLOCATOR: Mutex<PortAllocator> = Mutex::new(PortAllocator::new());
    ALLOCATOR.lock().unwrap().allocate_port()
}

/// Returns `len` pseudorandom bytes.
pub(crate) fn generate_content(len: usize) -> Vec<u8> {
    let mut content = vec![0; len];
    blake3::Hasher::new().update(&len.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

#[track_caller]
pub(crate) fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition is false after {WAIT_TIMEOUT:?}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Sends the signal `name` to a process that the test started.
#[cfg(unix)]
pub(crate) fn send_signal(name: &str, process_id: u32) {
    let script = format!("kill -s {name} {process_id}");
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
}
