//! A newly listed priority file reaches the mirrors within minutes, at the peak and beside a crowd.

use std::sync::Arc;

use vesna_proto::Tuning;
use vesna_proto::mirror::{CatalogEditor, MemoryCatalog};
use vesna_scenario::File;
use vesna_sim::{Network, NodeId};

use crate::batches::search_until;
use crate::support::*;

const MAINTAINER: NodeId = 0;
const MIRRORS: [NodeId; 3] = [11, 12, 13];
const HOLDER: NodeId = 14;
const LISTENERS: std::ops::RangeInclusive<NodeId> = 1..=10;
const PLANNED_BYTES: u64 = 1 << 40;
const PEAK_SEARCH_RATE: u32 = 330;

/// Lists the file `id` with priority, and gives the new edition to the mirrors, as a poll would.
fn publish_file(
    network: &mut Network,
    (catalog, editor): &mut (MemoryCatalog, CatalogEditor),
    id: usize,
) {
    let file = network.catalog().get_info(&id.into()).clone();
    editor.add_files(catalog, vec![file.clone()]).unwrap();
    editor.prioritize_file(catalog, &file.hash).unwrap();
    catalog.publish_edition(editor);
    for node in MIRRORS.into_iter().chain([MAINTAINER]) {
        network.node_mut(node).disk_mut().mirror.catalog = Arc::new(catalog.clone());
    }
    network.node_mut(MAINTAINER).disk_mut().maintain_catalog();
    for node in MIRRORS {
        network.node_mut(node).disk_mut().mirror.quota_bytes = 2 * PLANNED_BYTES;
        let (protocol, _) = network.node_mut(node).protocol_mut().unwrap();
        protocol.set_mirror_publication(catalog.publication.clone());
    }
}

fn count_copies(network: &Network, id: usize) -> usize {
    let hash = network.catalog().get_info(&id.into()).hash;
    let has_copy =
        |&&node: &&NodeId| network.node(node).disk().mirror.find_offered(&hash).is_some();
    MIRRORS.iter().filter(has_copy).count()
}

#[test]
fn priority_file_reaches_the_mirrors_before_a_crowd_has_it_from_its_slow_holder() {
    check_seeds(1, |rng| {
        let mut scenario = build_mesh(rng, 15, &[HOLDER], 10_000_000);
        let name = "Earlier.mp3".into();
        scenario.files.push(File { id: 1.into(), name, size: 100, holders: vec![HOLDER] });
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (5e4, 1e5));
        scenario.lines[HOLDER as usize].up_kbit = 2500.0;
        let mut network = start_tuned_network(rng, &scenario, &Tuning::default());
        let mut catalog = (MemoryCatalog::default(), CatalogEditor::new(PLANNED_BYTES));
        publish_file(&mut network, &mut catalog, 1);
        wait_until(&mut network, 120.0, "the mirrors settle", |it| count_copies(it, 1) == 3);

        let published_at = network.now() + to_duration(10.0);
        search_until(&mut network, PEAK_SEARCH_RATE, 11.0, |it| it.now() >= published_at);
        publish_file(&mut network, &mut catalog, 0);
        LISTENERS.for_each(|node| start_fetch(&mut network, node));
        // The holder alone needs 370 s for the listeners.
        search_until(&mut network, PEAK_SEARCH_RATE, 150.0, |it| count_copies(it, 0) > 0);
        println!("first copy after {:?}", network.now() - published_at);
        search_until(&mut network, PEAK_SEARCH_RATE, 90.0, |it| count_copies(it, 0) == 3);
        println!("all copies after {:?}", network.now() - published_at);
        let copied_at = network.now();
        LISTENERS.for_each(|node| wait_for_completion(&mut network, node, 120.0));
        assert!(network.now() - copied_at < to_duration(120.0));
        assert!(network.now() - published_at < to_duration(300.0));
        println!("all listeners after {:?}", network.now() - published_at);
    });
}
