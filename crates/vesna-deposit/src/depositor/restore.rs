//! Merges two stored states of one depositor, of which either may be the later one.

use super::DepositorHeader;
use super::merge::get_rank;
use super::replica::{DepositHeader, Record};
use crate::manifest::Phase;

impl DepositorHeader {
    /// Returns whether this header shows a choice or a change that `other` has not seen.
    ///
    /// A deposit never leaves a header, so a state that knows more custodians is the later one. If
    /// each has a custodian that the other lacks, neither is later.
    pub fn is_later_than(&self, other: &Self) -> bool {
        other.deposits.iter().all(|deposit| self.has_deposit(deposit))
            && self.measure_progress() > other.measure_progress()
    }

    /// Adds the custodians that only `other` has, as former ones. They stop serving, and keep each
    /// copy that the library lacks.
    pub fn add_former_deposits(&mut self, other: &Self) {
        for deposit in &other.deposits {
            if !self.has_deposit(deposit) {
                self.deposits.push(DepositHeader { phase: Phase::Closed, ..*deposit });
            }
        }
    }

    fn has_deposit(&self, deposit: &DepositHeader) -> bool {
        self.deposits.iter().any(|own| own.custodian.key == deposit.custodian.key)
    }

    /// Returns the number of deposits, of the user's choices, and of the confirmed changes.
    fn measure_progress(&self) -> (usize, u64, u64) {
        let compute_sum = |get_value: fn(&DepositHeader) -> u64| {
            self.deposits.iter().map(get_value).fold(0, u64::saturating_add)
        };
        (self.deposits.len(), compute_sum(|it| it.choice_count), compute_sum(|it| it.generation))
    }
}

impl Record {
    /// Returns whether this version of a record prevails over `other`. Changes between two
    /// confirmations have one revision, so of those the stricter one prevails.
    pub fn outranks(&self, other: &Self) -> bool {
        let get_order = |record: &Self| {
            let restrictions = (record.row.entry())
                .map(|it| (it.is_withdrawn, it.release_unix_s, it.pin_change_count, it.visibility));
            (get_rank(&record.row), restrictions)
        };
        get_order(self) > get_order(other)
    }
}
