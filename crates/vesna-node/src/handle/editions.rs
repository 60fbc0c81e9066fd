//! The commands on stable links.

use crate::command::Command;
use crate::{Handle, Reply, Resolved, StableLink};

impl Handle {
    /// Searches for the newest valid edition of `link`. That takes 8 s, and as long again for each
    /// redirect that this node did not know.
    pub fn resolve_link(&self, link: StableLink) -> Reply<Resolved> {
        self.run_procedure(|handle| {
            let resolved = (handle.request(|responder| {
                Command::Editions(Box::new(|editions, context| {
                    editions.resolve_link(context, link, responder);
                }))
            }))
            .wait()?;
            (handle.query_library(move |library| {
                Ok(Resolved {
                    resolution: library.record_resolution(&resolved.resolution),
                    ..resolved
                })
            }))
            .wait()
        })
    }

    /// Runs `procedure`, which waits for other commands, on a thread of its own.
    fn run_procedure<T: Send>(
        &self,
        procedure: impl FnOnce(&Self) -> Result<T, crate::Error> + Send + 'static,
    ) -> Reply<T> {
        let (handle, (responder, reply)) = (self.clone(), crate::channel::create_reply());
        std::thread::spawn(move || responder.send(procedure(&handle)));
        reply
    }
}
