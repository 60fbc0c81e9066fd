//! The commands and the status that wait for the route keys to be stored.

use std::io;
use std::time::{Duration, Instant};

use vesna_proto::{Protocol, Time};
use vesna_store::Store;

use crate::Error;
use crate::channel::Responder;
use crate::context::Context;
use crate::error::system::SystemError;

/// Longer than the interval at which the protocol tries to save its keys again.
const WARNING_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct RouteKeys {
    /// The commands that the running rotation answers, and those that need the next one.
    running_rotations: Vec<Responder<()>>,
    requested_rotations: Vec<Responder<()>>,
    save_failed_at: Option<Instant>,
}

impl RouteKeys {
    pub(crate) fn request_rotation(&mut self, responder: Responder<()>) {
        self.requested_rotations.push(responder);
    }

    /// Confirms a rotation that has ended without [`Self::handle_failure`], and starts the next.
    pub(crate) fn advance_rotations(&mut self, context: &mut Context) {
        while !context.protocol.is_saving_keys() {
            self.finish_rotation(&Ok(()));
            if self.requested_rotations.is_empty() {
                break;
            }
            self.running_rotations.append(&mut self.requested_rotations);
            if let Err(error) = context.protocol.rotate_key(context.time) {
                self.finish_rotation(&Err(create_key_error(error)));
            }
        }
    }

    pub(crate) fn handle_failure(&mut self, now: Instant, cause: io::ErrorKind) {
        tracing::warn!(%cause, "cannot save the route keys");
        self.save_failed_at = Some(now);
        self.finish_rotation(&Err(create_key_error(cause.into())));
    }

    pub(crate) fn is_save_failing(&self, now: Instant) -> bool {
        self.save_failed_at.is_some_and(|time| now < time + WARNING_DURATION)
    }

    fn finish_rotation(&mut self, result: &Result<(), Error>) {
        self.running_rotations.drain(..).for_each(|responder| responder.send(result.clone()));
    }
}

/// Blocks until the running save of the keys, if any, has ended. For the start and the shutdown.
pub(crate) fn wait_for_keys(protocol: &mut Protocol<Store>, time: Time) -> Result<(), Error> {
    protocol.storage().wait_for_keys();
    protocol.finish_key_save(time).map_err(create_key_error)
}

pub(crate) fn create_key_error(error: io::Error) -> Error {
    SystemError::from_failure("save the route keys", error).into()
}
