//! The errors that wait for one link.

use std::collections::VecDeque;

use crate::wire::RouteError;
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

const MAX_ERROR_COUNT: usize = 1024;

/// Serves the links on which the errors arose in turn, so that one friend's delay no other's.
#[derive(Default)]
pub(super) struct ErrorQueue {
    /// For each such link, its errors, of which there is at least one. The first link is next.
    flows: VecDeque<(LinkId, VecDeque<(Time, RouteError)>)>,
}

impl ErrorQueue {
    /// Adds an error, unless one for its circuit waits. A full queue drops from its longest flow.
    pub(super) fn push(&mut self, now: Time, arrival: LinkId, error: RouteError) {
        match self.flows.iter_mut().find(|(link, _)| *link == arrival) {
            Some((_, errors)) if errors.iter().any(|(_, queued)| queued.label == error.label) => {}
            Some((_, errors)) => errors.push_back((now, error)),
            None => self.flows.push_back((arrival, [(now, error)].into())),
        }
        if self.flows.iter().map(|(_, errors)| errors.len()).sum::<usize>() > MAX_ERROR_COUNT
            && let Some((_, errors)) = self.flows.iter_mut().max_by_key(|(_, errors)| errors.len())
        {
            errors.pop_back();
            self.flows.retain(|(_, errors)| !errors.is_empty());
        }
    }

    pub(super) fn pop(&mut self) -> Option<RouteError> {
        let (arrival, mut errors) = self.flows.pop_front()?;
        let (_, error) = errors.pop_front()?;
        self.flows.extend((!errors.is_empty()).then_some((arrival, errors)));
        Some(error)
    }

    pub(super) fn drop_expired(&mut self, now: Time) {
        self.flows.retain_mut(|(_, errors)| {
            errors.retain(|(queued_at, _)| now - *queued_at < MAX_QUEUE_DELAY);
            !errors.is_empty()
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }
}
