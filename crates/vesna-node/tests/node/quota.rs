//! The settings for a metered line.

use vesna_node::{Config, ConnectionProblem, DownloadState, QuotaState};

use crate::harness::{TestNode, connect, wait_until};

#[test]
fn quota_disconnects_the_node_across_restarts_until_it_is_raised() {
    // Boris stops relaying at half of the quota, so the source needs another entry.
    let [anna, mut boris, vera] = [(); 3].map(|()| TestNode::start());
    connect((&vera, "Vera"), (&anna, "Anna"));
    connect((&vera, "Vera"), (&boris, "Boris"));
    let (hash, _) = anna.share_file("interview.mp3", 8_000_000);
    boris.config.monthly_quota_bytes = 2_000_000;
    boris.set_config(boris.config.clone()).wait().unwrap();
    let id = boris.start_download(hash, None).wait().unwrap().id;
    wait_until(|| boris.get_friend("Vera").problem == Some(ConnectionProblem::OverQuota));
    let month_bytes = boris.get_status().wait().unwrap().month_bytes;
    assert!((2_000_000..8_000_000).contains(&month_bytes), "{month_bytes}");

    boris.stop();
    boris.run();
    let status = boris.get_status().wait().unwrap();
    assert!(status.month_bytes >= month_bytes);
    assert_eq!((status.quota_state, status.sent_bytes), (QuotaState::Exhausted, 0));

    boris
        .set_config(Config { monthly_quota_bytes: 100_000_000, ..boris.config.clone() })
        .wait()
        .unwrap();
    assert_eq!(boris.wait_for_download(id).state, DownloadState::Completed);
}

#[test]
fn node_that_relays_nothing_cannot_be_an_entry_but_can_download() {
    let (anna, boris) = (TestNode::start(), TestNode::start_with(|config| config.relay = false));
    let vera = TestNode::start();
    connect((&anna, "Anna"), (&vera, "Vera"));
    connect((&anna, "Anna"), (&boris, "Boris"));
    wait_until(|| anna.get_friend("Boris").can_be_entry == Some(false));
    let (hash, _) = anna.share_file("interview.mp3", 100_000);
    let id = boris.start_download(hash, None).wait().unwrap().id;
    assert_eq!(boris.wait_for_download(id).state, DownloadState::Completed);

    boris.set_config(Config { relay: true, ..boris.config.clone() }).wait().unwrap();
    wait_until(|| anna.get_friend("Boris").can_be_entry == Some(true));
    let monthly_quota_bytes = 2 * boris.get_status().wait().unwrap().month_bytes;
    boris
        .set_config(Config { relay: true, monthly_quota_bytes, ..boris.config.clone() })
        .wait()
        .unwrap();
    assert_eq!(boris.get_status().wait().unwrap().quota_state, QuotaState::RelayingStopped);
    wait_until(|| anna.get_friend("Boris").can_be_entry == Some(false));
}
