//! How a shard learns time 0 of its run.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A shard is *ready* when every link is up, every share is indexed and the mirrors have settled.
#[derive(Clone, Copy)]
pub(crate) enum StartTime {
    WhenReady,
    /// In seconds since the Unix epoch, whether or not the shard is ready by then.
    Fixed(u32),
    /// The ready shard prints `ready`, and reads the value of `Fixed` from its standard input.
    FromStdin,
}

impl StartTime {
    /// Returns time 0, if it is known before the shard is ready.
    pub(crate) fn get_fixed_instant(self) -> Option<Instant> {
        let Self::Fixed(unix_s) = self else { return None };
        Some(to_instant(unix_s))
    }

    /// Returns time 0 of a shard that is ready.
    pub(crate) async fn resolve_instant(self) -> Result<Instant> {
        Ok(match self {
            Self::WhenReady => Instant::now(),
            Self::Fixed(unix_s) => to_instant(unix_s),
            Self::FromStdin => to_instant(request_start_time().await?),
        })
    }
}

async fn request_start_time() -> Result<u32> {
    println!("ready");
    let (sender, receiver) = oneshot::channel();
    // After a signal, the runtime would wait for a blocking task of its own.
    std::thread::spawn(|| sender.send(std::io::stdin().lines().next()));
    let line = receiver.await?.context("neither --start-time nor standard input has time 0")??;
    line.trim().parse().with_context(|| format!("the start time {line:?} is not a Unix time"))
}

pub(crate) fn to_instant(unix_s: u32) -> Instant {
    match (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s.into())).elapsed() {
        Ok(age) => Instant::now() - age,
        Err(lead) => Instant::now() + lead.duration(),
    }
}
