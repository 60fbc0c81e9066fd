//! The catalog of a scenario's listed files, which one mirror maintains and all of them follow.

use std::collections::HashMap;

use futures_util::future::try_join_all;
use rayon::prelude::*;
use serde::Serialize;
use vesna::api::types::{CatalogAddition, CatalogLinkRequest, CatalogRequest};
use vesna_node::provision::{derive_publisher_key, provision_publishing_key};
use vesna_node::{ContentHash, CopyState, FileInfo, StableLink};
use vesna_scenario::{NodeId, Scenario};

use crate::client::ApiError;
use crate::driver::NodeHandle;
use crate::setup::LocalNode;

/// Every machine derives the catalog's link from these.
const KEY_SEED: [u8; 32] = *b"vesna-testnet: catalog key seed1";
const TITLE: &str = "Test catalog";

/// The files in one request.
const BATCH_LEN: usize = 20_000;

/// One machine's part in the catalog.
pub(crate) struct Catalog {
    /// The maintainer and the listed files, if it is on this machine.
    maintainer: Option<(NodeId, Vec<FileInfo>)>,
    mirrors: Vec<NodeId>,
}

impl Catalog {
    /// Gives the maintainer its key and hashes the listed files, if it is among `nodes`.
    pub(crate) fn provision(
        scenario: &Scenario,
        nodes: &HashMap<NodeId, LocalNode>,
    ) -> anyhow::Result<Self> {
        let mirrors = scenario.mirror_bytes.keys().copied().filter(|id| nodes.contains_key(id));
        let mut catalog = Self { maintainer: None, mirrors: mirrors.collect() };
        if let Some(maintainer) = scenario.find_maintainer().filter(|id| nodes.contains_key(id)) {
            provision_publishing_key(&nodes[&maintainer].paths.data, KEY_SEED)?;
            let listed = scenario
                .files
                .par_iter()
                .filter(|file| !scenario.unlisted_files.contains(&file.id));
            let files = listed.map(|file| FileInfo {
                name: file.name.clone(),
                ..FileInfo::new_unnamed(
                    ContentHash(scenario.get_content(file).compute_hash()),
                    file.size,
                )
            });
            catalog.maintainer = Some((maintainer, files.collect()));
        }
        Ok(catalog)
    }

    /// Publishes the catalog, whose planned size is its size, and lets the mirrors follow it.
    pub(crate) async fn publish(
        &self,
        nodes: &HashMap<NodeId, NodeHandle>,
    ) -> Result<(), ApiError> {
        if let Some((maintainer, files)) = &self.maintainer {
            let footprints =
                files.iter().map(|file| CopyState::Offered.compute_footprint(file.size));
            let request = CatalogRequest {
                title: TITLE.into(),
                planned_bytes: footprints.sum::<u64>().max(1),
            };
            post_request(&nodes[maintainer], "/api/catalogs/create", &request).await?;
            for batch in files.chunks(BATCH_LEN) {
                let request =
                    CatalogAddition { files: batch.to_vec(), ..CatalogAddition::default() };
                post_request(&nodes[maintainer], "/api/catalogs/add", &request).await?;
            }
        }
        let link = StableLink::new(derive_publisher_key(KEY_SEED), TITLE).to_string();
        let request = CatalogLinkRequest { link, settings: None };
        let follow_link = |mirror| post_request(&nodes[mirror], "/api/mirror/follow", &request);
        try_join_all(self.mirrors.iter().map(follow_link)).await.map(drop)
    }
}

async fn post_request(
    node: &NodeHandle,
    path: &str,
    body: &impl Serialize,
) -> Result<(), ApiError> {
    node.session.retry_request(async |client| client.post(path, body).await).await.map(drop)
}
