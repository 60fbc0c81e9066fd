//! Reserves ports across test processes, with a lock file for each block of ports.

use std::fs::File;
use std::net::TcpStream;
use std::ops::Range;

/// It is below the range from which `init` chooses.
const PORT_RANGE: Range<u16> = 1100..9000;
const BLOCK_LEN: u16 = 50;

pub(super) struct PortAllocator {
    unused_ports: Range<u16>,
    lock_files: Vec<File>,
}

impl PortAllocator {
    pub(super) const fn new() -> Self {
        Self { unused_ports: 0..0, lock_files: Vec::new() }
    }

    /// Returns a port without a listener, which stays reserved until `self` is dropped.
    pub(super) fn allocate_port(&mut self) -> u16 {
        // A child that another thread forks could inherit a bound socket, and keep its port.
        let is_free = |&port: &u16| TcpStream::connect(("127.0.0.1", port)).is_err();
        loop {
            match self.unused_ports.find(is_free) {
                Some(port) => return port,
                None => self.reserve_block(),
            }
        }
    }

    fn reserve_block(&mut self) {
        for first_port in PORT_RANGE.step_by(BLOCK_LEN.into()) {
            let path = std::env::temp_dir().join(format!("vesna-test-ports-{first_port}.lock"));
            // Another user's file is read-only, which suffices for a lock.
            let file = File::open(&path).or_else(|_| File::create(&path)).unwrap();
            if file.try_lock().is_ok() {
                self.unused_ports = first_port..first_port + BLOCK_LEN;
                return self.lock_files.push(file);
            }
        }
        panic!("all ports in {PORT_RANGE:?} are reserved");
    }
}

#[test]
fn independent_allocators_share_no_port() {
    let mut allocators = [PortAllocator::new(), PortAllocator::new()];
    let ports = (0..200).map(|index| allocators[index % 2].allocate_port());
    assert_eq!(std::collections::BTreeSet::from_iter(ports).len(), 200);
}
