//! The commands on searches.

use crate::command::Command;
use crate::{Handle, Reply, SearchOptions, SearchUpdate, Subscription};

impl Handle {
    /// Floods a search for `text`, and streams its results.
    pub fn start_search(
        &self,
        text: String,
        options: SearchOptions,
    ) -> Reply<Subscription<SearchUpdate>> {
        let is_network_only = self.is_network_only || options.is_network_only;
        let options = SearchOptions { is_network_only, ..options };
        self.call(Command::Searches, move |searches, context| {
            searches.start_search(context, text, options)
        })
    }
}
