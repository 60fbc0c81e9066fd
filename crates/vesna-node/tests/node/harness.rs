//! Starts nodes and waits for them.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;
use vesna_node::{Config, ContentHash, Download, DownloadState, Friend, Handle, Node};

/// Bounds a hung test. It is far above what any step takes on a loaded machine.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct TestNode {
    pub(crate) config: Config,
    node: Option<Node>,
    home: TempDir,
}

impl TestNode {
    pub(crate) fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub(crate) fn start_with(configure: impl FnOnce(&mut Config)) -> Self {
        let home = TempDir::new().unwrap();
        let mut config = Config::new(home.path().join("downloads"));
        config.listen = SocketAddr::from(([127, 0, 0, 1], 0));
        configure(&mut config);
        let mut node = Self { config, node: None, home };
        vesna_node::init(&node.resolve_path("data"), None).unwrap();
        node.run();
        node
    }

    /// Starts the node. Later starts use the same port, unless the test changes `config`.
    pub(crate) fn run(&mut self) {
        self.node =
            Some(Node::start(&self.resolve_path("data"), None, self.config.clone()).unwrap());
        self.config.listen = self.get_status().wait().unwrap().listen;
    }

    pub(crate) fn stop(&mut self) {
        self.shut_down().wait().unwrap();
        self.node.take().unwrap().join().unwrap();
    }

    pub(crate) fn resolve_path(&self, path: &str) -> PathBuf {
        self.home.path().join(path)
    }

    /// Shares a file of `len` pseudorandom bytes, and returns its hash and its content.
    pub(crate) fn share_file(&self, name: &str, len: usize) -> (ContentHash, Vec<u8>) {
        let mut content = vec![0; len];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut content);
        let directory = self.resolve_path("share");
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join(name), &content).unwrap();
        let mut progress = self.add_share(directory, Default::default()).wait().unwrap();
        while !progress.recv_timeout(WAIT_TIMEOUT).unwrap().is_done {}
        (ContentHash(blake3::hash(&content).into()), content)
    }

    pub(crate) fn get_friend(&self, name: &str) -> Friend {
        self.list_friends().wait().unwrap().into_iter().find(|friend| friend.name == name).unwrap()
    }

    pub(crate) fn get_counter(&self, name: &str) -> u64 {
        self.get_status().wait().unwrap().counters[name]
    }

    pub(crate) fn wait_for_friends(&self) {
        wait_until(|| self.list_friends().wait().unwrap().iter().all(|friend| friend.online));
    }

    /// Waits until the download `id` no longer runs, and returns it.
    pub(crate) fn wait_for_download(&self, id: u64) -> Download {
        wait_until(|| self.get_download(id).wait().unwrap().state != DownloadState::Running);
        self.get_download(id).wait().unwrap()
    }
}

impl std::ops::Deref for TestNode {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        self.node.as_ref().unwrap().handle()
    }
}

/// Makes two nodes friends. Each is listed by the other under the name beside it.
pub(crate) fn connect(inviter: (&TestNode, &str), acceptor: (&TestNode, &str)) {
    let invite = inviter.0.create_invite(acceptor.1.into()).wait().unwrap();
    acceptor.0.accept_invite(inviter.1.into(), invite.code).wait().unwrap();
    wait_until(|| {
        inviter.0.get_friend(acceptor.1).online && acceptor.0.get_friend(inviter.1).online
    });
}

/// Starts two friends, named Anna and Boris.
pub(crate) fn start_pair() -> (TestNode, TestNode) {
    let (anna, boris) = (TestNode::start(), TestNode::start());
    connect((&anna, "Anna"), (&boris, "Boris"));
    (anna, boris)
}

#[track_caller]
pub(crate) fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition is false after {WAIT_TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}
