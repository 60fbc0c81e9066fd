//! The commands on searches.

use std::time::Duration;

use crate::command::Command;
use crate::{Handle, Reply, SearchResult, Subscription};

impl Handle {
    /// Floods a search for `text`. The stream ends after `timeout`, or after 60 s at most.
    pub fn start_search(
        &self,
        text: String,
        timeout: Duration,
    ) -> Reply<Subscription<SearchResult>> {
        self.call(Command::Searches, move |searches, context| {
            searches.start_search(context, &text, timeout)
        })
    }
}
