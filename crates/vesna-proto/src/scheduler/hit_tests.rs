//! The hits that a relay with an uplink of 8 Mbit/s forwards.

use std::time::Duration;

use super::{MAX_QUEUED_HIT_BYTES, PAYLOAD_SHARE, Scheduler};
use crate::wire::hit::{FILE_TAG_COUNT, HitClass};
use crate::wire::route::{QueryRoute, Route};
use crate::wire::{Body, Cell, CellHeader, Kind, Label};
use crate::{Lane, LinkId, Time};

const NEXT: LinkId = LinkId::from_bytes([2; LinkId::LEN]);
const ARRIVAL: LinkId = LinkId::from_bytes([4; LinkId::LEN]);

/// The uplink carries one hit in each millisecond.
const HIT_LEN: usize = 1000;

fn create_hit(class: HitClass, label: Label, file_tag: u32) -> Cell {
    let mut body = Body::with_capacity(HIT_LEN);
    body.as_output().resize(HIT_LEN + Route::LEN - QueryRoute::LEN, 0);
    let (mut forward, reverse) = (QueryRoute([0; QueryRoute::LEN]), Route([0; Route::LEN]));
    forward.0[..8].copy_from_slice(&label.to_be_bytes());
    let (counter, marks) = (file_tag % FILE_TAG_COUNT, class.to_marks());
    Cell { kind: Kind::Hit, label, counter, forward: forward.into(), reverse, marks, body }
}

fn forward_hits(list_cells: impl Fn(u32) -> Vec<Cell>) -> Vec<(Label, u32)> {
    forward_hits_on_link(f64::INFINITY, list_cells)
}

/// Pushes the cells of each millisecond for 20 s, and returns the label and tag of each sent hit.
fn forward_hits_on_link(
    link_rate: f64,
    list_cells: impl Fn(u32) -> Vec<Cell>,
) -> Vec<(Label, u32)> {
    let (mut scheduler, mut now, mut sent) = (Scheduler::new(), Time::ZERO, Vec::new());
    scheduler.add_link(NEXT, 1);
    scheduler.set_uplink_rate(1e6 / PAYLOAD_SHARE);
    scheduler.set_link_rate(NEXT, link_rate / PAYLOAD_SHARE);
    for millisecond in 0..20_000 {
        now = now + Duration::from_millis(1);
        scheduler.handle_timeout(now);
        for cell in list_cells(millisecond) {
            scheduler.push_cell(now, ARRIVAL, NEXT, cell);
        }
        while let Some((_, message)) = scheduler.poll_message(now, Lane::Control, &|_| true) {
            let header = CellHeader::decode(&message).unwrap();
            sent.push((header.label, header.counter));
        }
    }
    let erased_by = now + Duration::from_secs(4);
    while let Some(timeout) = scheduler.poll_timeout(now).filter(|&at| at <= erased_by) {
        now = timeout;
        scheduler.handle_timeout(now);
    }
    assert_eq!(scheduler.count_hit_fingerprints(), 0);
    sent
}

#[track_caller]
fn assert_share(sent: &[(Label, u32)], expected: f64) {
    let share = sent.len() as f64 / 20_000.0;
    assert!((share - expected).abs() < 0.01, "{share}");
}

#[test]
fn each_class_gets_its_share_of_an_idle_line() {
    for (class, expected) in [
        (HitClass::Narrow, 0.8),
        (HitClass::Broad, 0.34),
        (HitClass::Page, 0.34),
        (HitClass::Redundant, 0.08),
        (HitClass::Background, 0.08),
    ] {
        assert_share(&forward_hits(|index| vec![create_hit(class, index.into(), 0)]), expected);
    }
}

#[test]
fn redundant_hits_get_their_share_of_a_slower_link() {
    for (class, expected) in [(HitClass::Page, 0.34), (HitClass::Redundant, 0.08 / 4.0)] {
        let list_cells = |index: u32| vec![create_hit(class, index.into(), 0)];
        assert_share(&forward_hits_on_link(1e6 / 4.0, list_cells), expected);
    }
}

#[test]
fn all_classes_together_leave_waiting_data_most_of_the_line() {
    let sent = forward_hits(|index| {
        let classes = [HitClass::Narrow, HitClass::Page, HitClass::Redundant, HitClass::Background];
        let mut cells = Vec::from(classes.map(|class| create_hit(class, index.into(), 0)));
        cells.push(Cell { kind: Kind::Data, label: 0, ..cells[0].clone() });
        cells
    });
    assert_share(&sent, 0.4);
}

#[test]
fn background_hits_yield_to_data_first_then_pages_and_then_broad_hits() {
    for (class, expected) in
        [(HitClass::Broad, 0.3), (HitClass::Page, 0.1), (HitClass::Background, 0.04)]
    {
        let sent = forward_hits(|index| {
            let hit = create_hit(class, index.into(), 0);
            vec![Cell { kind: Kind::Data, label: 0, ..hit.clone() }, hit]
        });
        assert_share(&sent, expected);
    }
}

#[test]
fn further_holders_of_a_file_are_redundant_after_the_first_hit_has_left() {
    // Each query has ten hits for one file, a millisecond apart.
    let sent = forward_hits(|index| vec![create_hit(HitClass::Narrow, (index / 10).into(), 0)]);
    assert!((0..2000).all(|label| sent.contains(&(label, 0))));
    assert_share(&sent, 0.1 + 0.08);
}

#[test]
fn query_with_very_many_narrow_hits_is_redundant() {
    let sent =
        forward_hits(|index| vec![create_hit(HitClass::Narrow, (index / 500).into(), index)]);
    assert_share(&sent, 0.04 + 0.08);
}

#[test]
fn query_with_more_than_255_files_passes_two_hits_of_each_burst() {
    for label in 0..8 {
        let sent = forward_hits(|index| {
            let tags = (5 * index..5 * index + 250).filter(|_| index < 2000 && index % 50 == 0);
            tags.map(|tag| create_hit(HitClass::Narrow, label, tag)).collect()
        });
        assert!((100..140).contains(&sent.len()), "{} hits for label {label}", sent.len());
    }
}

#[test]
fn broad_query_keeps_its_first_hit_and_its_lowest_tags() {
    // Each query has 1,024 hits with different tags, in a scrambled order.
    let sent = forward_hits(|index| {
        vec![create_hit(HitClass::Broad, (index / 1024).into(), 64_000 + 64 * 633 * index)]
    });
    for label in 0..18 {
        assert!([4000, 0, 4, 8, 12, 16, 20].iter().all(|&tag| sent.contains(&(label, 16 * tag))));
    }
    assert_share(&sent, 0.08);
}

#[test]
fn hits_of_all_links_have_one_limit_and_the_longest_queue_yields() {
    let mut scheduler = Scheduler::new();
    scheduler.set_uplink_rate(1e8);
    for (byte, hit_count) in (10..20).map(|byte| (byte, 1000)).chain([(2, 100)]) {
        let link = LinkId::from_bytes([byte; LinkId::LEN]);
        scheduler.add_link(link, 1);
        for label in 0..hit_count {
            scheduler.push_cell(Time::ZERO, ARRIVAL, link, create_hit(HitClass::Page, label, 0));
        }
    }
    let queued_bytes = scheduler.get_queued_bytes();
    assert!(queued_bytes <= MAX_QUEUED_HIT_BYTES);
    scheduler.remove_link(NEXT);
    assert_eq!(queued_bytes - scheduler.get_queued_bytes(), 100 * HIT_LEN);
}

#[test]
fn idle_link_keeps_no_rate_or_time_of_its_hits() {
    let (mut scheduler, sent_at) = (Scheduler::new(), Time::ZERO + Duration::from_secs(100));
    scheduler.add_link(NEXT, 1);
    scheduler.set_uplink_rate(1e5);
    for label in 0..40 {
        scheduler.push_cell(sent_at, ARRIVAL, NEXT, create_hit(HitClass::Redundant, label, 0));
    }
    while let Some((link, hit)) = scheduler.poll_message(sent_at, Lane::Control, &|_| true) {
        scheduler.record_sent(sent_at, link, hit.len());
    }
    // Evaluated at the time of the hits, the state shows them for as long as it is not erased.
    let has_trace = |scheduler: &mut Scheduler| {
        let link = &mut scheduler.links[0];
        [
            !link.hit_budget.allows_hit(sent_at, HitClass::Redundant, 1e5),
            link.usage.get_rate(sent_at) > 0.0,
        ]
    };
    assert!(!scheduler.erase_idle_links(sent_at + Duration::from_secs(29)));
    assert_eq!(has_trace(&mut scheduler), [true; 2]);
    assert!(scheduler.erase_idle_links(sent_at + Duration::from_secs(30)));
    assert_eq!(has_trace(&mut scheduler), [false; 2]);
}
