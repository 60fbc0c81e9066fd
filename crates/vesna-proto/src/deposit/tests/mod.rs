mod custodian;
mod faults;
mod ledger;
mod padding;
mod releases;
mod testbed;
