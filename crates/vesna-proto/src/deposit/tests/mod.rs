mod custodian;
mod faults;
mod releases;
mod testbed;
