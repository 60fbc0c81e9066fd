//! TCP in virtual time: lossless pipes that bypass the emulated lines.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

/// What a stalled pipe takes before it blocks.
const BUFFER_LEN: usize = 16 << 10;

/// One direction of a connection.
#[derive(Default)]
pub struct Pipe {
    /// Nothing is delivered while this is set.
    pub is_stalled: bool,
    pub is_closed: bool,
    /// The bytes that may still be delivered, if a policer limits them.
    pub read_budget: Option<usize>,
    /// Every byte that has been written.
    pub capture: Vec<u8>,
    unread: VecDeque<u8>,
}

/// One end of a connection: the pipe that it writes, then the one that it reads.
pub struct PipeEnd(pub [Arc<Mutex<Pipe>>; 2]);

/// A connection as the network sees it.
pub struct TcpConnection {
    pub dialer: usize,
    pub destination: SocketAddr,
    /// From the dialer, then to it.
    pub pipes: [Arc<Mutex<Pipe>>; 2],
}

impl Pipe {
    pub fn has_input(&self) -> bool {
        !self.is_blocked() && !self.unread.is_empty()
    }

    pub fn count_delivered_bytes(&self) -> usize {
        self.capture.len() - self.unread.len()
    }

    fn is_blocked(&self) -> bool {
        self.is_stalled || self.read_budget == Some(0)
    }
}

impl TcpConnection {
    pub fn is_open(&self) -> bool {
        self.pipes.iter().all(|pipe| !pipe.lock().unwrap().is_closed)
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.pipes.iter().for_each(|pipe| pipe.lock().unwrap().is_stalled = is_stalled);
    }
}

impl PipeEnd {
    pub fn create_pair() -> [Self; 2] {
        let [first, second]: [Arc<Mutex<Pipe>>; 2] = Default::default();
        [Self([first.clone(), second.clone()]), Self([second, first])]
    }
}

impl vesna_link::ByteStream for PipeEnd {}

impl Read for PipeEnd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut pipe = self.0[1].lock().unwrap();
        match pipe.has_input() || (pipe.is_closed && !pipe.is_blocked()) {
            true => {
                let max_len = buffer.len().min(pipe.read_budget.unwrap_or(usize::MAX));
                let len = pipe.unread.read(&mut buffer[..max_len])?;
                pipe.read_budget = pipe.read_budget.map(|budget| budget - len);
                Ok(len)
            }
            false => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

impl Write for PipeEnd {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let mut pipe = self.0[0].lock().unwrap();
        if pipe.is_blocked() && pipe.unread.len() >= BUFFER_LEN {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        pipe.capture.extend(buffer);
        pipe.unread.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for PipeEnd {
    fn drop(&mut self) {
        self.0[0].lock().unwrap().is_closed = true;
    }
}
