//! The deposits that holders make before time 0, through the nodes' public API.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use futures_util::future::try_join_all;
use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};
use vesna_node::{DepositRefusal, DepositState, DepositStatus};
use vesna_scenario::{NodeId, Scenario};

use crate::client::ApiError;
use crate::driver::NodeHandle;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The holders that asked for a deposit.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DepositCounts {
    pub(crate) requested_count: usize,
    /// The deposits that were complete in time. The other holders serve their files themselves.
    pub(crate) completed_count: usize,
}

impl DepositCounts {
    /// Combines the figures of two machines.
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            requested_count: self.requested_count + other.requested_count,
            completed_count: self.completed_count + other.completed_count,
        }
    }
}

/// Runs the deposits of this machine's publishers and custodians, until `deadline` at most.
pub(crate) async fn run_deposits(
    scenario: &Scenario,
    custodians: &BTreeMap<NodeId, NodeId>,
    nodes: &HashMap<NodeId, NodeHandle>,
    deadline: Instant,
) -> Result<DepositCounts, ApiError> {
    let mut client_names = BTreeMap::<NodeId, BTreeSet<String>>::new();
    for (&publisher, &custodian) in custodians {
        client_names.entry(custodian).or_default().insert(publisher.to_string());
    }
    let acceptances = client_names.into_iter().filter_map(|(custodian, names)| {
        let acceptance =
            accept_deposits(nodes.get(&custodian)?, names, scenario.mirror_bytes[&custodian]);
        Some(async move { timeout_at(deadline, acceptance).await.unwrap_or(Ok(())) })
    });
    let deposits = (custodians.iter()).filter_map(|(publisher, &custodian)| {
        Some(deposit_library(nodes.get(publisher)?, custodian, deadline))
    });
    let (_, outcomes) = tokio::try_join!(try_join_all(acceptances), try_join_all(deposits))?;
    let completed_count = outcomes.iter().filter(|&&is_complete| is_complete).count();
    Ok(DepositCounts { requested_count: outcomes.len(), completed_count })
}

/// Accepts each of `names` when its request arrives, which may be from another machine.
async fn accept_deposits(
    node: &NodeHandle,
    mut names: BTreeSet<String>,
    quota_bytes: u64,
) -> Result<(), ApiError> {
    while !names.is_empty() {
        sleep(POLL_INTERVAL).await;
        for name in send_request(node, Method::GET, "", json!({})).await?.requests {
            let body = json!({ "name": name, "quota_gb": quota_bytes as f64 / 1e9 });
            send_request(node, Method::POST, "/stored", body).await?;
            names.remove(&name);
        }
    }
    Ok(())
}

/// Returns whether the deposit is complete. If not, it has been stopped.
async fn deposit_library(
    node: &NodeHandle,
    custodian: NodeId,
    deadline: Instant,
) -> Result<bool, ApiError> {
    send_request(node, Method::PUT, "/own", json!({ "name": custodian.to_string() })).await?;
    while Instant::now() + POLL_INTERVAL < deadline {
        sleep(POLL_INTERVAL).await;
        match send_request(node, Method::GET, "", json!({}))
            .await?
            .own
            .map(|own| own.progress.state)
        {
            Some(DepositState::Complete) => {
                // The deposit represents an old one, whose padding has ended.
                return send_request(node, Method::DELETE, "/own/padding", json!({}))
                    .await
                    .map(|_| true);
            }
            Some(DepositState::Refused(DepositRefusal::QuotaExceeded)) => break,
            _ => {}
        }
    }
    send_request(node, Method::DELETE, "/own", json!({})).await.map(|_| false)
}

async fn send_request(
    node: &NodeHandle,
    method: Method,
    route: &str,
    body: Value,
) -> Result<DepositStatus, ApiError> {
    let (method, path, body) = (&method, &format!("/api/deposits{route}"), &body.to_string());
    let request = node.session.retry_request(async |client| {
        client.send(method.clone(), path, body.clone().into()).await?.read_json().await
    });
    request.await
}
