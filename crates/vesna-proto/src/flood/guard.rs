//! The guard: the one friend through which a node's own searches, downloads and uploads go.
//!
//! No delay or padding hides an end from a friend that carries many of its circuits: rate and
//! queueing give it away. So one friend carries nearly all of them, and can tell, and the others
//! carry almost none. The guard must be stable, or every friend would be it in time, and strong, or
//! it would be the bottleneck.

use std::time::Duration;

use crate::rate::MBIT;
use crate::{LinkId, Tuning};

/// The longest that a query is held back for the guard's sake. It can still be offered then.
pub(crate) const GUARD_TIMEOUT: Duration = Duration::from_millis(1400);

/// The lowest rates of the uplink classes from 1 up.
const CLASS_RATES: [f64; 3] = [3.0 * MBIT, 8.0 * MBIT, 24.0 * MBIT];

pub(super) struct Guard {
    /// For each link that is up, the highest class that the friend has announced.
    classes: Vec<(u8, LinkId)>,
    link: Option<LinkId>,
    sufficient_class: u8,
}

impl Guard {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self { classes: Vec::new(), link: None, sufficient_class: tuning.sufficient_guard_class }
    }

    /// Returns the class that this node announces. With one friend, it is of no use as a guard.
    pub(super) fn classify_uplink(&self, rate: f64) -> u8 {
        let class = CLASS_RATES.partition_point(|&class_rate| class_rate <= rate);
        if self.classes.len() > 1 { class as u8 } else { 0 }
    }

    pub(super) fn get_link(&self) -> Option<LinkId> {
        self.link
    }

    pub(super) fn record_class(&mut self, link: LinkId, class: u8) {
        let class = class.min(self.sufficient_class);
        if !self.classes.iter().any(|&known| known.1 == link && known.0 >= class) {
            self.remove_link(link);
            self.classes.push((class, link));
            self.choose_link();
        }
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.classes.retain(|&(_, known)| known != link);
        self.choose_link();
    }

    /// Link numbers are random, secret and stored, so they rank equal friends alike after a restart.
    fn choose_link(&mut self) {
        self.link = self.classes.iter().max().map(|&(_, link)| link);
    }
}
