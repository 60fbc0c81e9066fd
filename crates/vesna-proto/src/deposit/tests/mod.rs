mod custodian;
mod faults;
mod ledger;
mod padding;
mod releases;
mod retractions;
mod schedule;
mod testbed;
