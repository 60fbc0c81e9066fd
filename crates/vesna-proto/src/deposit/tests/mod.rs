mod custodian;
mod faults;
mod ledger;
mod padding;
mod releases;
mod schedule;
mod testbed;
