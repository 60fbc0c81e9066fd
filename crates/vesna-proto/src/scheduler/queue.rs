//! One link's queue of cells: weighted fair queueing that remembers nothing once it is empty.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::wire::{Cell, Label};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// The most weight that the flows from one arrival link, or to one link, have together. It bounds
/// what a friend gains by using many labels.
pub(super) const MAX_GROUP_WEIGHT: f64 = 4.0;

/// The queued cells with one label from one arrival link. Never empty.
struct Flow {
    label: Label,
    arrival: LinkId,
    weight: f64,
    /// The virtual time at which the first cell is due.
    finish_tag: f64,
    cells: VecDeque<(Time, Cell)>,
    has_sent: bool,
}

impl Flow {
    /// Returns whether dropping cells leaves this flow with no service at all.
    fn is_starved(&self) -> bool {
        self.cells.is_empty() && !self.has_sent
    }
}

/// A self-clocked fair queue.
#[derive(Default)]
pub(super) struct FairQueue {
    flows: Vec<Flow>,
    virtual_time: f64,
    queued_bytes: usize,
}

impl FairQueue {
    /// Appends a cell to its flow.
    pub(super) fn push(&mut self, now: Time, arrival: LinkId, cell: Cell) {
        let (label, weight, len) = (cell.label, cell.marks.get_weight(), cell.get_encoded_len());
        let index = self.find_flow(label, arrival).unwrap_or_else(|| {
            let finish_tag = self.virtual_time + self.compute_cost(arrival, len, weight);
            let cells = VecDeque::new();
            let flow = Flow { label, arrival, weight, finish_tag, cells, has_sent: false };
            self.flows.push(flow);
            self.flows.len() - 1
        });
        let flow = &mut self.flows[index];
        flow.weight = weight;
        flow.cells.push_back((now, cell));
        self.queued_bytes += len;
    }

    /// Removes the next cell, and returns it with the time that it waited and its arrival link.
    pub(super) fn pop(&mut self, now: Time) -> Option<(Duration, LinkId, Cell)> {
        let flows = self.flows.iter().enumerate();
        let (index, _) = flows.min_by(|(_, a), (_, b)| a.finish_tag.total_cmp(&b.finish_tag))?;
        let flow = &mut self.flows[index];
        let (queued_at, cell) = flow.cells.pop_front()?;
        let len = cell.get_encoded_len();
        let (arrival, weight) = (flow.arrival, flow.weight);
        flow.has_sent = true;
        self.queued_bytes -= len;
        self.virtual_time = flow.finish_tag;
        if flow.cells.is_empty() {
            self.flows.swap_remove(index);
        } else {
            self.flows[index].finish_tag += self.compute_cost(arrival, len, weight);
        }
        Some((now - queued_at, arrival, cell))
    }

    /// Drops the newest cell of the longest flow from the arrival link that has the most cells, so
    /// that a friend's many short flows displace only each other. Among equals, the flow that is
    /// due last loses.
    ///
    /// Returns that link if the drop starved the flow.
    pub(super) fn drop_from_longest(&mut self) -> Option<LinkId> {
        let mut cell_counts: BTreeMap<LinkId, usize> = BTreeMap::new();
        for flow in &self.flows {
            *cell_counts.entry(flow.arrival).or_default() += flow.cells.len();
        }
        let (arrival, _) = cell_counts.into_iter().max_by_key(|&(_, count)| count)?;
        let flows = self.flows.iter_mut().enumerate().filter(|(_, flow)| flow.arrival == arrival);
        let (index, flow) = flows.max_by(|(_, a), (_, b)| {
            a.cells.len().cmp(&b.cells.len()).then(a.finish_tag.total_cmp(&b.finish_tag))
        })?;
        self.queued_bytes -= flow.cells.pop_back()?.1.get_encoded_len();
        let is_starved = flow.is_starved();
        if flow.cells.is_empty() {
            self.flows.swap_remove(index);
        }
        is_starved.then_some(arrival)
    }

    /// Drops the cells that have waited too long, and returns their number.
    ///
    /// Calls `on_starved` with the arrival link of each flow that is starved by that.
    pub(super) fn drop_expired(&mut self, now: Time, mut on_starved: impl FnMut(LinkId)) -> u64 {
        let mut dropped_count = 0;
        self.flows.retain_mut(|flow| {
            while let Some((_, cell)) =
                flow.cells.pop_front_if(|(queued_at, _)| now - *queued_at >= MAX_QUEUE_DELAY)
            {
                self.queued_bytes -= cell.get_encoded_len();
                dropped_count += 1;
            }
            if flow.is_starved() {
                on_starved(flow.arrival);
            }
            !flow.cells.is_empty()
        });
        debug_assert_eq!(self.flows.is_empty(), self.queued_bytes == 0);
        dropped_count
    }

    pub(super) fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns when the oldest cell was queued.
    pub(super) fn find_oldest_time(&self) -> Option<Time> {
        self.flows.iter().filter_map(|flow| Some(flow.cells.front()?.0)).min()
    }

    pub(super) fn count_flows(&self) -> usize {
        self.flows.len()
    }

    pub(super) fn count_cells(&self, label: Label) -> usize {
        self.flows.iter().filter(|flow| flow.label == label).map(|flow| flow.cells.len()).sum()
    }

    /// Returns the weight of this queue against others, which is at most `max_weight`.
    pub(super) fn get_weight(&self, max_weight: f64) -> f64 {
        self.flows.iter().map(|flow| flow.weight).sum::<f64>().min(max_weight)
    }

    fn find_flow(&self, label: Label, arrival: LinkId) -> Option<usize> {
        self.flows.iter().position(|flow| flow.label == label && flow.arrival == arrival)
    }

    /// Returns the virtual time that sending `len` bytes takes a flow.
    fn compute_cost(&self, arrival: LinkId, len: usize, weight: f64) -> f64 {
        let group = self.flows.iter().filter(|flow| flow.arrival == arrival);
        let group_weight: f64 = group.map(|flow| flow.weight).sum();
        len as f64 / weight * (group_weight / MAX_GROUP_WEIGHT).max(1.0)
    }
}
