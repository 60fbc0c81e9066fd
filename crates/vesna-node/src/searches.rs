//! The owner's running searches. Nothing here is written to disk, and no search text is kept.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, FileInfo, SearchId};

use crate::channel::{Publisher, Subscription, create_subscription};
use crate::context::Context;
use crate::error::search::QueryError;
use crate::{ContentLink, Error, LinkError, SearchResult};

/// The protocol accepts hits for this long.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);

/// The searches that run at once. One node of a small test network issues 50 a second.
const MAX_SEARCH_COUNT: usize = 4096;

/// The distinct files that one search reports. Any relay can forge hits, so this must be bounded.
const MAX_RESULT_COUNT: usize = 2000;

/// How long a result can give its name to a download: as long as its route is valid.
const CLAIM_LIFETIME: Duration = Duration::from_secs(10 * 60);

/// The results whose names are remembered. The oldest is forgotten first.
const MAX_CLAIM_COUNT: usize = 2 * MAX_RESULT_COUNT;

#[derive(Default)]
pub(crate) struct Searches {
    running: BTreeMap<SearchId, Search>,
    claims: VecDeque<Claim>,
}

struct Search {
    publisher: Publisher<SearchResult>,
    results: HashMap<ContentHash, SearchResult>,
    deadline: Instant,
}

/// The name and size under which the user last saw a file.
pub(crate) struct Claim {
    hash: ContentHash,
    pub(crate) name: String,
    pub(crate) size: u64,
    expiry_time: Instant,
}

impl Searches {
    pub(crate) fn find_claim(&self, hash: &ContentHash) -> Option<&Claim> {
        self.claims.iter().rfind(|claim| claim.hash == *hash)
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = self.running.values().map(|search| search.deadline);
        deadlines.chain(self.claims.front().map(|claim| claim.expiry_time)).min()
    }

    pub(crate) fn start_search(
        &mut self,
        context: &mut Context,
        text: &str,
        timeout: Duration,
    ) -> Result<Subscription<SearchResult>, Error> {
        if self.running.len() == MAX_SEARCH_COUNT {
            return Err(QueryError::TooManySearches { max_count: MAX_SEARCH_COUNT }.into());
        }
        // A query is not secret, so a link in one would tell every node what the user fetches.
        if !ContentLink::find_all(text)?.is_empty() {
            return Err(LinkError::UnexpectedLink.into());
        }
        let id = (context.protocol.start_search(context.time, text)).map_err(QueryError::from)?;
        let (publisher, subscription) = create_subscription();
        let deadline = context.now + timeout.min(MAX_TIMEOUT);
        self.running.insert(id, Search { publisher, results: HashMap::new(), deadline });
        Ok(subscription)
    }

    pub(crate) fn handle_search_result(
        &mut self,
        context: &mut Context,
        id: SearchId,
        file: FileInfo,
    ) {
        let is_held = context.protocol.storage().find_file(&file.hash).is_some();
        let Searches { running, claims } = self;
        let Some(search) = running.get_mut(&id) else { return };
        let hash = file.hash;
        if search.results.len() == MAX_RESULT_COUNT && !search.results.contains_key(&hash) {
            return;
        }
        let result = search.results.entry(hash).or_insert_with(|| {
            if claims.len() == MAX_CLAIM_COUNT {
                claims.pop_front();
            }
            let expiry_time = context.now + CLAIM_LIFETIME;
            claims.push_back(Claim { hash, name: file.name.clone(), size: file.size, expiry_time });
            SearchResult { file, source_count: 0, is_held }
        });
        result.source_count += 1;
        if !search.publisher.send(result.clone()) {
            running.remove(&id);
            context.protocol.stop_search(id);
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let Searches { running, claims } = self;
        for (id, _) in running.extract_if(.., |_, search| search.deadline <= context.now) {
            context.protocol.stop_search(id);
        }
        while claims.pop_front_if(|claim| claim.expiry_time <= context.now).is_some() {}
    }
}
